package io.gridshed.cellstate.selection;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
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
    public static final int MAX_SEQUENTIAL_COUNT = 100_000;

    private static final int BATCH_SIZE = 256;
    private static final int BLOCK_SIZE = CandidateTable.BLOCK_SIZE;
    private static final double INITIAL_MARGIN_SIGMAS = 5;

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
        List<Draw> draws = new ArrayList<>();
        for (int i = 0; i < counts.length; i++) {
            RoaringBitmap group = counts[i] == 0 ? new RoaringBitmap() : getGroup.apply(i);
            if (!group.isEmpty()) {
                int count = Math.min(counts[i], group.getCardinality());
                draws.add(new Draw(group, count, INITIAL_MARGIN_SIGMAS * Math.sqrt(count)));
            }
        }
        int lastIndex = draws.stream().mapToInt(draw -> draw.devices().last()).reduce(0, Math::max);
        var takenWords = new long[lastIndex / Long.SIZE + 1];
        while (!draws.isEmpty()) {
            draws = markFirst(draws, lastIndex, includesTies, takenWords);
        }
        return BitSetUtil.bitmapOf(takenWords);
    }

    /** One group's part. Only the ranks within {@code margin} devices of the expected boundary are sorted. */
    private record Draw(RoaringBitmap devices, int count, double margin) {
        long computeRank(int marginSign) {
            return (long) (Math.max(0, count + marginSign * margin) * (0x1p63 / devices.getCardinality()));
        }
    }

    private record Marks(int belowCount, IntArrayList between) {}

    /** Returns the draws whose margin was too narrow, with a wider one. All groups share one pass, in which a block's keys stay cached. */
    private List<Draw> markFirst(List<Draw> draws, int lastIndex, boolean includesTies, long[] takenWords) {
        Function<UnaryOperator<RoaringBitmap>, List<Marks>> markPart = selectPart -> draws.stream()
                .map(draw -> markBelow(
                        selectPart.apply(draw.devices()), draw.computeRank(-1), draw.computeRank(1), takenWords))
                .toList();
        List<List<Marks>> parts =
                draws.stream().mapToInt(draw -> draw.devices().getCardinality()).sum() > MAX_SEQUENTIAL_COUNT
                        ? LongStream.rangeClosed(0, lastIndex / BLOCK_SIZE)
                                .parallel()
                                .mapToObj(block -> markPart.apply(
                                        devices -> devices.selectRange(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE)))
                                .toList()
                        : List.of(markPart.apply(UnaryOperator.identity()));
        List<Draw> widened = new ArrayList<>();
        for (int i = 0; i < draws.size(); i++) {
            Draw draw = draws.get(i);
            var between = new IntArrayList();
            int missingCount = draw.count();
            for (List<Marks> part : parts) {
                missingCount -= part.get(i).belowCount();
                between.addAll(part.get(i).between());
            }
            if (missingCount >= 0 && missingCount <= between.size()) {
                markLowest(between, missingCount, includesTies, takenWords);
            } else {
                draw.devices().forEach((int index) -> takenWords[index / Long.SIZE] &= ~(1L << index));
                widened.add(new Draw(draw.devices(), draw.count(), 2 * draw.margin()));
            }
        }
        return widened;
    }

    private void markLowest(IntArrayList devices, int count, boolean includesTies, long[] takenWords) {
        long[] ranks = devices.intStream().mapToLong(this::getRank).toArray();
        long[] indexes = devices.intStream().asLongStream().toArray();
        LongArrays.quickSort(ranks, indexes);
        for (int i = 0; i < ranks.length && (i < count || (includesTies && i > 0 && ranks[i] == ranks[i - 1])); i++) {
            takenWords[(int) indexes[i] / Long.SIZE] |= 1L << indexes[i];
        }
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
