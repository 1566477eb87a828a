package io.gridshed.cellstate.selection;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * A pseudo-random order of all devices: ascending by a hash of {@code key} and the device's rank key.
 *
 * @param rankKeys by device index; equal for the devices of a home or a vendor's group, which so have one rank
 */
public record KeyedOrder(long key, IntUnaryOperator rankKeys) {
    /** Logged rounds depend on {@link #getRank}. Another hash needs another version, and this one must stay. */
    static final int HASH_VERSION = 1;

    /** More devices than this are ranked by several threads, each of which writes its own words of the result. */
    static final int MAX_SEQUENTIAL_COUNT = 100_000;

    private static final int BATCH_SIZE = 256;

    /** Returns the order of an event's additions and releases. It is independent of other uses of {@code orderKey}. */
    public static KeyedOrder fromOrderKey(long orderKey, IntUnaryOperator rankKeys) {
        return new KeyedOrder(mixBits(~orderKey), rankKeys);
    }

    /** Returns a value that is uniform over the non-negative longs. */
    long getRank(int deviceIndex) {
        return computeRank(key, rankKeys.applyAsInt(deviceIndex));
    }

    static long computeRank(long key, int rankKey) {
        return mixBits(key + rankKey) >>> 1;
    }

    /** Returns a new bitmap of the first {@code count} of {@code devices}, or all if there are fewer. */
    public RoaringBitmap takeFirst(RoaringBitmap devices, int count) {
        return takeFirstOfEach(_ -> devices, new int[] {count}, /* includesTies= */ false);
    }

    /**
     * Returns a new bitmap with the first {@code counts[i]} devices of each group {@code i}. The groups are disjoint.
     *
     * @param includesTies whether to add the further devices with the rank of a group's last one
     */
    public RoaringBitmap takeFirstOfEach(IntFunction<RoaringBitmap> getGroup, int[] counts, boolean includesTies) {
        var takenWords = new long[0];
        for (int i = 0; i < counts.length; i++) {
            RoaringBitmap group = counts[i] == 0 ? new RoaringBitmap() : getGroup.apply(i);
            if (!group.isEmpty()) {
                takenWords = Longs.ensureCapacity(takenWords, group.last() / Long.SIZE + 1, BATCH_SIZE);
                markFirst(group, Math.min(counts[i], group.getCardinality()), includesTies, takenWords);
            }
        }
        return BitSetUtil.bitmapOf(takenWords);
    }

    /** Sorts only the ranks within five standard deviations of the expected boundary, and widens that range if it must. */
    private void markFirst(RoaringBitmap devices, int count, boolean includesTies, long[] takenWords) {
        double ranksPerDevice = 0x1p63 / devices.getCardinality();

        for (double margin = 5 * Math.sqrt(count); ; margin *= 2) {
            long lowRank = (long) (Math.max(0, count - margin) * ranksPerDevice);
            long highRank = (long) ((count + margin) * ranksPerDevice);
            var between = new IntArrayList();
            int missingCount = count;
            for (Marks marks : splitDevices(devices)
                    .map(part -> markBelow(part, lowRank, highRank, takenWords))
                    .toList()) {
                missingCount -= marks.belowCount();
                between.addAll(marks.between());
            }
            if (missingCount >= 0 && missingCount <= between.size()) {
                between.sort((int first, int second) -> Long.compare(getRank(first), getRank(second)));
                while (includesTies
                        && missingCount > 0
                        && missingCount < between.size()
                        && getRank(between.getInt(missingCount)) == getRank(between.getInt(missingCount - 1))) {
                    missingCount++;
                }
                between.intStream().limit(missingCount).forEach(index -> takenWords[index / Long.SIZE] |= 1L << index);
                return;
            }
            devices.forEach((int index) -> takenWords[index / Long.SIZE] &= ~(1L << index));
        }
    }

    private record Marks(int belowCount, IntArrayList between) {}

    private static Stream<RoaringBitmap> splitDevices(RoaringBitmap devices) {
        return devices.cardinalityExceeds(MAX_SEQUENTIAL_COUNT)
                ? LongStream.rangeClosed(0, devices.last() / CandidateTable.BLOCK_SIZE)
                        .parallel()
                        .mapToObj(block -> devices.selectRange(
                                block * CandidateTable.BLOCK_SIZE, (block + 1) * CandidateTable.BLOCK_SIZE))
                : Stream.of(devices);
    }

    private Marks markBelow(RoaringBitmap devices, long lowRank, long highRank, long[] takenWords) {
        var batch = new int[BATCH_SIZE];
        var between = new IntArrayList();
        int belowCount = 0;
        for (BatchIterator iterator = devices.getBatchIterator(); iterator.hasNext(); ) {
            belowCount += markBatch(batch, iterator.nextBatch(batch), lowRank, highRank, takenWords, between);
        }
        return new Marks(belowCount, between);
    }

    /** Marks and counts the devices below {@code lowRank}, and adds those from there to {@code highRank} to {@code between}. */
    private int markBatch(
            int[] batch, int deviceCount, long lowRank, long highRank, long[] takenWords, IntArrayList between) {
        int belowCount = 0;
        for (int i = 0; i < deviceCount; i++) {
            int deviceIndex = batch[i];
            long offset = getRank(deviceIndex) - lowRank;
            if (Long.compareUnsigned(offset, highRank - lowRank) <= 0) {
                between.add(deviceIndex);
            }
            // A branch on the sign of a random offset would be mispredicted.
            takenWords[deviceIndex >>> 6] |= (offset >>> 63) << deviceIndex;
            belowCount += (int) (offset >>> 63);
        }
        return belowCount;
    }

    /** The finalizer of MurmurHash3. It is written out so that no library upgrade can change a logged round. */
    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
        mixed = (mixed ^ (mixed >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return mixed ^ (mixed >>> 33);
    }
}
