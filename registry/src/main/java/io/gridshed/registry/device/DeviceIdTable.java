package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkElementIndex;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps identifiers to dense indexes and back, in about 12 bytes per identifier plus its UTF-8 bytes.
 *
 * <p>Indexes are assigned from 0 in order of addition and are never reused, so the first {@code n} identifiers never
 * change: a snapshot needs only {@link #getCount}. One thread adds; any thread reads without locks.
 */
public final class DeviceIdTable {
    public static final int NOT_FOUND = -1;
    public static final int MAX_ID_BYTES = 64;

    /** The indexes of a smaller table are rebuilt in milliseconds. */
    public static final int MIN_PARALLEL_COUNT = 100_000;

    /** With many more, the first slots and their page translations are evicted before their use. */
    private static final int PREFETCH_COUNT = 64;

    public static final int MAX_COUNT = (1 << 27) - 1;

    private static final int INDEX_MASK = MAX_COUNT;

    /** The identifiers of one parallel task. No two tasks share a word of a bit set. */
    private static final int BLOCK_SIZE = 4 * Long.SIZE;

    private static final int MOVES_PER_ADDITION = 32;
    private static final int PAGE_SHIFT = 16;
    private static final int PAGE_BYTES = 1 << PAGE_SHIFT;

    /** Each identifier is a length byte and its bytes, within one page. */
    private volatile byte[][] pages = new byte[0][];

    /** The used bytes of the last page. */
    private int pageEndOffset = PAGE_BYTES;

    /** An identifier's page within its span, above its offset in that page. A span has as many pages as an address can name. */
    private final IntColumn addresses = new IntColumn();

    private final int pagesPerSpan;

    /** The index of the first identifier of each span but the first. */
    private volatile int[] spanStartIndexes = {};

    /**
     * Open addressing with linear probing. A slot is 0, or holds index + 1 under the top bits of the identifier's hash,
     * which save two cache misses on most collisions. Null from a restore until {@link #getSlots}.
     */
    private volatile @Nullable AtomicIntegerArray slots = new AtomicIntegerArray(16);

    private volatile int count;

    /** The larger table that {@link #growSlots} is filling, and how many identifiers it has. */
    private @Nullable AtomicIntegerArray nextSlots;

    private int movedCount;

    /** Keeps the compiler from removing the loads of {@link #loadSlots}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchedContents;

    public DeviceIdTable() {
        this(1 << (Integer.SIZE - PAGE_SHIFT));
    }

    @VisibleForTesting
    DeviceIdTable(int pagesPerSpan) {
        this.pagesPerSpan = pagesPerSpan;
    }

    /** Returns whether {@code id} has 1 to {@link #MAX_ID_BYTES} bytes in UTF-8. */
    public static boolean isValidId(String id) {
        return !id.isEmpty() && id.getBytes(UTF_8).length <= MAX_ID_BYTES;
    }

    public int getCount() {
        return count;
    }

    /** Returns the index of {@code id}, or {@link #NOT_FOUND}. */
    public int findIndex(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        return findIndex(bytes, 0, bytes.length);
    }

    /** Returns the index of the identifier with these UTF-8 bytes, or {@link #NOT_FOUND}. */
    public int findIndex(byte[] bytes, int offset, int length) {
        return findHashedIndex(bytes, offset, length, computeHash(bytes, offset, length));
    }

    /** Loads slots into the processor's cache. These misses overlap, unlike those of separate lookups. */
    private void loadSlots(AtomicIntegerArray target, int[] hashes) {
        int contents = 0;
        for (int hash : hashes) {
            contents |= target.getPlain(hash & (target.length() - 1));
        }
        prefetchedContents = contents;
    }

    private int findHashedIndex(byte[] bytes, int offset, int length, int hash) {
        AtomicIntegerArray currentSlots = getSlots();
        int mask = currentSlots.length() - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            int content = currentSlots.getAcquire(slot);
            int index = (content & INDEX_MASK) - 1;
            if (content == 0 || (((content ^ hash) & ~INDEX_MASK) == 0 && hasBytes(index, bytes, offset, length))) {
                return index;
            }
        }
    }

    /** Scans the table, on several threads if it is large. */
    BitSet findIndexes(Predicate<String> filter) {
        int idCount = count;
        var words = new long[Math.ceilDiv(idCount, Long.SIZE)];
        forEachBlock(idCount, (firstIndex, endIndex) -> {
            for (int index = firstIndex; index < endIndex; index++) {
                words[index / Long.SIZE] |= filter.test(getId(index)) ? 1L << (index % Long.SIZE) : 0;
            }
        });
        return BitSet.valueOf(words);
    }

    static void forEachBlock(int idCount, BiConsumer<Integer, Integer> action) {
        IntStream blocks = IntStream.range(0, Math.ceilDiv(idCount, BLOCK_SIZE));
        (idCount < MIN_PARALLEL_COUNT ? blocks : blocks.parallel())
                .forEach(block -> action.accept(block * BLOCK_SIZE, Math.min(idCount, (block + 1) * BLOCK_SIZE)));
    }

    public String getId(int index) {
        return new String(getIdBytes(index), UTF_8);
    }

    /** Returns a copy of the identifier's UTF-8 bytes. */
    public byte[] getIdBytes(int index) {
        int address = addresses.getValue(checkElementIndex(index, count));
        byte[] page = pages[getPageIndex(index, address)];
        int start = address & (PAGE_BYTES - 1);
        return Arrays.copyOfRange(page, start + 1, start + 1 + page[start]);
    }

    /** Returns the index of {@code id}, and adds it first if it is new. It must satisfy {@link #isValidId}. */
    public int addId(String id) {
        byte[] bytes = id.getBytes(UTF_8);
        checkArgument(
                bytes.length > 0 && bytes.length <= MAX_ID_BYTES, "id=%s must have 1 to %s bytes", id, MAX_ID_BYTES);
        return addHashedId(bytes, 0, bytes.length, computeHash(bytes, 0, bytes.length));
    }

    /** As {@link #addId}, for each of {@code ids}. An empty one gets {@link #NOT_FOUND}. */
    int[] addIds(IdBuffer ids) {
        byte[] bytes = ids.getBackingArray();
        var indexes = new int[ids.getCount()];
        var hashes = new int[Math.min(PREFETCH_COUNT, indexes.length)];
        for (int first = 0; first < indexes.length; first += PREFETCH_COUNT) {
            int end = Math.min(first + PREFETCH_COUNT, indexes.length);
            for (int position = first; position < end; position++) {
                hashes[position - first] = computeHash(bytes, ids.getOffset(position), ids.getByteCount(position));
            }
            loadSlots(getSlots(), hashes);
            for (int position = first; position < end; position++) {
                int length = ids.getByteCount(position);
                indexes[position] = length == 0
                        ? NOT_FOUND
                        : addHashedId(bytes, ids.getOffset(position), length, hashes[position - first]);
            }
        }
        return indexes;
    }

    private int addHashedId(byte[] bytes, int offset, int length, int hash) {
        int index = findHashedIndex(bytes, offset, length, hash);
        if (index != NOT_FOUND) {
            return index;
        }
        index = count;
        checkState(index < INDEX_MASK, "The table is full at count=%s", index);
        growSlots();
        addresses.setValue(index, storeBytes(bytes, offset, length));
        count = index + 1;
        insertIndex(getSlots(), index, hash);
        return index;
    }

    /** Returns the used part of each page, for the first {@code idCount} identifiers. The stream is lazy. */
    Stream<ByteString> encodePages(int idCount) {
        if (idCount == 0) {
            return Stream.empty();
        }
        int lastAddress = addresses.getValue(idCount - 1);
        int lastPageIndex = getPageIndex(idCount - 1, lastAddress);
        int endOffset = (lastAddress & (PAGE_BYTES - 1)) + 1 + getIdBytes(idCount - 1).length;
        return IntStream.rangeClosed(0, lastPageIndex)
                .mapToObj(pageIndex ->
                        ByteString.copyFrom(pages[pageIndex], 0, pageIndex == lastPageIndex ? endOffset : PAGE_BYTES));
    }

    /** Appends a page of {@link #encodePages}. No other thread may use the table yet. */
    void restorePage(ByteString image) {
        slots = null;
        checkArgument(image.size() <= PAGE_BYTES, "No page of identifiers has sizeBytes=%s", image.size());
        byte[] page = appendPage();
        image.copyTo(page, 0);
        var pageAddresses = new IntArrayList(image.size() / Long.BYTES);
        int start = 0;
        for (; start < image.size() && page[start] != 0; start += 1 + page[start]) {
            checkArgument(
                    page[start] > 0 && start + page[start] < image.size(),
                    "Invalid identifier at index=%s",
                    count + pageAddresses.size());
            pageAddresses.add(createAddress(start));
        }
        pageEndOffset = start;
        addresses.setValues(count, pageAddresses.elements(), pageAddresses.size());
        int newCount = count + pageAddresses.size();
        count = newCount;
    }

    private byte[] appendPage() {
        var page = new byte[PAGE_BYTES];
        if (pages.length > 0 && pages.length % pagesPerSpan == 0) {
            spanStartIndexes = Ints.concat(spanStartIndexes, new int[] {count});
        }
        pageEndOffset = 0;
        pages = ObjectArrays.concat(pages, page);
        return page;
    }

    private int storeBytes(byte[] bytes, int offset, int length) {
        byte[] page = PAGE_BYTES - pageEndOffset <= length ? appendPage() : pages[pages.length - 1];
        int start = pageEndOffset;
        page[start] = (byte) length;
        System.arraycopy(bytes, offset, page, start + 1, length);
        pageEndOffset += 1 + length;
        return createAddress(start);
    }

    private int createAddress(int offsetInLastPage) {
        return ((pages.length - 1) % pagesPerSpan) << PAGE_SHIFT | offsetInLastPage;
    }

    private int getPageIndex(int index, int address) {
        int pageIndex = address >>> PAGE_SHIFT;
        for (int spanStartIndex : spanStartIndexes) {
            pageIndex += index >= spanStartIndex ? pagesPerSpan : 0;
        }
        return pageIndex;
    }

    /** Returns the smallest table that is at most three quarters full with {@code idCount} and one more identifier. */
    static AtomicIntegerArray createSlots(int idCount) {
        return new AtomicIntegerArray(IntMath.ceilingPowerOfTwo(Math.max(16, idCount + idCount / 3 + 2)));
    }

    /** Returns the slots. The first call after a restore builds them, and any other waits for that. */
    AtomicIntegerArray getSlots() {
        AtomicIntegerArray present = slots;
        return present == null ? buildSlots() : present;
    }

    private synchronized AtomicIntegerArray buildSlots() {
        if (slots == null) {
            AtomicIntegerArray newSlots = createSlots(count);
            forEachBlock(count, (firstIndex, endIndex) -> insertConcurrently(newSlots, firstIndex, endIndex));
            // While it joins its tasks, a pool's thread can run another that builds and publishes the slots first.
            slots = requireNonNullElse(slots, newSlots);
        }
        return requireNonNull(slots);
    }

    /** Doubles the table when it is three quarters full. The last additions before that share the work, so that no entry stalls its log. */
    private void growSlots() {
        int slotCount = getSlots().length();
        int freeCount = slotCount / 4 * 3 - count;
        if (freeCount > count / MOVES_PER_ADDITION) {
            return;
        }
        AtomicIntegerArray larger = nextSlots == null ? new AtomicIntegerArray(2 * slotCount) : nextSlots;
        int endIndex = movedCount + (count - movedCount) / (freeCount + 1);
        insertRange(larger, movedCount, endIndex);
        nextSlots = freeCount == 0 ? null : larger;
        movedCount = freeCount == 0 ? 0 : endIndex;
        if (freeCount == 0) {
            slots = larger;
        }
    }

    private void insertRange(AtomicIntegerArray target, int firstIndex, int endIndex) {
        int[] hashes = computeHashes(firstIndex, endIndex);
        loadSlots(target, hashes);
        for (int offset = 0; offset < hashes.length; offset++) {
            insertIndex(target, firstIndex + offset, hashes[offset]);
        }
    }

    /** The order of the insertions decides only which slot an identifier gets, and no result depends on that. */
    private void insertConcurrently(AtomicIntegerArray target, int firstIndex, int endIndex) {
        int[] hashes = computeHashes(firstIndex, endIndex);
        loadSlots(target, hashes);
        int mask = target.length() - 1;
        for (int offset = 0; offset < hashes.length; offset++) {
            int slot = hashes[offset] & mask;
            while (target.getPlain(slot) != 0
                    || !target.compareAndSet(slot, 0, encodeSlot(firstIndex + offset, hashes[offset]))) {
                slot = (slot + 1) & mask;
            }
        }
    }

    private int[] computeHashes(int firstIndex, int endIndex) {
        int[] hashes = new int[endIndex - firstIndex];
        for (int offset = 0; offset < hashes.length; offset++) {
            int address = addresses.getValue(firstIndex + offset);
            byte[] page = pages[getPageIndex(firstIndex + offset, address)];
            int start = address & (PAGE_BYTES - 1);
            hashes[offset] = computeHash(page, start + 1, page[start]);
        }
        return hashes;
    }

    private static int encodeSlot(int index, int hash) {
        return (hash & ~INDEX_MASK) | (index + 1);
    }

    private boolean hasBytes(int index, byte[] bytes, int offset, int length) {
        int address = addresses.getValue(index);
        byte[] page = pages[getPageIndex(index, address)];
        int start = address & (PAGE_BYTES - 1);
        return Arrays.equals(page, start + 1, start + 1 + page[start], bytes, offset, offset + length);
    }

    private static void insertIndex(AtomicIntegerArray slots, int index, int hash) {
        int mask = slots.length() - 1;
        int slot = hash & mask;
        while (slots.getPlain(slot) != 0) {
            slot = (slot + 1) & mask;
        }
        slots.setRelease(slot, encodeSlot(index, hash));
    }

    private static int computeHash(byte[] bytes, int offset, int length) {
        return Hashing.murmur3_32_fixed().hashBytes(bytes, offset, length).asInt();
    }
}
