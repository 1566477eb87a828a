package io.gridshed.core.device;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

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
    }

    /** Returns an independent copy. Only the writing thread may call this. */
    public IntColumn createSnapshot() {
        writablePages.clear();
        return new IntColumn(pages);
    }

    private void copyPage(int pageIndex, int minElementBytes) {
        Object[] newPages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
        Arrays.fill(newPages, pages.length, newPages.length, ZERO_PAGE);
        Object source = newPages[pageIndex];
        int elementBytes = Math.max(minElementBytes, getElementBytes(source));
        Object copy = switch (elementBytes) {
            case Byte.BYTES -> new byte[PAGE_SIZE];
            case Character.BYTES -> new char[PAGE_SIZE];
            default -> new int[PAGE_SIZE];
        };
        if (elementBytes == getElementBytes(source)) {
            System.arraycopy(source, 0, copy, 0, PAGE_SIZE);
        } else {
            for (int offset = 0; offset < PAGE_SIZE; offset++) {
                writeElement(copy, offset, readElement(source, offset));
            }
        }
        newPages[pageIndex] = copy;
        pages = newPages;
        writablePages.set(pageIndex);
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
