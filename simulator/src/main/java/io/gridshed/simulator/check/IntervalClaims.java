package io.gridshed.simulator.check;

import io.gridshed.protocol.message.Command;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which intervals of a device another event or region may own, from the rounds, the moves and what the device obeyed.
 * All rounds are added before the first device row.
 */
final class IntervalClaims {
    /** A device can apply a command this long after a later round has superseded it. */
    private static final long STALE_COMMAND_MICROS =
            Command.DELIVERY_WINDOW_MILLIS * 1000 + RunFacts.TRANSIT_MICROS + RunFacts.SERVER_SKEW_MICROS;

    private record Selection(String eventId, String region, long committedMicros) {}

    /** @param appliedMicros when the device applied the command under which the curtailment started */
    private record Curtailment(String eventId, long appliedMicros, long startMicros, long endMicros) {}

    /** The curtailments of a device that several events selected. */
    private static final class SharedDevice {
        final List<Curtailment> curtailments = new ArrayList<>();
        long appliedMicros;
        long startAppliedMicros;
        long startMicros = RunFacts.NEVER;
    }

    private final RunFacts facts;
    private final long intervalMicros;
    private final Int2ObjectOpenHashMap<List<Selection>> selections = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<SharedDevice> sharedDevices = new Int2ObjectOpenHashMap<>();

    IntervalClaims(RunFacts facts, int intervalSeconds) {
        this.facts = facts;
        intervalMicros = intervalSeconds * RunFacts.MICROS_PER_SECOND;
    }

    void addRound(RoundRecord round) {
        var selection = new Selection(round.eventId(), round.region(), round.committedMicros());
        for (String deviceId : round.addedDeviceIds()) {
            int device = facts.devices.getIndex(deviceId);
            List<Selection> list = selections.computeIfAbsent(device, _ -> new ArrayList<>(1));
            list.add(selection);
            if (!list.getFirst().eventId().equals(round.eventId())) {
                sharedDevices.computeIfAbsent(device, _ -> new SharedDevice());
            }
        }
    }

    void addDeviceRow(int device, DeviceLogRow row) {
        SharedDevice shared = sharedDevices.get(device);
        LoggedCommand command = row.command();
        if (shared == null || command == null) {
            return;
        }
        switch (row.kind()) {
            case APPLIED -> shared.appliedMicros = row.timeMicros();
            case CURTAILMENT_STARTED -> {
                shared.startMicros = row.timeMicros();
                shared.startAppliedMicros = shared.appliedMicros;
            }
            case CURTAILMENT_ENDED ->
                shared.curtailments.add(new Curtailment(
                        command.eventId(), shared.startAppliedMicros, shared.startMicros, row.timeMicros()));
            default -> {}
        }
    }

    /** Returns whether {@code row} may leave out the interval at {@code offset} of its window. */
    boolean mayExclude(ResultRowRecord row, int device, long startSeconds, int offset) {
        long startMicros = startSeconds * RunFacts.MICROS_PER_SECOND;
        long endMicros = startMicros + intervalMicros;
        List<Selection> all = selections.getOrDefault(device, List.of());
        long selectedMicros =
                findFirstMicros(all, selection -> selection.eventId().equals(row.eventId()));
        EventFacts event = facts.findEvent(row.eventId());
        if (event != null && event.mayBePaused(startMicros, endMicros)) {
            return true;
        }
        // A device that joined late is measured from its stratum's start, which cannot follow its first command.
        if (offset < row.firstInterval()
                && (selectedMicros == RunFacts.NEVER ? row.isControl() : endMicros <= selectedMicros)) {
            return true;
        }
        // Until its new region selects a moved device, a reading may belong to the former one, whose selection does not
        // count here.
        long localSelectionMicros = findFirstMicros(
                all,
                selection -> selection.eventId().equals(row.eventId())
                        && selection.region().equals(row.region()));
        DeviceFacts.Attributes attributes = facts.devices.getAttributes(device);
        boolean mayBeElsewhere = row.region().equals(attributes.regions().getFirst())
                ? endMicros > attributes.getFirstMoveMicros() - RunFacts.SERVER_SKEW_MICROS
                : attributes.regions().size() > 2 || startMicros < localSelectionMicros;
        if (mayBeElsewhere) {
            return true;
        }
        List<Selection> others = all.stream()
                .filter(selection -> !selection.eventId().equals(row.eventId()))
                .toList();
        // Before any command, an interval belongs to the event that selected the device first.
        return others.stream()
                        .anyMatch(other -> (other.committedMicros() < selectedMicros
                                        ? findSubmitMicros(other)
                                        : other.committedMicros())
                                <= endMicros + RunFacts.SERVER_SKEW_MICROS)
                && !isObeyedAlone(row.eventId(), device, others, startMicros, endMicros);
    }

    private static long findFirstMicros(List<Selection> selections, Predicate<Selection> filter) {
        return selections.stream()
                .filter(filter)
                .mapToLong(Selection::committedMicros)
                .min()
                .orElse(RunFacts.NEVER);
    }

    private long findSubmitMicros(Selection selection) {
        EventFacts event = facts.findEvent(selection.eventId());
        return event == null
                ? selection.committedMicros()
                : Math.min(selection.committedMicros(), event.submitSentMicros);
    }

    /** Returns whether the device obeyed the event throughout the period, under a command that no other event superseded. */
    private boolean isObeyedAlone(
            String eventId, int device, List<Selection> others, long startMicros, long endMicros) {
        SharedDevice shared = sharedDevices.get(device);
        return shared != null
                && shared.curtailments.stream()
                        .filter(curtailment -> curtailment.eventId().equals(eventId)
                                && curtailment.startMicros() <= startMicros
                                && curtailment.endMicros() >= endMicros)
                        .anyMatch(curtailment -> others.stream()
                                .map(Selection::committedMicros)
                                .noneMatch(micros -> micros >= curtailment.appliedMicros() - STALE_COMMAND_MICROS
                                        && micros <= endMicros + RunFacts.SERVER_SKEW_MICROS));
    }
}
