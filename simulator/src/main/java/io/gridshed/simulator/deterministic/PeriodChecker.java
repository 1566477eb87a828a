package io.gridshed.simulator.deterministic;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.cellstate.PeriodCohort;
import io.gridshed.proto.cell.LogGap;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.EventQueue;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the logged curtailment periods and the programs' rests with what the appliances did. It draws no random number. */
final class PeriodChecker {
    /** Covers the error of region time. */
    private static final long CLOCK_TOLERANCE_MILLIS = ControlTiming.MAX_SERVER_SKEW.toMillis();

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final List<SimulatedHome> homes;

    /** The shortest rest that each device's programs have had since its first command. */
    private final Map<String, Long> restMillisByDeviceId = new HashMap<>();

    PeriodChecker(SimulationContext context, SimulatedCluster cluster, List<SimulatedHome> homes) {
        this.context = context;
        this.cluster = cluster;
        this.homes = homes;
    }

    /** Samples the rest of each device in the region that owns it, until the run ends. */
    void startSampling() {
        for (CellStateMachine state : listStates()) {
            state.findOwnedDevices().stream()
                    .filter(deviceIndex -> !state.isNeverCommanded(deviceIndex))
                    .forEach((int deviceIndex) -> restMillisByDeviceId.merge(
                            state.getRegistry().getDeviceId(deviceIndex),
                            state.getProgram(state.getRegistry().getProgram(deviceIndex))
                                    .getMinRestMillis(),
                            Math::min));
        }
        context.queue().scheduleTask(EventQueue.SECOND / 4, this::startSampling);
    }

    /** Checks the curtailments that no lost log entry can have caused. Call it at the end, when the periods are shortest. */
    void checkCurtailments() {
        RangeSet<Long> incompleteMillis = TreeRangeSet.create();
        listStates().stream()
                .flatMap(state -> state.getLogGaps().stream())
                .forEach(gap -> incompleteMillis.add(Range.closed(
                        gap.getStartMillis() - CLOCK_TOLERANCE_MILLIS,
                        gap.getEndMillis() + ControlTiming.MAX_LEASE.toMillis())));
        for (SimulatedHome home : homes) {
            String previousEventId = "";
            long previousEndMillis = 0;
            for (Map.Entry<Range<Long>, String> curtailment :
                    home.listCurtailments().entrySet()) {
                long startMillis = curtailment.getKey().lowerEndpoint() / 1000;
                long endMillis = curtailment.getKey().upperEndpoint() / 1000;
                if (incompleteMillis.intersects(Range.closed(startMillis, endMillis))) {
                    checkWindowAcrossRestore(home, curtailment.getValue(), Range.closed(startMillis, endMillis));
                } else {
                    checkContainment(home, curtailment.getValue(), Range.closed(startMillis, endMillis));
                    if (previousEndMillis != 0 && !curtailment.getValue().equals(previousEventId)) {
                        checkRest(home, previousEndMillis, startMillis);
                    }
                    previousEventId = curtailment.getValue();
                    previousEndMillis = endMillis;
                }
            }
        }
    }

    private void checkContainment(SimulatedHome home, String eventId, Range<Long> curtailedMillis) {
        RangeSet<Long> periods = TreeRangeSet.create();
        for (CellStateMachine state : listStates()) {
            int deviceIndex = state.getRegistry().findDeviceIndex(home.deviceId);
            CellEvent event = state.findEvent(eventId).orElse(null);
            if (event == null || deviceIndex == DeviceIdTable.NOT_FOUND) {
                continue;
            }
            for (PeriodCohort cohort : event.periods().getCohorts()) {
                if (cohort.devices().contains(deviceIndex)
                        && cohort.getStartMillis() <= cohort.getEndMillis(deviceIndex)) {
                    periods.add(Range.closed(
                            cohort.getStartMillis() - CLOCK_TOLERANCE_MILLIS,
                            cohort.getEndMillis(deviceIndex) + CLOCK_TOLERANCE_MILLIS));
                }
            }
        }
        context.observer()
                .checkInvariant(
                        Invariant.CURTAILMENT_IN_PERIOD,
                        periods.encloses(curtailedMillis),
                        () -> "Periods: device_id=%s was curtailed for event_id=%s in time_ms=%s, outside periods=%s"
                                .formatted(home.deviceId, eventId, curtailedMillis, periods));
    }

    /** A curtailment that began before a restored cell's gap is in its event's window during the outage, up to the archived end. */
    private void checkWindowAcrossRestore(SimulatedHome home, String eventId, Range<Long> curtailedMillis) {
        for (CellStateMachine state : listStates()) {
            CellEvent event = state.findEvent(eventId).orElse(null);
            if (event == null) {
                continue;
            }
            int deviceIndex = state.getRegistry().findDeviceIndex(home.deviceId);
            for (LogGap gap : state.getLogGaps()) {
                CellEvent archived = event.findAsOf(gap.getPrecedingLogIndex()).orElse(null);
                if (archived == null
                        || !archived.isRunning()
                        || !archived.assignedDevices().contains(deviceIndex)
                        || archived.getSpec().getStartMillis() > gap.getStartMillis()
                        || !curtailedMillis.contains(gap.getStartMillis())) {
                    continue;
                }
                long expectedEndMillis = Longs.min(
                        curtailedMillis.upperEndpoint(),
                        archived.getSpec().getEndMillis(),
                        gap.getStartMillis() + SiteRecovery.MIN_OUTAGE_MICROS / 1000);
                long windowEndMillis = EventWindow.computeWindow(event, /* intervalSeconds= */ 1)
                        .endMillis();
                context.observer().countCase(Coverage.CURTAILMENT_ACROSS_RESTORE);
                if (windowEndMillis + CLOCK_TOLERANCE_MILLIS < expectedEndMillis) {
                    context.observer()
                            .reportViolation(
                                    "Periods: device_id=%s was curtailed for event_id=%s in time_ms=%s, but a restore left window_end_ms=%d"
                                            .formatted(home.deviceId, eventId, curtailedMillis, windowEndMillis));
                }
            }
        }
    }

    private void checkRest(SimulatedHome home, long previousEndMillis, long startMillis) {
        long restMillis = restMillisByDeviceId.getOrDefault(home.deviceId, 0L);
        long breakMillis = startMillis - previousEndMillis;
        if (breakMillis > 0 && restMillis > 0) {
            context.observer()
                    .checkInvariant(
                            Invariant.REST_BETWEEN_EVENTS,
                            breakMillis + CLOCK_TOLERANCE_MILLIS >= restMillis,
                            () ->
                                    "Periods: device_id=%s began another event at time_ms=%d after break_ms=%d, below rest_ms=%d"
                                            .formatted(home.deviceId, startMillis, breakMillis, restMillis));
        }
    }

    private List<CellStateMachine> listStates() {
        return cluster.listCells().stream().map(cluster::getCellState).toList();
    }
}
