package io.gridshed.simulator.dispatch;

import io.gridshed.core.device.MeterRange;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionListener;
import io.gridshed.core.results.EventParticipants;
import io.gridshed.core.results.EventWindow;
import io.gridshed.core.results.InMemoryResult;
import io.gridshed.core.results.ResultTotals;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.DeviceReadings;
import io.gridshed.core.verification.InMemoryReadings;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.fleet.truth.MeteredAppliance;
import io.gridshed.simulator.fleet.truth.ShedLedgers;
import io.gridshed.simulator.history.TruthRecord;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Records the desired states that one region of a {@link ClosedLoop} issues. Replaying them on new appliances gives readings
 * for the production verifier, and the simulator's truth. The verifier sees only the control log and the readings.
 */
final class VerifiedLoop {
    /** The verified figures of one event, and the true ones. */
    record Comparison(ResultTotals totals, double trueShedWh, double trueRampInWh, double trueRampOutWh) {
        boolean isCovered() {
            return totals.shedLowWh() <= trueShedWh && trueShedWh <= totals.shedHighWh();
        }
    }

    final ClosedLoop loop;
    final LoopRegion region;
    private final long originMillis;
    private final ApplianceModel model;

    /** For each device, the curtailment in force from each time on. */
    private final List<NavigableMap<Long, Optional<DesiredState>>> timelines = new ArrayList<>();

    VerifiedLoop(LoopFleet fleet, int deviceCount, long seed) {
        loop = new ClosedLoop(fleet, ClosedLoop.ONE_REGION, deviceCount, seed);
        region = loop.regions.values().iterator().next();
        originMillis = loop.getNowMillis();
        model = fleet.createModel(seed, originMillis);
        region.devices.forEach(_ -> timelines.add(new TreeMap<>()));
        region.state.addListener(new RegionListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                deviceIndexes.forEach((int index) -> recordState(index));
            }

            // A renewal changes shadows without notifying.
            @Override
            public void handleEventChange(RegionEvent event) {
                if (event.revisions().getLast().logIndex() == region.state.getAppliedIndex()) {
                    event.assignedDevices().forEach((int index) -> recordState(index));
                }
            }
        });
    }

    /** Returns a comparison for each event, in the order of their identifiers. */
    List<Comparison> verifyEvents(int intervalSeconds, UnaryOperator<List<DeviceReadings>> distortReadings) {
        var ledgers = new ShedLedgers();
        var readings = new InMemoryReadings(distortReadings.apply(IntStream.range(0, timelines.size())
                .mapToObj(index -> replayDevice(index, intervalSeconds, ledgers))
                .toList()));
        return region.state.getEvents().stream()
                .map(RegionEvent::getEventId)
                .sorted()
                .map(eventId -> verifyEvent(region.getEvent(eventId), intervalSeconds, readings, ledgers.toRecords()))
                .toList();
    }

    private void recordState(int deviceIndex) {
        long nowMillis = region.state.getLoggedTimeMillis();
        DesiredState state = region.state.getShadows().getDesiredState(deviceIndex);
        NavigableMap<Long, Optional<DesiredState>> timeline = timelines.get(deviceIndex);
        long replacedMillis = state.action() instanceof Action.Release release
                ? Math.max(nowMillis, release.releaseAtMillis())
                : nowMillis;
        timeline.tailMap(replacedMillis, true).clear();
        timeline.put(replacedMillis, Optional.empty());
        long beginMillis = Math.max(nowMillis, state.notBeforeMillis());
        if (state.isCurtailment() && beginMillis < state.expiresAtMillis()) {
            timeline.put(beginMillis, Optional.of(state));
            timeline.put(state.expiresAtMillis(), Optional.empty());
        }
    }

    /** Returns readings whose offsets count from the origin. They start an hour before it. */
    private DeviceReadings replayDevice(int deviceIndex, int intervalSeconds, ShedLedgers ledgers) {
        DeviceType type = region.state.getRegistry().getDeviceType(deviceIndex);
        Appliance appliance = model.createAppliance(deviceIndex, type, region.name);
        var meter = new MeteredAppliance(appliance);
        MeterRange range = MeterRange.fromRecord(
                model.createRecord(deviceIndex, type, region.name).build());
        var readings = new DeviceReadings.Builder();
        long intervalMillis = intervalSeconds * 1000L;
        int[] historyWh = new int[3600 / intervalSeconds];
        appliance.fillHistory(
                originMillis - historyWh.length * intervalMillis, intervalSeconds, historyWh, historyWh.length);
        for (int index = 0; index < historyWh.length; index++) {
            readings.acceptReading(index - historyWh.length, historyWh[index], ReadingFlags.PRESENT);
        }
        long counterWh = 0;
        for (int offset = 0; offset < (loop.getNowMillis() - originMillis) / intervalMillis; offset++) {
            long startMillis = originMillis + offset * intervalMillis;
            timelines
                    .get(deviceIndex)
                    .subMap(startMillis, startMillis + intervalMillis)
                    .forEach((millis, curtailment) -> {
                        meter.advanceTo(millis);
                        curtailment.ifPresentOrElse(
                                state -> meter.startCurtailment(
                                        state, ledgers.openLedger(state.eventId(), region.name, originMillis)),
                                meter::endCurtailment);
                    });
            meter.advanceTo(startMillis + intervalMillis);
            int wattHours = (int) (Math.round(appliance.getReportedWattHours()) - counterWh);
            counterWh += wattHours;
            boolean isPossible = wattHours >= range.getMinimumWattHours(intervalSeconds)
                    && wattHours <= range.getMaximumWattHours(intervalSeconds);
            readings.acceptReading(
                    offset, wattHours, ReadingFlags.PRESENT | (isPossible ? 0 : ReadingFlags.IMPOSSIBLE));
        }
        return readings.buildReadings(deviceIndex);
    }

    private Comparison verifyEvent(
            RegionEvent event, int intervalSeconds, InMemoryReadings readings, List<TruthRecord> truths) {
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        VerificationParameters parameters = new VerificationParameters(
                        BaselineMethod.CONTROL_GROUP,
                        Instant.ofEpochMilli(window.startMillis()),
                        Instant.ofEpochMilli(window.endMillis()),
                        intervalSeconds,
                        ZoneOffset.UTC,
                        List.of(),
                        List.of(),
                        /* lookBackDays= */ 0,
                        VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT)
                .withEventFacts(EventParticipants.describeEvent(event, intervalSeconds, loop.getNowMillis()));
        List<RegionEvent> others = region.state.getEvents().stream()
                .filter(other -> !other.getEventId().equals(event.getEventId()))
                .toList();
        var pages = new EventParticipants(event, others, region.state.getRegistry(), parameters);
        List<Participant> participants = IntStream.range(0, pages.countPages())
                .boxed()
                .flatMap(page -> pages.listParticipants(page, List.of()).stream())
                .toList();
        int shift = (int) ((window.startMillis() - originMillis) / 1000 / intervalSeconds);
        InMemoryResult result = InMemoryResult.computeResult(
                parameters,
                participants,
                (first, end, range) -> readings.loadReadings(
                        first, end, new IntervalRange(range.start() + shift, range.end() + shift)));

        Set<String> finishedIds = others.stream()
                .filter(other -> other.wasFinishedBy(event.design().getSurveyMillis()))
                .map(RegionEvent::getEventId)
                .collect(Collectors.toSet());
        TruthRecord truth = truths.stream()
                .filter(record -> record.eventId().equals(event.getEventId()))
                .findFirst()
                .orElseThrow();
        return new Comparison(
                result.summary().computeTotals(),
                truth.sumWattHours(window.startMillis() / 1000, window.endMillis() / 1000, finishedIds),
                truth.sumWattHours(0, window.startMillis() / 1000, finishedIds),
                truth.sumWattHours(window.endMillis() / 1000, window.rampOutEndMillis() / 1000, finishedIds));
    }
}
