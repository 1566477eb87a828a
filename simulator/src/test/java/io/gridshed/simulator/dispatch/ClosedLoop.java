package io.gridshed.simulator.dispatch;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.centerstate.CellShares;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Runs regions in simulated time under a minimal center, and records the truth. Times count seconds from the origin. */
final class ClosedLoop {
    static final int SAMPLE_SECONDS = 10;
    static final Map<String, Double> FOUR_REGIONS =
            ImmutableMap.of("north", 0.36, "south", 0.30, "east", 0.21, "west", 0.13);
    static final Map<String, Double> ONE_REGION = Map.of("north", 1.0);

    static final Map<String, Double> TWO_REGIONS = ImmutableMap.of("north", 0.6, "south", 0.4);
    static final long DEFAULT_ORIGIN_MILLIS = 1_800_000_000_000L;
    static final long DAY_MILLIS = 86_400_000;

    record Truth(double shedWattHours, double shedWatts) {}

    /** The state after each {@link #SAMPLE_SECONDS}. {@code reportedWatts} is NaN unless every region measured then. */
    record Sample(
            int timeSeconds, Truth truth, double reportedWatts, double standardErrorWatts, double unobservedWatts) {
        /** Returns the half-width of the live 95% interval. */
        double getMarginWatts() {
            return 1.96 * standardErrorWatts + unobservedWatts;
        }

        boolean isTruthCovered() {
            return Math.abs(reportedWatts - truth.shedWatts()) <= getMarginWatts();
        }
    }

    final Map<String, LoopCell> regions = new LinkedHashMap<>();
    final List<Sample> samples = new ArrayList<>();

    /** In watts per minute, by region. Empty: no limit. */
    Map<String, Long> rampShares = Map.of();

    private final Map<String, EventSpec> specs = new TreeMap<>();
    private long originMillis;
    private int timeSeconds;

    ClosedLoop(LoopFleet fleet, Map<String, Double> regionFractions, int deviceCount, long seed) {
        this(fleet, regionFractions, deviceCount, seed, DEFAULT_ORIGIN_MILLIS);
    }

    ClosedLoop(LoopFleet fleet, Map<String, Double> regionFractions, int deviceCount, long seed, long originMillis) {
        this.originMillis = originMillis;
        DispatchSettings settings =
                DispatchSettings.DEFAULT.scaleByTimeFactor(fleet.behavior().timeFactor());
        int firstDeviceNumber = 0;
        for (var region : regionFractions.entrySet()) {
            int regionDeviceCount = (int) Math.round(deviceCount * region.getValue());
            regions.put(
                    region.getKey(),
                    new LoopCell(
                            region.getKey(),
                            fleet,
                            settings,
                            firstDeviceNumber,
                            regionDeviceCount,
                            seed,
                            originMillis));
            firstDeviceNumber += regionDeviceCount;
        }
        recordSample();
    }

    /** Returns a specification whose restore window is a tenth of its length. */
    EventSpec.Builder createSpec(String eventId, double targetWatts, int startSeconds, int endSeconds) {
        return EventSpec.newBuilder()
                .setEventId(eventId)
                .setTargetWatts(Math.round(targetWatts))
                .setStartMillis(originMillis + startSeconds * 1000L)
                .setEndMillis(originMillis + endSeconds * 1000L)
                .setRestoreWindowMillis((endSeconds - startSeconds) * 100L);
    }

    Map<String, CapacityQuote> quoteCapacity(EventSpec spec) {
        regions.values().forEach(LoopCell::commitPresence);
        return new TreeMap<>(
                Maps.transformValues(regions, region -> region.planner.quoteCapacity(spec, getNowMillis())));
    }

    /** Sets the limits of the program that every device is enrolled in. */
    void putProgram(Program.Builder limits) {
        limits.setName(LoopCell.PROGRAM);
        regions.values()
                .forEach(
                        region -> region.applyChange(RegistryChange.newBuilder().setPutProgram(limits)));
    }

    void submitEvent(EventSpec.Builder spec) {
        deliverSpec(
                spec,
                CellShares.splitTarget(
                        spec.getTargetWatts(),
                        CellShares.computeShareWeights(spec.getTargetWatts(), quoteCapacity(spec.build()))));
    }

    void amendTarget(String eventId, double targetWatts) {
        EventSpec.Builder spec = specs.get(eventId).toBuilder().setTargetWatts(Math.round(targetWatts));
        deliverSpec(
                spec,
                CellShares.splitTarget(
                        spec.getTargetWatts(),
                        Maps.transformValues(
                                regions,
                                region ->
                                        getMeasurement(region.getEvent(eventId)).getCapacityWatts())));
    }

    void amendCommandLimit(String eventId, int limitPercent) {
        deliverWithSameShares(specs.get(eventId).toBuilder().setCommandLimitPercent(limitPercent));
    }

    void amendStart(String eventId, int startSeconds) {
        deliverWithSameShares(specs.get(eventId).toBuilder().setStartMillis(originMillis + startSeconds * 1000L));
    }

    void amendEnd(String eventId, int endSeconds) {
        deliverWithSameShares(specs.get(eventId).toBuilder().setEndMillis(originMillis + endSeconds * 1000L));
    }

    void cancelEvent(String eventId, int rampSeconds) {
        deliverSpec(
                specs.get(eventId).toBuilder()
                        .setIsCancelled(true)
                        .setIsCancelRampLimited(true)
                        .setCancelRampMillis(rampSeconds * 1000L),
                Maps.transformValues(regions, _ -> 0L));
    }

    void runUntil(int untilSeconds) {
        while (timeSeconds < untilSeconds) {
            regions.values().parallelStream().forEach(LoopCell::runTick);
            timeSeconds++;
            // Rounds run one tick after a request at a multiple of SAMPLE_SECONDS.
            if (timeSeconds % SAMPLE_SECONDS == 1) {
                recordSample();
            } else if (timeSeconds % SAMPLE_SECONDS == 0) {
                List.copyOf(specs.values()).forEach(this::rebalanceShares);
            }
        }
    }

    /** Skips to the same time on the next day, with fresh appliances. */
    void startNextDay(long seed) {
        originMillis += DAY_MILLIS;
        timeSeconds = 0;
        samples.clear();
        specs.clear();
        regions.values().parallelStream().forEach(region -> region.startDay(seed, originMillis));
        recordSample();
    }

    /** Returns the mean true shed between the samples that follow two multiples of {@link #SAMPLE_SECONDS}. */
    double getTrueShedWatts(int fromSeconds, int toSeconds) {
        double wattHours = getSample(toSeconds).truth().shedWattHours()
                - getSample(fromSeconds).truth().shedWattHours();
        return wattHours * 3600 / (toSeconds - fromSeconds);
    }

    Sample getSample(int seconds) {
        return samples.get(seconds / SAMPLE_SECONDS + 1);
    }

    Stream<LoopDevice> streamDevices() {
        return regions.values().stream().flatMap(region -> region.devices.stream());
    }

    long getNowMillis() {
        return originMillis + timeSeconds * 1000L;
    }

    static RoundMeasurement getMeasurement(CellEvent event) {
        return event.rounds().isEmpty()
                ? RoundMeasurement.getDefaultInstance()
                : event.rounds().getLast().measurement();
    }

    private void rebalanceShares(EventSpec spec) {
        CellShares.rebalanceShares(Maps.transformValues(regions, region -> {
                    CellEvent event = region.getEvent(spec.getEventId());
                    return CellShares.RegionLoad.fromRound(
                            event.getSpec().getTargetWatts(),
                            event.getSpec(),
                            getMeasurement(event),
                            event.controllerState().getPlan(),
                            event.isRunning() && !event.rounds().isEmpty());
                }))
                .ifPresent(shares -> deliverSpec(spec.toBuilder(), shares));
    }

    private void deliverWithSameShares(EventSpec.Builder spec) {
        deliverSpec(
                spec,
                Maps.transformValues(
                        regions,
                        region -> region.getEvent(spec.getEventId()).getSpec().getTargetWatts()));
    }

    private void deliverSpec(EventSpec.Builder spec, Map<String, Long> shares) {
        specs.put(spec.getEventId(), spec.setRevision(spec.getRevision() + 1).build());
        shares.forEach((region, shareWatts) -> regions.get(region)
                .deliverSpec(spec.clone()
                        .setTargetWatts(shareWatts)
                        .setTotalTargetWatts(spec.getTargetWatts())
                        .setRampShareWattsPerMinute(rampShares.getOrDefault(region, 0L))
                        .build()));
    }

    private void recordSample() {
        List<Truth> truths =
                regions.values().parallelStream().map(LoopCell::measureTruth).toList();
        double reportedWatts = 0;
        double variance = 0;
        double unobservedWatts = 0;
        for (LoopCell region : regions.values()) {
            for (String eventId : specs.keySet()) {
                RoundMeasurement measurement = getMeasurement(region.getEvent(eventId));
                reportedWatts += measurement.hasShedWatts() && measurement.getTimeMillis() == getNowMillis()
                        ? measurement.getShedWatts()
                        : Double.NaN;
                variance += measurement.getStandardErrorWatts() * measurement.getStandardErrorWatts();
                unobservedWatts += measurement.getUnobservedWatts();
            }
        }
        var truth = new Truth(
                truths.stream().mapToDouble(Truth::shedWattHours).sum(),
                truths.stream().mapToDouble(Truth::shedWatts).sum());
        samples.add(new Sample(timeSeconds, truth, reportedWatts, Math.sqrt(variance), unobservedWatts));
    }
}
