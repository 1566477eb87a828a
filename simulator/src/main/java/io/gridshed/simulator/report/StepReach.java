package io.gridshed.simulator.report;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RunRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures how fast one request reached its devices. Threads may record different devices concurrently. */
final class StepReach {
    private static final long WINDOW_MICROS = 60_000_000;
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

    Report.Step buildStep(RunRecord run, LinkOutages outages, EventDevices event, int deviceCount) {
        long sentMicros = request.getSentMicros();
        var fleetLatencies = new Samples();
        Map<String, Samples> regionLatencies = new TreeMap<>();
        Map<String, Double> firstAppliedSecondsByRegion = new TreeMap<>();
        int selectedCount = 0;
        int confirmedCount = 0;
        for (Int2ObjectMap.Entry<Target> entry : targets.int2ObjectEntrySet()) {
            Target target = entry.getValue();
            if (isCancel && target.confirmedMicros < sentMicros) {
                continue; // An opt-out, an exemption or an earlier request had released it.
            }
            selectedCount++;
            if (target.appliedMicros != NEVER && target.appliedMicros >= sentMicros) {
                firstAppliedSecondsByRegion.merge(
                        target.round.region(), (target.appliedMicros - sentMicros) / 1e6, Math::min);
            }
            confirmedCount += target.confirmedMicros <= sentMicros + WINDOW_MICROS ? 1 : 0;
            if (isOnline(entry.getIntKey(), outages)) {
                double seconds = target.confirmedMicros == NEVER
                        ? Double.POSITIVE_INFINITY
                        : (target.confirmedMicros - sentMicros) / 1e6;
                fleetLatencies.addValue(seconds);
                regionLatencies
                        .computeIfAbsent(target.round.region(), _ -> new Samples())
                        .addValue(seconds);
            }
        }
        String worstRegion = findWorstRegion(regionLatencies, 95);
        return new Report.Step(
                getAtSeconds(run),
                request.first().action(),
                getEventId(),
                request.answer().outcome(),
                (request.answer().receivedMicros() - sentMicros) / 1e6,
                selectedCount,
                fleetLatencies.getCount(),
                firstAppliedSecondsByRegion.values().stream()
                        .max(Double::compare)
                        .orElse(null),
                fleetLatencies.getPercentile(50),
                fleetLatencies.getPercentile(95),
                fleetLatencies.getPercentile(99),
                worstRegion,
                getWorstPercentile(regionLatencies, 95),
                getWorstPercentile(regionLatencies, 99),
                selectedCount == 0 ? null : (double) confirmedCount / selectedCount,
                isCancel && request.mayHaveEffect() ? countNotReleased(outages, event, deviceCount) : null);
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

    private static @Nullable String findWorstRegion(Map<String, Samples> regionLatencies, int percent) {
        Double worstSeconds = getWorstPercentile(regionLatencies, percent);
        return regionLatencies.entrySet().stream()
                .filter(entry -> Objects.equals(entry.getValue().getPercentile(percent), worstSeconds))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Double getWorstPercentile(Map<String, Samples> regionLatencies, int percent) {
        return regionLatencies.values().stream()
                .map(samples -> Objects.requireNonNull(samples.getPercentile(percent)))
                .max(Double::compare)
                .orElse(null);
    }
}
