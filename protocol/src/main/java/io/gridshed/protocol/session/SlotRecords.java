package io.gridshed.protocol.session;

import java.util.Arrays;

/**
 * One record of fixed length for each slot, in pages that are allocated at their first write. Every bit is 0 until it is set,
 * also for a negative slot. Not thread-safe.
 */
public final class SlotRecords {
    private static final int PAGE_SHIFT = 11;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
    private static final long[] MISSING_PAGE = new long[0];

    /** {@code bitCount} bits of a record's word at {@code wordIndex}, from bit {@code shift} upward. */
    public record Field(int wordIndex, int shift, int bitCount) {
        long getMask() {
            return -1L >>> (Long.SIZE - bitCount);
        }
    }

    private final int wordCount;
    private long[][] pages = new long[0][];

    /** @param wordCount the length of a record, in words of 8 bytes */
    public SlotRecords(int wordCount) {
        this.wordCount = wordCount;
    }

    public long getLong(int slot, Field field) {
        return getWord(slot, field.wordIndex()) >>> field.shift() & field.getMask();
    }

    public int getInt(int slot, Field field) {
        return (int) getLong(slot, field);
    }

    public boolean isSet(int slot, Field field) {
        return getLong(slot, field) != 0;
    }

    /** Stores the low {@link Field#bitCount} bits of {@code value}. */
    public void setField(int slot, Field field, long value) {
        long[] page = getWritablePage(slot);
        int offset = getOffset(slot) + field.wordIndex();
        page[offset] =
                (page[offset] & ~(field.getMask() << field.shift())) | (value & field.getMask()) << field.shift();
    }

    public void setFlag(int slot, Field field, boolean isSet) {
        setField(slot, field, isSet ? 1 : 0);
    }

    /** Loads each cache line of a record of up to 128 bytes. The caller must use the result, or the compiler removes the loads. */
    public long prefetchRecord(int slot) {
        long[] page = findPage(slot);
        int offset = getOffset(slot);
        return page.length == 0 ? 0 : page[offset] + page[offset + wordCount / 2] + page[offset + wordCount - 1];
    }

    long getWord(int slot, int wordIndex) {
        long[] page = findPage(slot);
        return page.length == 0 ? 0 : page[getOffset(slot) + wordIndex];
    }

    void setWord(int slot, int wordIndex, long value) {
        getWritablePage(slot)[getOffset(slot) + wordIndex] = value;
    }

    /** Fills {@code target} with the first words of a record that has been written. */
    void copyWords(int slot, long[] target) {
        System.arraycopy(findPage(slot), getOffset(slot), target, 0, target.length);
    }

    private long[] findPage(int slot) {
        int pageIndex = slot >>> PAGE_SHIFT;
        return pageIndex < pages.length ? pages[pageIndex] : MISSING_PAGE;
    }

    private long[] getWritablePage(int slot) {
        long[] page = findPage(slot);
        return page.length == 0 ? addPage(slot >> PAGE_SHIFT) : page;
    }

    private long[] addPage(int pageIndex) {
        int pageCount = pages.length;
        if (pageIndex >= pageCount) {
            pages = Arrays.copyOf(pages, pageIndex + 1);
            Arrays.fill(pages, pageCount, pageIndex, MISSING_PAGE);
        }
        pages[pageIndex] = new long[wordCount << PAGE_SHIFT];
        return pages[pageIndex];
    }

    private int getOffset(int slot) {
        return (slot & PAGE_MASK) * wordCount;
    }
}
