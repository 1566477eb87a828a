package io.gridshed.dispatch.observation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * A record of {@code long} fields for each dense slot, all initially 0. Thread-safe; reads acquire and writes release.
 *
 * <p>It has no {@code AtomicReferenceArray}, whose cast is no intrinsic with {@code PerMethodTrapLimit=0}.
 */
final class AtomicRecords {
    private static final int PAGE_SHIFT = 14;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
    private static final long[] MISSING_PAGE = new long[0];
    private static final VarHandle FIELD = MethodHandles.arrayElementVarHandle(long[].class);

    private final int fieldCount;

    /** Replaced whole whenever a page is added. */
    private volatile long[][] pages = new long[0][];

    AtomicRecords(int fieldCount) {
        this.fieldCount = fieldCount;
    }

    /** Returns 0 for a negative {@code slot}. */
    long getField(int slot, int field) {
        long[] page = findPage(slot);
        return page.length == 0 ? 0 : (long) FIELD.getAcquire(page, getOffset(slot, field));
    }

    void setField(int slot, int field, long value) {
        FIELD.setRelease(getPage(slot), getOffset(slot, field), value);
    }

    boolean compareAndSetField(int slot, int field, long expected, long value) {
        return FIELD.compareAndSet(getPage(slot), getOffset(slot, field), expected, value);
    }

    private long[] findPage(int slot) {
        long[][] currentPages = pages;
        return slot >>> PAGE_SHIFT < currentPages.length ? currentPages[slot >>> PAGE_SHIFT] : MISSING_PAGE;
    }

    private long[] getPage(int slot) {
        long[] page = findPage(slot);
        return page.length == 0 ? addPage(slot) : page;
    }

    private synchronized long[] addPage(int slot) {
        if (findPage(slot).length == 0) {
            long[][] newPages = Arrays.copyOf(pages, Math.max(pages.length, (slot >>> PAGE_SHIFT) + 1));
            Arrays.fill(newPages, pages.length, newPages.length, MISSING_PAGE);
            newPages[slot >>> PAGE_SHIFT] = new long[fieldCount << PAGE_SHIFT];
            pages = newPages;
        }
        return findPage(slot);
    }

    private int getOffset(int slot, int field) {
        return (slot & PAGE_MASK) * fieldCount + field;
    }
}
