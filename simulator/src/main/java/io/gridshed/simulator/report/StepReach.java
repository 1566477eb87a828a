package io.gridshed.simulator.report;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.RecordedDevices;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Measures how fast one request reached the devices of one partition. */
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

    StepSamples collectSamples(RecordedDevices devices, LinkOutages outages, EventDevices event) {
        var samples = new StepSamples();
        long sentMicros = request.getSentMicros();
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
                samples.firstAppliedSecondsByCell.merge(
                        target.round.region(), (target.appliedMicros - sentMicros) / 1e6, Math::min);
            }
            boolean isOnline = isOnline(entry.getIntKey(), outages);
            double seconds = computeLatencySeconds(target.confirmedMicros);
            samples.addDevice(
                    target.round.region(),
                    devices.getTransport(entry.getIntKey()),
                    devices.getLinkClass(entry.getIntKey()),
                    seconds,
                    computeLatencySeconds(target.appliedMicros),
                    isOnline);
        }
        if (isCancel && request.mayHaveEffect()) {
            samples.notReleasedCount = countNotReleased(outages, event, devices.getCount());
        }
        return samples;
    }

    private double computeLatencySeconds(long timeMicros) {
        return timeMicros == NEVER ? Double.POSITIVE_INFINITY : (timeMicros - request.getSentMicros()) / 1e6;
    }

    private boolean isCausedByRequest(Round round) {
        if (request.hasAction(OperatorRecord.SUBMIT_EVENT)) {
            return round.addedCount() > 0;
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
}
