package io.gridshed.core.device;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A growable {@code int} array in which every element is 0 until it is set.
 *
 * <p>One thread writes; any thread reads without locks. Pages are copied on write, so {@link #createSnapshot} costs one
 * reference per page.
 */
public final class IntColumn {
    private static final int PAGE_SHIFT = 14;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final int[] ZERO_PAGE = new int[PAGE_SIZE];
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);

    /** Replaced whole whenever a page is added or copied. */
    private volatile int[][] pages;

    /** The pages that no snapshot shares. */
    private final BitSet writablePages = new BitSet();

    public IntColumn() {
        this(new int[0][]);
    }

    private IntColumn(int[][] pages) {
        this.pages = pages;
    }

    public int getValue(int index) {
        int[][] currentPages = pages;
        int pageIndex = index >>> PAGE_SHIFT;
        return pageIndex < currentPages.length
                ? (int) ELEMENT.getAcquire(currentPages[pageIndex], index & (PAGE_SIZE - 1))
                : 0;
    }

    /** A reader that observes {@code value} also observes all earlier writes of this thread. */
    public void setValue(int index, int value) {
        if (getValue(index) == value) {
            return;
        }
        int pageIndex = index >>> PAGE_SHIFT;
        if (!writablePages.get(pageIndex)) {
            copyPage(pageIndex);
        }
        ELEMENT.setRelease(pages[pageIndex], index & (PAGE_SIZE - 1), value);
    }

    /** Returns an independent copy. Only the writing thread may call this. */
    public IntColumn createSnapshot() {
        writablePages.clear();
        return new IntColumn(pages);
    }

    private void copyPage(int pageIndex) {
        int[][] newPages = Arrays.copyOf(pages, Math.max(pages.length, pageIndex + 1));
        Arrays.fill(newPages, pages.length, newPages.length, ZERO_PAGE);
        newPages[pageIndex] = newPages[pageIndex].clone();
        pages = newPages;
        writablePages.set(pageIndex);
    }
}
