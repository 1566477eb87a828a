package io.gridshed.cellstate.selection;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.LateSurvey;
import io.gridshed.proto.dispatch.StratumDesign;
import io.gridshed.registry.format.Bitmaps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/**
 * One byte per device of the region: 1 plus the index of its stratum in one event, or 0. Strata past
 * {@link #MAX_STRATUM_COUNT} have no code, so a round lists their devices. Only {@link #addSurvey} modifies it.
 *
 * <p>The loops convert between bit planes and bytes eight devices at a time, and have no branch on a device's data.
 */
public final class StratumCodes {
    public static final int MAX_STRATUM_COUNT = 255;

    private static final VarHandle EIGHT_CODES =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOWEST_BITS = 0x0101010101010101L;
    private static final int WORDS_PER_BLOCK = CandidateTable.BLOCK_SIZE / Long.SIZE;

    private final RoaringBitmap candidates = new RoaringBitmap();
    private byte[] codes = {};
    private int stratumCount;

    StratumCodes() {}

    public static StratumCodes fromDesign(EventDesign design) {
        var codes = new StratumCodes();
        List<ByteString> planes = design.getStratumBitPlanesList();
        int firstStratumIndex = 0;
        for (LateSurvey next : design.getLateSurveysList()) {
            codes.addSurvey(Bitmaps.decodeBitmaps(planes), next.getFirstStratumIndex() - firstStratumIndex);
            planes = next.getStratumBitPlanesList();
            firstStratumIndex = next.getFirstStratumIndex();
        }
        codes.addSurvey(Bitmaps.decodeBitmaps(planes), design.getStrataCount() - firstStratumIndex);
        return codes;
    }

    /** Returns the bit planes of a survey that puts each of {@code surveyed} in the stratum of its committed cell. */
    static List<RoaringBitmap> derivePlanes(CandidateTable table, List<StratumDesign> strata, RoaringBitmap surveyed) {
        byte[] codesByCell = mapCells(strata);
        long[] surveyedWords = BitSetUtil.toLongArray(surveyed);
        var planes = new long[Integer.SIZE - Integer.numberOfLeadingZeros(strata.size())][surveyedWords.length];
        streamBlocks(surveyed, surveyedWords.length).forEach(blockIndex -> {
            var cells = new char[CandidateTable.BLOCK_SIZE];
            CharBuffer block = table.getCellBlock(blockIndex)
                    .asReadOnlyByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asCharBuffer();
            block.get(cells, 0, block.length());
            var packedCodes = new long[Long.BYTES];
            int endIndex = Math.min(surveyedWords.length, (blockIndex + 1) * WORDS_PER_BLOCK);
            for (int wordIndex = blockIndex * WORDS_PER_BLOCK; wordIndex < endIndex; wordIndex++) {
                packCodes(codesByCell, cells, wordIndex % WORDS_PER_BLOCK * Long.SIZE, packedCodes);
                for (int bit = 0; bit < planes.length; bit++) {
                    planes[bit][wordIndex] = gatherBits(packedCodes, bit) & surveyedWords[wordIndex];
                }
            }
        });
        return Arrays.stream(planes).map(BitSetUtil::bitmapOf).toList();
    }

    /** Appends the strata of one survey, whose devices are in no earlier one. */
    void addSurvey(List<RoaringBitmap> planes, int addedStratumCount) {
        RoaringBitmap surveyed = RoaringBitmap.or(planes.iterator());
        candidates.or(surveyed);
        if (!candidates.isEmpty() && candidates.last() >= codes.length) {
            codes = Arrays.copyOf(codes, (candidates.last() / Long.SIZE + 1) * Long.SIZE);
        }
        if (stratumCount + addedStratumCount <= MAX_STRATUM_COUNT) {
            addToCodes(surveyed, stratumCount);
            for (int bit = 0; bit < planes.size(); bit++) {
                addToCodes(planes.get(bit), 1 << bit);
            }
        }
        stratumCount += addedStratumCount;
    }

    /** Returns the members of all strata. The caller must not modify the bitmap. */
    RoaringBitmap getCandidates() {
        return candidates;
    }

    /** Returns how many of {@code devices}, which must be candidates, are in each stratum that has a code. */
    public int[] countMembers(RoaringBitmap devices) {
        var countsByCode = new int[getMaxCode() + 1];
        devices.forEach((int deviceIndex) -> countsByCode[getCode(deviceIndex)]++);
        return Arrays.copyOfRange(countsByCode, 1, countsByCode.length);
    }

    /** Returns the highest code that a candidate can have. */
    int getMaxCode() {
        return Math.min(stratumCount, MAX_STRATUM_COUNT);
    }

    int getCode(int candidateIndex) {
        return Byte.toUnsignedInt(codes[candidateIndex]);
    }

    /**
     * Returns a new bitmap of the devices whose rank is below their stratum's boundary.
     *
     * @param pool a subset of the candidates
     * @param boundaries by stratum; a missing one is 0
     */
    RoaringBitmap findBelow(RoaringBitmap pool, CommittedOrder order, List<Long> boundaries) {
        checkArgument(boundaries.size() <= getMaxCode(), "boundaryCount=%s exceeds the strata", boundaries.size());
        if (boundaries.isEmpty()) {
            return new RoaringBitmap();
        }
        var boundariesByCode = new long[MAX_STRATUM_COUNT + 1];
        for (int i = 0; i < boundaries.size(); i++) {
            boundariesByCode[i + 1] = boundaries.get(i);
        }
        long[] words = BitSetUtil.toLongArray(pool);
        streamBlocks(pool, words.length).forEach(blockIndex -> filterBlock(words, blockIndex, order, boundariesByCode));
        return BitSetUtil.bitmapOf(words);
    }

    private static IntStream streamBlocks(RoaringBitmap devices, int wordCount) {
        IntStream blocks = IntStream.range(0, Math.ceilDiv(wordCount, WORDS_PER_BLOCK));
        return devices.cardinalityExceeds(KeyedOrder.MAX_SEQUENTIAL_COUNT) ? blocks.parallel() : blocks;
    }

    private void filterBlock(long[] words, int blockIndex, CommittedOrder order, long[] boundariesByCode) {
        ImmutableIntArray rankKeys = order.table().getRankKeyBlock(blockIndex);
        int endIndex = Math.min(words.length, (blockIndex + 1) * WORDS_PER_BLOCK);
        for (int wordIndex = blockIndex * WORDS_PER_BLOCK; wordIndex < endIndex; wordIndex++) {
            words[wordIndex] =
                    filterWord(words[wordIndex], wordIndex * Long.SIZE, order.key(), rankKeys, boundariesByCode);
        }
    }

    private long filterWord(
            long word, int firstDeviceIndex, long key, ImmutableIntArray rankKeys, long[] boundariesByCode) {
        long below = 0;
        for (long remaining = word; remaining != 0; remaining &= remaining - 1) {
            int deviceIndex = firstDeviceIndex + Long.numberOfTrailingZeros(remaining);
            long rank = KeyedOrder.computeRank(key, CandidateTable.getRankKey(rankKeys, deviceIndex));
            below |= ((rank - boundariesByCode[getCode(deviceIndex)]) >>> 63) << deviceIndex;
        }
        return below;
    }

    private void addToCodes(RoaringBitmap devices, int increment) {
        if (increment == 0) {
            return;
        }
        long[] words = BitSetUtil.toLongArray(devices);
        streamBlocks(devices, words.length).forEach(blockIndex -> {
            int endIndex = Math.min(words.length, (blockIndex + 1) * WORDS_PER_BLOCK);
            for (int wordIndex = blockIndex * WORDS_PER_BLOCK; wordIndex < endIndex; wordIndex++) {
                if (words[wordIndex] != 0) {
                    addToWord(words[wordIndex], wordIndex * Long.SIZE, increment);
                }
            }
        });
    }

    private void addToWord(long word, int firstDeviceIndex, int increment) {
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            // Byte i of the product keeps only bit i, and the addition carries that bit to the byte's highest.
            long isolatedBits = (((word >>> shift) & 0xff) * LOWEST_BITS) & 0x8040201008040201L;
            long flags = ((isolatedBits + 0x7f7f7f7f7f7f7f7fL) >>> 7) & LOWEST_BITS;
            int offset = firstDeviceIndex + shift;
            EIGHT_CODES.set(codes, offset, (long) EIGHT_CODES.get(codes, offset) + flags * increment);
        }
    }

    private static byte[] mapCells(List<StratumDesign> strata) {
        checkArgument(strata.size() <= MAX_STRATUM_COUNT, "A survey has stratumCount=%s", strata.size());
        var codesByCell = new byte[Character.MAX_VALUE + 1];
        for (int i = 0; i < strata.size(); i++) {
            int firstCell = strata.get(i).getFirstCell();
            int lastCell = strata.get(i).getLastCell();
            checkArgument(
                    firstCell >= 0 && lastCell < SurveyCells.CELL_COUNT,
                    "first_cell=%s or last_cell=%s is out of range",
                    firstCell,
                    lastCell);
            for (int cell = firstCell; cell <= lastCell; cell++) {
                int sizeLevel = SurveyCells.getSizeLevel(cell);
                if (sizeLevel >= SurveyCells.getSizeLevel(firstCell)
                        && sizeLevel <= SurveyCells.getSizeLevel(lastCell)) {
                    codesByCell[cell] = (byte) (i + 1);
                }
            }
        }
        return codesByCell;
    }

    /** Fills {@code packedCodes} with the codes of the 64 cells from {@code firstOffset}, lowest byte first. */
    private static void packCodes(byte[] codesByCell, char[] cells, int firstOffset, long[] packedCodes) {
        for (int group = 0; group < Long.BYTES; group++) {
            long packed = 0;
            for (int i = 0; i < Long.BYTES; i++) {
                packed |= Byte.toUnsignedLong(codesByCell[cells[firstOffset + group * Long.BYTES + i]])
                        << (i * Byte.SIZE);
            }
            packedCodes[group] = packed;
        }
    }

    /** Returns the word whose bit i is bit {@code bit} of code i. */
    private static long gatherBits(long[] packedCodes, int bit) {
        long word = 0;
        for (int group = 0; group < Long.BYTES; group++) {
            // The product has the lowest bit of byte i at bit 56 + i.
            word |= ((((packedCodes[group] >>> bit) & LOWEST_BITS) * 0x0102040810204080L) >>> 56)
                    << (group * Byte.SIZE);
        }
        return word;
    }
}
