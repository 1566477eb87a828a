package io.gridshed.simulator.report;

import com.google.common.collect.Maps;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RecordedDevices;
import io.gridshed.simulator.history.RunRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures how fast one request reached its devices. Threads may record different devices concurrently. */
final class StepReach {
    private static final long WINDOW_MICROS = ReachSamples.WINDOW_SECONDS * 1_000_000L;
    private static final long NEVER = Long.MAX_VALUE;

    private final RequestAttempts request;
    private final boolean isCancel;
    private final Int2ObjectMap<Target> targets = new Int2ObjectOpenHashMap<>();

    /** A selected device, with the round that selected it. */
    private static final class Target {
        final Round round;
        long confirmedMicros = NEVER;
        long appliedMicros = NEVER;

        Target(Round round) {
            this.round = round;
        }
    }

    /**
     * What all steps of a run are measured against.
     *
     * @param nodeStartMicros when server processes were started
     */
    record RunContext(
            RunRecord run,
            RecordedDevices devices,
            LinkOutages outages,
            NavigableSet<Long> nodeStartMicros,
            CostReporter costs) {}

    /** @param eventRounds the rounds of the request's event, in sequence number order */
    StepReach(RequestAttempts request, List<Round> eventRounds) {
        this.request = request;
        isCancel = request.hasAction(OperatorRecord.CANCEL_EVENT);
        if (!request.mayHaveEffect()) {
            return;
        }
        Set<String> regionsWithFirstRound = new HashSet<>();
        for (Round round : eventRounds) {
            if (isCancel) {
                addTargets(round, round.addedDevices());
                IntStream.of(round.releasedDevices()).forEach(targets::remove);
            } else if (isCausedByRequest(round) && regionsWithFirstRound.add(round.region())) {
                addTargets(round, round.addedDevices());
                addTargets(round, round.releasedDevices());
            }
        }
    }

    String getEventId() {
        return request.getEventId();
    }

    /** Records an {@code applied} or {@code confirmed} row. */
    void recordRow(int device, DeviceLogRow row, LoggedCommand command) {
        Target target = targets.get(device);
        if (target == null || !isReachedBy(target, command)) {
            return;
        }
        target.appliedMicros = Math.min(target.appliedMicros, row.timeMicros());
        if (row.kind() == DeviceLogKind.CONFIRMED) {
            target.confirmedMicros = Math.min(target.confirmedMicros, row.timeMicros());
        }
    }

    Report.Step buildStep(RunContext context, EventDevices event) {
        long sentMicros = request.getSentMicros();
        var fleetSamples = new ReachSamples();
        Map<String, ReachSamples> regionSamples = new HashMap<>();
        Map<String, ReachSamples> linkSamples = new HashMap<>();
        Map<String, ReachSamples> transportSamples = new HashMap<>();
        Map<String, ReachSamples> regionAppliedSamples = new HashMap<>();
        Map<String, Double> firstAppliedSecondsByRegion = new HashMap<>();
        for (Int2ObjectMap.Entry<Target> entry : targets.int2ObjectEntrySet()) {
            Target target = entry.getValue();
            if (isCancel) {
                target.appliedMicros = Math.min(target.appliedMicros, event.getDroppedMicros(entry.getIntKey()));
                target.confirmedMicros = Math.min(target.confirmedMicros, event.getDroppedMicros(entry.getIntKey()));
            }
            if (isCancel && target.confirmedMicros < sentMicros) {
                continue; // An opt-out, an exemption or an earlier request had released it.
            }
            if (target.appliedMicros != NEVER && target.appliedMicros >= sentMicros) {
                firstAppliedSecondsByRegion.merge(
                        target.round.region(), (target.appliedMicros - sentMicros) / 1e6, Math::min);
            }
            boolean isOnline = isOnline(entry.getIntKey(), context.outages());
            double seconds = computeLatencySeconds(target.confirmedMicros);
            fleetSamples.addDevice(seconds, isOnline);
            regionSamples
                    .computeIfAbsent(target.round.region(), _ -> new ReachSamples())
                    .addDevice(seconds, isOnline);
            regionAppliedSamples
                    .computeIfAbsent(target.round.region(), _ -> new ReachSamples())
                    .addDevice(computeLatencySeconds(target.appliedMicros), isOnline);
            transportSamples
                    .computeIfAbsent(context.devices().getTransport(entry.getIntKey()), _ -> new ReachSamples())
                    .addDevice(seconds, isOnline);
            linkSamples
                    .computeIfAbsent(context.devices().getLinkClass(entry.getIntKey()), _ -> new ReachSamples())
                    .addDevice(seconds, isOnline);
        }
        linkSamples.remove("");
        transportSamples.remove("");
        Map<String, Report.Reach> transports =
                new TreeMap<>(Maps.transformValues(transportSamples, ReachSamples::buildReach));
        Map<String, Double> p95SecondsByTransport = new TreeMap<>();
        transports.forEach((name, reach) -> p95SecondsByTransport.compute(name, (_, _) -> reach.p95Seconds()));
        Report.Reach fleet = fleetSamples.buildReach();
        Map<String, Report.Reach> regions =
                new TreeMap<>(Maps.transformValues(regionSamples, ReachSamples::buildReach));
        Map<String, Report.Reach> appliedRegions =
                Map.copyOf(Maps.transformValues(regionAppliedSamples, ReachSamples::buildReach));
        Double firstAppliedSeconds = findMaximum(firstAppliedSecondsByRegion, seconds -> seconds);
        Double worstP95Seconds = findMaximum(regions, Report.Reach::p95Seconds);
        Double worstP99Seconds = findMaximum(regions, Report.Reach::p99Seconds);
        return new Report.Step(
                getAtSeconds(context.run()),
                request.first().action(),
                getEventId(),
                request.answer().outcome(),
                (request.answer().receivedMicros() - sentMicros) / 1e6,
                fleet.selectedCount(),
                fleet.onlineCount(),
                firstAppliedSeconds,
                findMaximum(appliedRegions, Report.Reach::p95Seconds),
                findMaximum(appliedRegions, Report.Reach::p99Seconds),
                findMaximum(regionAppliedSamples, ReachSamples::getMaximumSeconds),
                fleet.p50Seconds(),
                fleet.p95Seconds(),
                fleet.p99Seconds(),
                findRegionWithP95(regions, worstP95Seconds),
                worstP95Seconds,
                worstP99Seconds,
                fleet.confirmedFractionAt60Seconds(),
                isCancel && request.mayHaveEffect()
                        ? countNotReleased(
                                context.outages(), event, context.devices().getCount())
                        : null,
                regions,
                new TreeMap<>(Maps.transformValues(linkSamples, ReachSamples::buildReach)),
                transports,
                p95SecondsByTransport,
                firstAppliedSeconds == null || worstP95Seconds == null || worstP99Seconds == null
                        ? null
                        : findPowerReturn(context, firstAppliedSeconds, worstP95Seconds, worstP99Seconds),
                context.costs().buildStep(sentMicros, fleetSamples.getConfirmedCount()));
    }

    /** The request waited for power if a node started after it was sent and before it had reached every region. */
    private Report.@Nullable PowerReturn findPowerReturn(
            RunContext context, double firstAppliedSeconds, double worstP95Seconds, double worstP99Seconds) {
        Long startMicros = context.nodeStartMicros().ceiling(request.getSentMicros());
        if (startMicros == null) {
            return null;
        }
        double waitSeconds = (startMicros - request.getSentMicros()) / 1e6;
        return waitSeconds > firstAppliedSeconds
                ? null
                : new Report.PowerReturn(
                        (startMicros - context.run().startMicros()) / 1e6,
                        worstP95Seconds - waitSeconds,
                        worstP99Seconds - waitSeconds);
    }

    private double computeLatencySeconds(long timeMicros) {
        return timeMicros == NEVER ? Double.POSITIVE_INFINITY : (timeMicros - request.getSentMicros()) / 1e6;
    }

    private boolean isCausedByRequest(Round round) {
        if (request.hasAction(OperatorRecord.SUBMIT_EVENT)) {
            return round.addedDevices().length > 0;
        }
        Long revision = request.answer().eventRevision();
        return revision == null
                ? round.committedMicros() >= request.getSentMicros()
                : round.eventRevision() == revision;
    }

    private void addTargets(Round round, int[] devices) {
        for (int device : devices) {
            targets.put(device, new Target(round));
        }
    }

    /** A newer state than the round's also counts, since it supersedes the round's. */
    private boolean isReachedBy(Target target, LoggedCommand command) {
        boolean isCurrent = command.compareSequence(target.round.epoch(), target.round.index()) >= 0;
        return isCurrent
                && !(isCancel && command.isCurtailment() && command.eventId().equals(getEventId()));
    }

    private boolean isOnline(int device, LinkOutages outages) {
        return outages.isUpThroughout(device, request.getSentMicros(), request.getSentMicros() + WINDOW_MICROS);
    }

    private int countNotReleased(LinkOutages outages, EventDevices event, int deviceCount) {
        return (int) IntStream.range(0, deviceCount)
                .filter(device -> {
                    Target target = targets.get(device);
                    return event.holdsCurtailment(device) || (target != null && target.appliedMicros == NEVER);
                })
                .filter(device -> isOnline(device, outages))
                .count();
    }

    private Number getAtSeconds(RunRecord run) {
        double seconds = Objects.requireNonNullElse(
                request.first().atSeconds(), (request.getSentMicros() - run.startMicros()) / 1e6);
        if (seconds == Math.rint(seconds)) {
            return (long) seconds;
        }
        return seconds;
    }

    private static @Nullable String findRegionWithP95(Map<String, Report.Reach> regions, @Nullable Double seconds) {
        return regions.entrySet().stream()
                .filter(entry ->
                        seconds != null && seconds.equals(entry.getValue().p95Seconds()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static <T> @Nullable Double findMaximum(Map<String, T> regions, Function<T, @Nullable Double> getSeconds) {
        return regions.values().stream()
                .flatMap(region -> Stream.ofNullable(getSeconds.apply(region)))
                .max(Double::compare)
                .orElse(null);
    }
}
