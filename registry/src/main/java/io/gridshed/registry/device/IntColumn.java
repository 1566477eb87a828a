package io.gridshed.registry.device;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.gridshed.registry.format.Bitmaps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A growable {@code int} array in which every element is 0 until it is set.
 *
 * <p>One thread writes; any thread reads without locks. Pages are copied on write, so {@link #createSnapshot} costs one
 * reference per page. A page is a {@code byte[]}, {@code char[]} or {@code int[]}: the narrowest that has held all its
 * values, since most columns are flags or small indexes.
 */
public final class IntColumn {
    private static final int PAGE_SHIFT = 14;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final int MIN_INDEXES_PER_COMPARED_PAGE = 256;
    private static final byte[] ZERO_PAGE = new byte[PAGE_SIZE];
    private static final VarHandle BYTE_ELEMENT = MethodHandles.arrayElementVarHandle(byte[].class);
    private static final VarHandle CHAR_ELEMENT = MethodHandles.arrayElementVarHandle(char[].class);
    private static final VarHandle INT_ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);

    /** Replaced whole whenever a page is added or copied. */
    private volatile Object[] pages;

    /** The pages that no snapshot shares. */
    private final BitSet writablePages = new BitSet();

    public IntColumn() {
        this(new Object[0]);
    }

    private IntColumn(Object[] pages) {
        this.pages = pages;
    }

    public int getValue(int index) {
        Object[] currentPages = pages;
        int pageIndex = index >>> PAGE_SHIFT;
        return pageIndex < currentPages.length ? readElement(currentPages[pageIndex], index & (PAGE_SIZE - 1)) : 0;
    }

    /** A reader that observes {@code value} also observes all earlier writes of this thread. */
    public void setValue(int index, int value) {
        if (getValue(index) == value) {
            return;
        }
        int pageIndex = index >>> PAGE_SHIFT;
        int valueBytes = getValueBytes(value);
        if (!writablePages.get(pageIndex) || valueBytes > getElementBytes(pages[pageIndex])) {
            copyPage(pageIndex, valueBytes);
        }
        writeElement(pages[pageIndex], index & (PAGE_SIZE - 1), value);
        if ((index & (PAGE_SIZE - 1)) == PAGE_SIZE - 1) {
            shareEqualPage(pageIndex);
        }
    }

    /** Sets {@code count} elements from {@code firstIndex} on. Other threads may use them only after a later volatile write. */
    public void setValues(int firstIndex, int[] values, int count) {
        for (int start = 0; start < count; ) {
            int end = Math.min(count, start + PAGE_SIZE - ((firstIndex + start) & (PAGE_SIZE - 1)));
            setPageValues(firstIndex + start, values, start, end);
            start = end;
        }
    }

    private void setPageValues(int firstIndex, int[] values, int start, int end) {
        int bits = 0;
        for (int position = start; position < end; position++) {
            bits |= values[position];
        }
        int pageIndex = firstIndex >>> PAGE_SHIFT;
        if (bits == 0 && (pageIndex >= pages.length || pages[pageIndex].equals(ZERO_PAGE))) {
            return;
        }
        if (!writablePages.get(pageIndex) || getValueBytes(bits) > getElementBytes(pages[pageIndex])) {
            copyPage(pageIndex, getValueBytes(bits));
        }
        int shift = (firstIndex & (PAGE_SIZE - 1)) - start;
        Object page = pages[pageIndex];
        if (page instanceof byte[] bytes) {
            for (int position = start; position < end; position++) {
                bytes[position + shift] = (byte) values[position];
            }
        } else if (page instanceof char[] chars) {
            for (int position = start; position < end; position++) {
                chars[position + shift] = (char) values[position];
            }
        } else {
            System.arraycopy(values, start, page, start + shift, end - start);
        }
        if (end + shift == PAGE_SIZE) {
            shareEqualPage(pageIndex);
        }
    }

    /** Returns the value at each of {@code indexes}. It is fastest if neighbors are in one page. */
    public int[] getValues(int[] indexes) {
        Object[] currentPages = pages;
        var values = new int[indexes.length];
        for (int position = 0; position < indexes.length; ) {
            int pageIndex = indexes[position] >>> PAGE_SHIFT;
            position = readElements(
                    pageIndex < currentPages.length ? currentPages[pageIndex] : ZERO_PAGE, indexes, position, values);
        }
        VarHandle.acquireFence();
        return values;
    }

    /** Reads from {@code start} on, and returns the position of the first index in another page. */
    private static int readElements(Object page, int[] indexes, int start, int[] values) {
        int firstIndex = indexes[start] & -PAGE_SIZE;
        int position = start;
        if (page instanceof byte[] bytes) {
            for (; position < indexes.length && (indexes[position] ^ firstIndex) >>> PAGE_SHIFT == 0; position++) {
                values[position] = Byte.toUnsignedInt(bytes[indexes[position] - firstIndex]);
            }
        } else if (page instanceof char[] chars) {
            for (; position < indexes.length && (indexes[position] ^ firstIndex) >>> PAGE_SHIFT == 0; position++) {
                values[position] = chars[indexes[position] - firstIndex];
            }
        } else {
            var ints = (int[]) page;
            for (; position < indexes.length && (indexes[position] ^ firstIndex) >>> PAGE_SHIFT == 0; position++) {
                values[position] = ints[indexes[position] - firstIndex];
            }
        }
        return position;
    }

    /** Returns a new bitmap of the {@code indexes} whose value is 0, or of the others. */
    public RoaringBitmap filterIndexes(RoaringBitmap indexes, boolean isZero) {
        return isZero ? filterByRange(indexes, 0, 0) : filterByRange(indexes, 1, Long.MAX_VALUE);
    }

    /** Returns a new bitmap of the {@code indexes} whose unsigned value is in a closed range. */
    public RoaringBitmap filterByRange(RoaringBitmap indexes, long minValue, long maxValue) {
        return Bitmaps.filterBatches(omitUniformPages(indexes, minValue, maxValue), batch -> {
            int[] values = getValues(batch);
            int passedCount = 0;
            for (int i = 0; i < batch.length; i++) {
                long value = Integer.toUnsignedLong(values[i]);
                batch[passedCount] = batch[i];
                passedCount += value >= minValue && value <= maxValue ? 1 : 0;
            }
            return passedCount;
        });
    }

    /** Leaves out the pages that have one value, outside the range. Most pages of a flag are such, and comparing one is vectorized. */
    private RoaringBitmap omitUniformPages(RoaringBitmap indexes, long minValue, long maxValue) {
        Object[] currentPages = pages;
        if (!indexes.cardinalityExceeds(MIN_INDEXES_PER_COMPARED_PAGE * (long) currentPages.length)) {
            return indexes;
        }
        var scanned = new RoaringBitmap();
        for (int pageIndex = 0; pageIndex < currentPages.length; pageIndex++) {
            if (!(currentPages[pageIndex] instanceof byte[] bytes
                    && (Byte.toUnsignedInt(bytes[0]) < minValue || Byte.toUnsignedInt(bytes[0]) > maxValue)
                    && Arrays.equals(bytes, 0, PAGE_SIZE - 1, bytes, 1, PAGE_SIZE))) {
                scanned.add((long) pageIndex << PAGE_SHIFT, (pageIndex + 1L) << PAGE_SHIFT);
            }
        }
        VarHandle.acquireFence();
        if (minValue <= 0) {
            long endIndex = (long) currentPages.length << PAGE_SHIFT;
            scanned.add(endIndex, Math.max(endIndex, Integer.toUnsignedLong(indexes.last()) + 1));
        }
        return RoaringBitmap.and(indexes, scanned);
    }

    /** Adds {@code difference} to the value at each of {@code indexes}, with a floor of 0. */
    public void addToValues(RoaringBitmap indexes, int difference) {
        Bitmaps.forEachBatch(indexes, batch -> {
            int[] values = getValues(batch);
            for (int position = 0; position < batch.length; ) {
                setValue(batch[position], Math.max(0, values[position] + difference));
                position = addToBytes(batch, values, position + 1, difference);
            }
        });
        VarHandle.releaseFence();
    }

    /** Continues in the previous position's page while {@link #setValue} would only store a byte, and returns the next position. */
    private int addToBytes(int[] indexes, int[] values, int start, int difference) {
        int pageIndex = indexes[start - 1] >>> PAGE_SHIFT;
        int position = start;
        if (writablePages.get(pageIndex) && pages[pageIndex] instanceof byte[] bytes) {
            int firstIndex = pageIndex << PAGE_SHIFT;
            for (;
                    position < indexes.length
                            && indexes[position] - firstIndex < PAGE_SIZE - 1
                            && (values[position] + difference) >>> Byte.SIZE == 0;
                    position++) {
                bytes[indexes[position] - firstIndex] = (byte) (values[position] + difference);
            }
        }
        return position;
    }

    /** A column in which all devices have one value thus takes one page, which stays in the processor's cache. */
    private void shareEqualPage(int pageIndex) {
        if (pageIndex > 0 && Objects.deepEquals(pages[pageIndex - 1], pages[pageIndex])) {
            replacePage(pageIndex, pages[pageIndex - 1]);
            writablePages.clear(pageIndex - 1, pageIndex + 1);
        }
    }

    /** Returns an independent copy. Only the writing thread may call this. */
    public IntColumn createSnapshot() {
        writablePages.clear();
        return new IntColumn(pages);
    }

    /** Returns the index of the first element of each page that has been written. */
    IntStream streamPageStarts() {
        Object[] currentPages = pages;
        return IntStream.range(0, currentPages.length)
                .filter(pageIndex -> !currentPages[pageIndex].equals(ZERO_PAGE))
                .map(pageIndex -> pageIndex << PAGE_SHIFT);
    }

    /** Returns the page that starts at {@code firstIndex}, with 1, 2 or 4 little-endian bytes per element. */
    ByteString encodePage(int firstIndex) {
        Object page = pages[firstIndex >>> PAGE_SHIFT];
        ByteBuffer image =
                ByteBuffer.allocate(PAGE_SIZE * getElementBytes(page)).order(ByteOrder.LITTLE_ENDIAN);
        switch (page) {
            case byte[] bytes -> image.put(0, bytes);
            case char[] chars -> image.asCharBuffer().put(chars);
            default -> image.asIntBuffer().put((int[]) page);
        }
        return ByteString.copyFrom(image);
    }

    /** Replaces a page with the result of {@link #encodePage}. */
    void restorePage(int firstIndex, ByteString image) {
        Object page = allocatePage(image.size() / PAGE_SIZE);
        checkArgument(
                firstIndex % PAGE_SIZE == 0 && image.size() == PAGE_SIZE * getElementBytes(page),
                "No column page has firstIndex=%s and sizeBytes=%s",
                firstIndex,
                image.size());
        ByteBuffer source = image.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        switch (page) {
            case byte[] bytes -> source.get(bytes);
            case char[] chars -> source.asCharBuffer().get(chars);
            default -> source.asIntBuffer().get((int[]) page);
        }
        replacePage(firstIndex >>> PAGE_SHIFT, page);
        shareEqualPage(firstIndex >>> PAGE_SHIFT);
    }

    private void copyPage(int pageIndex, int minElementBytes) {
        Object source = pageIndex < pages.length ? pages[pageIndex] : ZERO_PAGE;
        int elementBytes = Math.max(minElementBytes, getElementBytes(source));
        Object copy = allocatePage(elementBytes);
        if (elementBytes == getElementBytes(source)) {
            System.arraycopy(source, 0, copy, 0, PAGE_SIZE);
        } else {
            for (int offset = 0; offset < PAGE_SIZE; offset++) {
                writeElement(copy, offset, readElement(source, offset));
            }
        }
        replacePage(pageIndex, copy);
    }

    private void replacePage(int pageIndex, Object page) {
        Object[] newPages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
        Arrays.fill(newPages, pages.length, newPages.length, ZERO_PAGE);
        newPages[pageIndex] = page;
        pages = newPages;
        writablePages.set(pageIndex);
    }

    private static Object allocatePage(int elementBytes) {
        return switch (elementBytes) {
            case Byte.BYTES -> new byte[PAGE_SIZE];
            case Character.BYTES -> new char[PAGE_SIZE];
            default -> new int[PAGE_SIZE];
        };
    }

    private static int getValueBytes(int value) {
        if (value >>> Byte.SIZE == 0) {
            return Byte.BYTES;
        }
        return value >>> Character.SIZE == 0 ? Character.BYTES : Integer.BYTES;
    }

    private static int getElementBytes(Object page) {
        if (page instanceof byte[]) {
            return Byte.BYTES;
        }
        return page instanceof char[] ? Character.BYTES : Integer.BYTES;
    }

    private static int readElement(Object page, int offset) {
        if (page instanceof byte[] bytes) {
            return Byte.toUnsignedInt((byte) BYTE_ELEMENT.getAcquire(bytes, offset));
        }
        return page instanceof char[] chars
                ? (char) CHAR_ELEMENT.getAcquire(chars, offset)
                : (int) INT_ELEMENT.getAcquire((int[]) page, offset);
    }

    private static void writeElement(Object page, int offset, int value) {
        if (page instanceof byte[] bytes) {
            BYTE_ELEMENT.setRelease(bytes, offset, (byte) value);
        } else if (page instanceof char[] chars) {
            CHAR_ELEMENT.setRelease(chars, offset, (char) value);
        } else {
            INT_ELEMENT.setRelease((int[]) page, offset, value);
        }
    }
}
