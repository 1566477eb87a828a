package io.gridshed.connector.cloud;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.protocol.message.Reading;
import io.gridshed.settlement.readings.MeterRegister;
import io.gridshed.settlement.readings.RegisterSet;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The periods of one device whose readings are stored. Its {@link RegisterSet} holds them durably, so a restart requests the same gaps.
 * Calls must not overlap, and each must follow the completion of the previous one's future.
 */
final class UsageCursor {
    /** A new device's history, which qualifies its meter and gives it a profile. */
    private static final Duration INITIAL_HISTORY = Duration.ofHours(24);

    private static final Duration MAX_BACKLOG = Duration.ofDays(2);

    /** A gap may never be filled, so it is requested again only after this fraction of its age, and at least hourly. */
    private static final int GAP_AGE_DIVISOR = 4;

    private static final Duration MAX_GAP_RETRY_DELAY = Duration.ofHours(1);

    final AttachedDevice attachment;

    private final int intervalMillis;
    private final RangeSet<Long> storedPeriods = TreeRangeSet.create();

    /** The start of the readings to copy, or 0 until the registers are loaded. */
    private long firstMillis;

    private long gapQueryMillis;

    UsageCursor(AttachedDevice attachment, int intervalMillis) {
        this.attachment = attachment;
        this.intervalMillis = intervalMillis;
    }

    CompletableFuture<Void> loadPeriods(long nowMillis) {
        if (firstMillis != 0) {
            return CompletableFuture.completedFuture(null);
        }
        return attachment.mergeRegisters(RegisterSet.EMPTY).thenAccept(stored -> {
            List<Long> boundaries = stored.listRegisters().stream()
                    .map(MeterRegister::boundaryMillis)
                    .toList();
            for (int i = 1; i < boundaries.size(); i++) {
                if (stored.isCompleteAt(boundaries.get(i - 1))) {
                    storedPeriods.add(Range.closedOpen(boundaries.get(i - 1), boundaries.get(i)));
                }
            }
            firstMillis = boundaries.stream().reduce(roundDown(nowMillis) - INITIAL_HISTORY.toMillis(), Math::min);
        });
    }

    /** Returns the start of the next query, or nothing if a device that has left lacks no reading that is due. */
    OptionalLong findQueryStart(long nowMillis) {
        long oldestMillis = Math.max(firstMillis, roundDown(nowMillis) - MAX_BACKLOG.toMillis());
        long newestMillis = storedPeriods.isEmpty() ? 0 : storedPeriods.span().upperEndpoint();
        if (newestMillis <= oldestMillis) {
            return OptionalLong.of(oldestMillis);
        }
        // The periods after a change of connector are the new one's.
        long endMillis = attachment.getProfile().hasDeparted()
                ? Math.clamp(roundDown(attachment.getProfile().readingsEndMillis()), oldestMillis, newestMillis)
                : newestMillis;
        RangeSet<Long> gaps = storedPeriods.complement().subRangeSet(Range.closedOpen(oldestMillis, endMillis));
        if (!gaps.isEmpty()
                && nowMillis - gapQueryMillis
                        >= Math.min(
                                (nowMillis - gaps.span().upperEndpoint()) / GAP_AGE_DIVISOR,
                                MAX_GAP_RETRY_DELAY.toMillis())) {
            return OptionalLong.of(gaps.span().lowerEndpoint());
        }
        // The newest stored interval is requested again, because after a restart it is the device's power.
        return !attachment.getProfile().acceptsReading(newestMillis + intervalMillis)
                ? OptionalLong.empty()
                : OptionalLong.of(newestMillis - intervalMillis);
    }

    /** Stores those of {@code readings} that are new. They are the answer to a query from {@code startMillis}, in ascending order. */
    CompletableFuture<Void> storeReadings(List<Reading> readings, long startMillis, long nowMillis) {
        boolean isGapQuery = !storedPeriods.contains(startMillis);
        List<Reading> added = readings.stream()
                .filter(reading -> reading.intervalStartMillis() >= startMillis
                        && attachment.getProfile().acceptsReading(reading.intervalStartMillis() + intervalMillis)
                        && !storedPeriods.contains(reading.intervalStartMillis()))
                .toList();
        RangeSet<Long> periods = ImmutableRangeSet.unionOf(added.stream()
                .map(reading ->
                        Range.closedOpen(reading.intervalStartMillis(), reading.intervalStartMillis() + intervalMillis))
                .toList());
        RegisterSet registers = periods.asRanges().stream()
                .map(period -> RegisterSet.fromCompletePeriod(List.of(
                        new MeterRegister(period.lowerEndpoint(), 0, /* isInterpolated= */ false),
                        new MeterRegister(period.upperEndpoint(), 0, /* isInterpolated= */ false))))
                .reduce(RegisterSet.EMPTY, RegisterSet::mergeWith);
        CompletableFuture<?> stored = added.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : attachment.storeReadings(added).thenCompose(_ -> attachment.mergeRegisters(registers));
        return stored.thenRun(() -> {
            storedPeriods.addAll(periods);
            storedPeriods.remove(Range.lessThan(roundDown(nowMillis) - MAX_BACKLOG.toMillis()));
            gapQueryMillis = isGapQuery ? nowMillis : gapQueryMillis;
        });
    }

    private long roundDown(long timeMillis) {
        return timeMillis / intervalMillis * intervalMillis;
    }
}
