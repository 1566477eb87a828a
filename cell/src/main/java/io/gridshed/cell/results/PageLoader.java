package io.gridshed.cell.results;

import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.Verifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Loads the readings of one page's participants and, if they are few, of no other device: a feeder's devices are scattered
 * over all pages. It then keeps them for the second pass while the version's budget lasts. Not thread-safe.
 */
final class PageLoader implements ReadingLoader {
    private record BlockKey(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals) {}

    private final StoredReadings readings;
    private final RoaringBitmap devices = new RoaringBitmap();
    private final ReadingSource source;
    private final Semaphore cacheBudget;
    private final Map<BlockKey, ReadingBlock> cachedBlocks = new HashMap<>();

    /** @param cacheBudget has a permit for each reading that may be kept */
    PageLoader(StoredReadings readings, List<Participant> participants, Semaphore cacheBudget) {
        this.readings = readings;
        this.cacheBudget = cacheBudget;
        source = readings.selectSource(participants);
        participants.forEach(participant -> devices.add(participant.deviceIndex()));
    }

    @Override
    public @Nullable ReadingBlock loadReadings(int firstDeviceIndex, int endDeviceIndex, IntervalRange intervals) {
        var key = new BlockKey(firstDeviceIndex, endDeviceIndex, intervals);
        ReadingBlock block = cachedBlocks.get(key);
        if (block == null) {
            // A whole range is addressed without a search.
            boolean isDense = devices.getCardinality() > Verifier.PAGE_SIZE / 4;
            block = readings.loadReadings(
                    source,
                    firstDeviceIndex,
                    endDeviceIndex,
                    isDense ? null : devices.selectRange(firstDeviceIndex, endDeviceIndex),
                    intervals);
            if (block != null
                    && !isDense
                    && cacheBudget.tryAcquire(block.getQuery().countDevices() * block.getIntervalCount())) {
                cachedBlocks.put(key, block);
            }
        }
        return block;
    }
}
