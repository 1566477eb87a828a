package io.gridshed.simulator.dispatch;

import com.google.common.collect.Multimaps;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellListener;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.InMemoryResult;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.DeviceReadings;
import io.gridshed.settlement.verification.InMemoryReadings;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.appliance.ApplianceModel;
import io.gridshed.simulator.appliance.Household;
import io.gridshed.simulator.fleet.truth.MeteredAppliance;
import io.gridshed.simulator.fleet.truth.ShedLedgers;
import io.gridshed.simulator.history.TruthRecord;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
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

    private static final double OTHER_LOAD_KW_MEAN = 0.8;
    private static final double SOLAR_FRACTION = 0.2;

    final ClosedLoop loop;
    final LoopCell region;
    private final long originMillis;
    private final ApplianceModel model;
    private final Household household;

    /** For each device, the curtailment in force from each time on. */
    private final List<NavigableMap<Long, Optional<DesiredState>>> timelines = new ArrayList<>();

    VerifiedLoop(LoopFleet fleet, int deviceCount, long seed) {
        loop = new ClosedLoop(fleet, ClosedLoop.ONE_REGION, deviceCount, seed);
        region = loop.regions.values().iterator().next();
        originMillis = loop.getNowMillis();
        model = fleet.createModel(seed, originMillis);
        household = new Household(seed, originMillis, fleet.behavior(), OTHER_LOAD_KW_MEAN, SOLAR_FRACTION);
        region.devices.forEach(_ -> timelines.add(new TreeMap<>()));
        region.state.addListener(new CellListener() {
            @Override
            public void handleShadowChange(RoaringBitmap deviceIndexes) {
                deviceIndexes.forEach((int index) -> recordState(index));
            }

            // A renewal changes shadows without notifying.
            @Override
            public void handleEventChange(CellEvent event) {
                if (event.revisions().getLast().logIndex() == region.state.getAppliedIndex()) {
                    event.assignedDevices().forEach((int index) -> recordState(index));
                }
            }
        });
    }

    List<Comparison> verifyEvents(
            int intervalSeconds, MeterSource source, UnaryOperator<List<DeviceReadings>> distortReadings) {
        return verifyEvents(
                intervalSeconds, new SettlementMethod(source, BaselineMethod.CONTROL_GROUP), distortReadings);
    }

    /** Returns a comparison for each event, in the order of their identifiers. */
    List<Comparison> verifyEvents(
            int intervalSeconds, SettlementMethod method, UnaryOperator<List<DeviceReadings>> distortReadings) {
        MeterSource source = method.source();
        var ledgers = new ShedLedgers();
        List<DeviceReadings> devices = distortReadings.apply(IntStream.range(0, timelines.size())
                .mapToObj(index -> replayDevice(index, intervalSeconds, method, ledgers))
                .toList());
        var readings =
                new InMemoryReadings(source == MeterSource.PREMISES ? sumHomes(devices, intervalSeconds) : devices);
        return region.state.getEvents().stream()
                .map(CellEvent::getEventId)
                .sorted()
                .map(eventId ->
                        verifyEvent(region.getEvent(eventId), intervalSeconds, method, readings, ledgers.toRecords()))
                .toList();
    }

    /** Returns each home's net energy, under the index of each of its devices. */
    private List<DeviceReadings> sumHomes(List<DeviceReadings> devices, int intervalSeconds) {
        List<DeviceReadings> homes = new ArrayList<>();
        Multimaps.index(devices, device -> region.state.getRegistry().getHomeId(device.deviceIndex()))
                .asMap()
                .forEach((homeId, members) -> {
                    int[] offsets = devices.getFirst().intervalOffsets();
                    var energyWh = new int[offsets.length];
                    var flags = new int[offsets.length];
                    Arrays.fill(flags, ReadingFlags.PRESENT);
                    Arrays.setAll(energyWh, position -> {
                        long startMillis = originMillis + 1000L * intervalSeconds * offsets[position];
                        return (int) Math.round(household.getNetWattHours(
                                        Integer.parseInt(homeId), startMillis, startMillis + 1000L * intervalSeconds))
                                + members.stream()
                                        .mapToInt(device -> device.energyWh()[position])
                                        .sum();
                    });
                    members.forEach(
                            device -> homes.add(new DeviceReadings(device.deviceIndex(), offsets, energyWh, flags)));
                });
        return homes;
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

    /** Returns readings whose offsets count from the origin. They start an hour before it, after any baseline days. */
    private DeviceReadings replayDevice(
            int deviceIndex, int intervalSeconds, SettlementMethod method, ShedLedgers ledgers) {
        MeterSource source = method.source();
        DeviceType type = region.state.getRegistry().getDeviceType(deviceIndex);
        Appliance appliance = model.createAppliance(deviceIndex, type, region.name);
        var meter = new MeteredAppliance(appliance);
        MeterRange range = MeterRange.fromRecord(
                model.createRecord(deviceIndex, type, region.name).build());
        var readings = new DeviceReadings.Builder();
        long intervalMillis = intervalSeconds * 1000L;
        addBaselineDays(
                model.createAppliance(deviceIndex, type, region.name),
                intervalSeconds,
                countLookBackDays(method),
                readings);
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
            int wattHours = (int) (Math.round(
                            source == MeterSource.PREMISES
                                    ? appliance.getEnergyWattHours()
                                    : appliance.getReportedWattHours())
                    - counterWh);
            counterWh += wattHours;
            boolean isPossible = wattHours >= range.getMinimumWattHours(intervalSeconds)
                    && wattHours <= range.getMaximumWattHours(intervalSeconds);
            readings.acceptReading(
                    offset, wattHours, ReadingFlags.PRESENT | (isPossible ? 0 : ReadingFlags.IMPOSSIBLE));
        }
        return readings.buildReadings(deviceIndex);
    }

    /** Each day repeats the load that {@code uncurtailed} has during the run, so a day-matching baseline has no error of its own. */
    private void addBaselineDays(
            Appliance uncurtailed, int intervalSeconds, int dayCount, DeviceReadings.Builder readings) {
        long intervalMillis = intervalSeconds * 1000L;
        int[] counterWh =
                new int[dayCount == 0 ? 0 : 1 + (int) ((loop.getNowMillis() - originMillis) / intervalMillis)];
        for (int offset = 1; offset < counterWh.length; offset++) {
            uncurtailed.advanceTo(originMillis + offset * intervalMillis);
            counterWh[offset] = (int) Math.round(uncurtailed.getReportedWattHours());
        }
        for (int daysAgo = dayCount; daysAgo > 0; daysAgo--) {
            for (int offset = 0; offset + 1 < counterWh.length; offset++) {
                readings.acceptReading(
                        offset - daysAgo * 86_400 / intervalSeconds,
                        counterWh[offset + 1] - counterWh[offset],
                        ReadingFlags.PRESENT);
            }
        }
    }

    private static int countLookBackDays(SettlementMethod method) {
        return method.method() == BaselineMethod.CONTROL_GROUP ? 0 : 15;
    }

    private Comparison verifyEvent(
            CellEvent event,
            int intervalSeconds,
            SettlementMethod method,
            InMemoryReadings readings,
            List<TruthRecord> truths) {
        MeterSource source = method.source();
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        VerificationParameters parameters = new VerificationParameters(
                method.method(),
                Instant.ofEpochMilli(window.startMillis()),
                Instant.ofEpochMilli(window.endMillis()),
                intervalSeconds,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                countLookBackDays(method),
                VerificationParameters.DEFAULT_MINIMUM_CONTROL_COUNT,
                VerificationParameters.METHOD_VERSION,
                EventParticipants.describeEvent(
                        event, intervalSeconds, loop.getNowMillis(), VerificationParameters.METHOD_VERSION),
                source);
        List<CellEvent> others = region.state.getEvents().stream()
                .filter(other -> !other.getEventId().equals(event.getEventId()))
                .toList();
        ParticipantPages pages = source == MeterSource.PREMISES
                ? new HomeParticipants(
                        event,
                        others,
                        region.state.getRegistry(),
                        parameters,
                        List.of(),
                        _ -> List.of(),
                        (_, _, _) -> null)
                : new EventParticipants(event, others, region.state.getRegistry(), parameters);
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
                .map(CellEvent::getEventId)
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
