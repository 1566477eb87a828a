package io.gridshed.center.reconciliation;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.registry.time.TimeSource;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * A center node's time: its wall clock, unless that is ahead of every region's time or behind every region's time.
 *
 * <p>A region reads an event's start and end in region time, which a majority of its voters has agreed on. Without this
 * check, one center node whose wall clock is 10 minutes ahead would delay an immediate event by 10 minutes.
 */
public record CenterClock(TimeSource host, Supplier<List<CellLink.Contact>> contactSource) implements TimeSource {
    private static final long MAX_CONTACT_AGE_NANOS = Duration.ofMinutes(10).toNanos();
    private static final long MAX_SKEW_MILLIS = ControlTiming.MAX_SERVER_SKEW.toMillis();

    @Override
    public long getEpochMillis() {
        List<CellLink.Contact> allContacts = contactSource.get();
        long nowNanos = host.getMonotonicNanos();
        long wallMillis = host.getEpochMillis();
        List<CellLink.Contact> contacts = allContacts.stream()
                .filter(contact -> nowNanos - contact.receivedNanos() < MAX_CONTACT_AGE_NANOS)
                .toList();
        // A region read its time between the call's start and its answer, which gives an upper and a lower bound.
        var lowerBounds = contacts.stream()
                .mapToLong(contact -> extrapolateTime(contact, nowNanos - contact.receivedNanos()))
                .summaryStatistics();
        boolean isPlausible = wallMillis >= lowerBounds.getMin() - MAX_SKEW_MILLIS
                && contacts.stream()
                        .anyMatch(contact -> wallMillis
                                <= extrapolateTime(contact, nowNanos - contact.sentNanos()) + MAX_SKEW_MILLIS);
        return contacts.isEmpty() || isPlausible
                ? wallMillis
                : Math.clamp(wallMillis, lowerBounds.getMin(), lowerBounds.getMax());
    }

    @Override
    public long getMonotonicNanos() {
        return host.getMonotonicNanos();
    }

    /** Turns true a minute before the check ends, so that false also holds for a time that is read just afterwards. */
    @Override
    public boolean isUnchecked() {
        List<CellLink.Contact> contacts = contactSource.get();
        long maxAgeNanos = MAX_CONTACT_AGE_NANOS - Duration.ofMinutes(1).toNanos();
        return contacts.stream().noneMatch(contact -> host.getMonotonicNanos() - contact.receivedNanos() < maxAgeNanos);
    }

    private static long extrapolateTime(CellLink.Contact contact, long elapsedNanos) {
        return contact.status().getRegionTimeMillis()
                + Duration.ofNanos(elapsedNanos).toMillis();
    }
}
