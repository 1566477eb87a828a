package io.gridshed.simulator.deterministic.model;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is cancelled: a cancel is final in each region where it is in effect. */
public final class EventModel {

    private record Cancel(Operation operation, String eventId) {}

    private final List<Cancel> cancels = new ArrayList<>();

    private final Map<String, Register<Instant>> ends = new HashMap<>();

    public void addEnd(Operation operation, String eventId, Instant end) {
        ends.computeIfAbsent(eventId, _ -> new Register<>(end)).addWrite(operation, end);
    }

    /** Returns whether the event may have {@code end} at {@code nowMicros}. A cancel can bring the end forward, but never extends it. */
    public boolean isPossibleEnd(String eventId, Instant end, long nowMicros) {
        Register<Instant> register = requireNonNull(ends.get(eventId));
        Set<Instant> values = register.findCommittedValues(nowMicros, nowMicros);
        return values.contains(end)
                || (values.stream().anyMatch(end::isBefore)
                        && cancels.stream()
                                .anyMatch(cancel -> cancel.eventId().equals(eventId)
                                        && !cancel.operation().isRefused()));
    }

    public void addCancel(Operation operation, String eventId) {
        cancels.add(new Cancel(operation, eventId));
    }

    /** Returns since when the event is cancelled in {@code region}, or {@link Operation#NEVER}. */
    public long findCancelMicros(String eventId, String region) {
        return cancels.stream()
                .filter(cancel -> cancel.eventId().equals(eventId))
                .mapToLong(cancel -> cancel.operation().getEffectiveMicros(region))
                .min()
                .orElse(Operation.NEVER);
    }
}
