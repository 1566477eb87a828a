package io.gridshed.centerstate;

import com.google.protobuf.Int64Value;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.center.ActiveRestrictions;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.time.Duration;
import org.roaringbitmap.RoaringBitmap;

/**
 * Takes the restrictions that have ended, and the opt-outs of final events, out of the heap. If the checked time moves back,
 * those that a wrong clock has ended return.
 */
final class RestrictionExpiry {
    /** A restriction stays this long after its end, for regions and readers whose clocks are behind. */
    static final long MARGIN_MILLIS = Duration.ofHours(1).toMillis();

    private static final long PASS_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();
    /** Bounds the time of one entry. It exceeds the number of restrictions that an entry can add. */
    private static final int MAX_PASS_COUNT = 2000;

    private final RestrictionCoverage coverage;
    private final EventTable events;
    private final CellTable cells;
    private final Outbox outbox;
    private final RecordTable<Int64Value> expiredNumbersByEnd;
    /** No restriction with a later end has expired. */
    private long expiredUntilMillis;

    private boolean isPassIncomplete;

    RestrictionExpiry(
            RecordStore store, RestrictionCoverage coverage, EventTable events, CellTable cells, Outbox outbox) {
        this.coverage = coverage;
        this.events = events;
        this.cells = cells;
        this.outbox = outbox;
        expiredNumbersByEnd = new RecordTable<>(store, TableId.EXPIRED_RESTRICTIONS, Int64Value.parser());
    }

    /** Makes every restriction that ends after {@code nowMillis} active. */
    void reinstateRestrictions(long nowMillis) {
        if (nowMillis < expiredUntilMillis) {
            expiredUntilMillis = nowMillis - MARGIN_MILLIS;
            expiredNumbersByEnd
                    .streamAscending(RecordKey.fromNumbers(expiredUntilMillis), RecordKey.MAX)
                    .forEach(number -> coverage.activateRecord(Math.toIntExact(number.getValue())));
        }
    }

    void expireRestrictions(long checkedMillis) {
        long untilMillis = checkedMillis - MARGIN_MILLIS;
        if (!isPassIncomplete && untilMillis < expiredUntilMillis + PASS_INTERVAL_MILLIS) {
            return;
        }
        expiredUntilMillis = Math.max(expiredUntilMillis, untilMillis);
        int remainingCount = MAX_PASS_COUNT;
        for (int number : coverage.listEndedNumbers(untilMillis, remainingCount)) {
            long endMillis = coverage.deactivateRecord(number).getRestriction().getEndMillis();
            expiredNumbersByEnd.putRecord(RecordKey.fromNumbers(endMillis, number), Int64Value.of(number));
            remainingCount--;
        }
        for (String eventId : coverage.listEventIds()) {
            if (remainingCount > 0
                    && events.findEvent(eventId)
                            .filter(event ->
                                    EventTable.isFinal(event) && EventTable.getHardEndMillis(event) <= untilMillis)
                            .isPresent()) {
                RoaringBitmap numbers = coverage.getEventOptOuts(eventId).limit(remainingCount);
                numbers.forEach((int number) -> coverage.deactivateRecord(number));
                remainingCount -= numbers.getCardinality();
                if (coverage.getEventOptOuts(eventId).isEmpty()) {
                    cells.getRegions()
                            .forEach(region -> outbox.addChange(
                                    region, "", RegistryChange.newBuilder().setEndOptOutsEventId(eventId)));
                }
            }
        }
        isPassIncomplete = remainingCount == 0;
    }

    ActiveRestrictions captureState() {
        return ActiveRestrictions.newBuilder()
                .setNumbers(Bitmaps.encodeBitmap(coverage.getActiveNumbers()))
                .setExpiredUntilMillis(expiredUntilMillis)
                .setIsPassIncomplete(isPassIncomplete)
                .build();
    }

    void restoreState(ActiveRestrictions state) {
        expiredUntilMillis = state.getExpiredUntilMillis();
        isPassIncomplete = state.getIsPassIncomplete();
        Bitmaps.decodeBitmap(state.getNumbers()).forEach((int number) -> coverage.activateRecord(number));
    }
}
