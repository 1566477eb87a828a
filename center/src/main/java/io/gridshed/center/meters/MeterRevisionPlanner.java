package io.gridshed.center.meters;

import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.proto.premises.MeterRevision;
import io.gridshed.registry.device.MeterRegistry;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which stored periods of a meter a file corrects. The dates that the file states take effect. A stored period that follows
 * the last row, or lies in a gap between two rows, stays.
 *
 * @param index has the whole file
 * @param zone of the file's dates
 */
record MeterRevisionPlanner(MeterFileIndex index, ZoneId zone) {
    /** @param changedRows the meter's rows that do not repeat a period of {@code stored} */
    MeterRevision planRevision(List<MeterPeriod> stored, List<MeterPeriod> changedRows) {
        List<MeterPeriod> rows = Stream.concat(
                        changedRows.stream(), stored.stream().flatMap(period -> index.findRepetition(period).stream()))
                .distinct()
                .sorted(Comparator.comparingLong(MeterPeriod::getStartMillis))
                .toList();
        MeterRevision.Builder revision = MeterRevision.newBuilder()
                .setMeterId(rows.getFirst().getMeterId())
                .addAllPeriods(rows);
        for (MeterPeriod period : stored) {
            if (index.hasStart(period)) {
                continue;
            }
            MeterPeriod previous = rows.reversed().stream()
                    .filter(row -> row.getStartMillis() < period.getStartMillis())
                    .findFirst()
                    .orElse(null);
            MeterPeriod next = rows.stream()
                    .filter(row -> row.getStartMillis() > period.getStartMillis())
                    .findFirst()
                    .orElse(null);
            boolean hasLaterStart = next != null
                    && continuesPeriod(next, period)
                    && (previous != null || index.hasOtherEnd(next, next.getStartMillis()));
            boolean isCovered = previous != null
                    && (previous.getEndMillis() == Long.MAX_VALUE
                            ? next != null
                            : period.getStartMillis() < getLastDayStartMillis(previous));
            if (hasLaterStart || isCovered) {
                revision.addRemovedStartMillis(period.getStartMillis());
            }
            if (previous != null && isCovered && !hasLaterStart) {
                addRemainder(
                        period,
                        previous.getEndMillis(),
                        next == null ? Long.MAX_VALUE : next.getStartMillis(),
                        revision);
            }
        }
        return revision.build();
    }

    /** Returns whether {@code row} starts within {@code stored}, and has its home and account. */
    static boolean continuesPeriod(MeterPeriod row, MeterPeriod stored) {
        return row.getStartMillis() > stored.getStartMillis()
                && MeterRegistry.containsTime(stored, row.getStartMillis())
                && hasSameOccupant(row, stored);
    }

    static boolean hasSameOccupant(MeterPeriod first, MeterPeriod second) {
        return first.getHomeId().equals(second.getHomeId())
                && first.getAccountId().equals(second.getAccountId());
    }

    /** Returns the start of the last day of a period that ends at midnight, and otherwise its end. Billing systems start the next period on that day. */
    long getLastDayStartMillis(MeterPeriod period) {
        long endMillis = period.getEndMillis();
        return endMillis < Long.MAX_VALUE && isDayStart(endMillis) ? getDayStartMillis(endMillis, -1) : endMillis;
    }

    boolean isDayStart(long timeMillis) {
        return getDayStartMillis(timeMillis, 0) == timeMillis;
    }

    long getDayStartMillis(long timeMillis, int dayOffset) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), zone)
                .plusDays(dayOffset)
                .atStartOfDay(zone)
                .toInstant()
                .toEpochMilli();
    }

    private static void addRemainder(
            MeterPeriod stored, long startMillis, long nextStartMillis, MeterRevision.Builder revision) {
        if (startMillis < Math.min(stored.getEndMillis(), nextStartMillis)) {
            revision.addPeriods(stored.toBuilder().setStartMillis(startMillis));
        }
    }
}
