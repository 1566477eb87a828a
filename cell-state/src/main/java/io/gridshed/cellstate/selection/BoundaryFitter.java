package io.gridshed.cellstate.selection;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/** Finds, for each stratum, the boundary along an order that separates a set of devices from the rest of a pool. */
final class BoundaryFitter {
    private static final int BUCKET_BITS = 10;
    private static final int BATCH_SIZE = 256;

    private final StratumCodes codes;
    private final CommittedOrder order;

    // Both arrays are indexed by stratum code and range of ranks.
    /** The members of the set, minus the other devices of the pool. */
    private final int[] balances;

    /** One more than the highest rank of a member of the set. */
    private final long[] endRanks;

    /** @param devices those of the pool below {@code boundaries} */
    record Fit(List<Long> boundaries, RoaringBitmap devices) {}

    private BoundaryFitter(StratumCodes codes, CommittedOrder order) {
        this.codes = codes;
        this.order = order;
        balances = new int[(codes.getMaxCode() + 1) << BUCKET_BITS];
        endRanks = new long[balances.length];
    }

    /** The fit is exact if the {@code expected} devices in {@code pool} are the first of each stratum. */
    static Fit fitBoundaries(StratumCodes codes, CommittedOrder order, RoaringBitmap pool, RoaringBitmap expected) {
        RoaringBitmap members = RoaringBitmap.and(pool, expected);
        if (members.isEmpty()) {
            return new Fit(List.of(), members);
        }
        var fitter = new BoundaryFitter(codes, order);
        fitter.countDevices(members, /* isMember= */ true);
        List<Long> enclosing = fitter.findBoundaries();
        RoaringBitmap enclosed = codes.findBelow(pool, order, enclosing);
        // A device that was chosen for another reason, such as a lost command, can lie far beyond the others.
        fitter.countDevices(RoaringBitmap.andNot(enclosed, members), /* isMember= */ false);
        List<Long> boundaries = fitter.findBoundaries();
        return new Fit(
                boundaries, boundaries.equals(enclosing) ? enclosed : codes.findBelow(enclosed, order, boundaries));
    }

    private void countDevices(RoaringBitmap devices, boolean isMember) {
        var batch = new int[BATCH_SIZE];
        for (BatchIterator iterator = devices.getBatchIterator(); iterator.hasNext(); ) {
            countBatch(batch, iterator.nextBatch(batch), isMember);
        }
    }

    private void countBatch(int[] batch, int deviceCount, boolean isMember) {
        for (int i = 0; i < deviceCount; i++) {
            long rank = order.getRank(batch[i]);
            int bucket = (codes.getCode(batch[i]) << BUCKET_BITS) | (int) (rank >>> (Long.SIZE - 1 - BUCKET_BITS));
            balances[bucket] += isMember ? 1 : -1;
            if (isMember && rank >= endRanks[bucket]) {
                endRanks[bucket] = rank + 1;
            }
        }
    }

    /** Returns the boundaries that maximize the balance below them. */
    private List<Long> findBoundaries() {
        var boundaries = new LongArrayList();
        for (int code = 1; code <= codes.getMaxCode(); code++) {
            long boundary = 0;
            int balance = 0;
            int highestBalance = 0;
            for (int bucket = code << BUCKET_BITS; bucket < (code + 1) << BUCKET_BITS; bucket++) {
                balance += balances[bucket];
                if (balance > highestBalance) {
                    highestBalance = balance;
                    boundary = endRanks[bucket];
                }
            }
            boundaries.add(boundary);
        }
        return boundaries;
    }
}
