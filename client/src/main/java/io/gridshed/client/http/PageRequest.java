package io.gridshed.client.http;

import io.gridshed.files.format.Checks;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects one {@link Page}.
 *
 * @param cursor the previous page's {@code next_cursor}, or null for the first page
 */
public record PageRequest(@Nullable String cursor, int limit) {
    public static final int DEFAULT_LIMIT = 100;
    public static final int MAX_LIMIT = 1000;

    /**
     * Reads this page of a log whose records are numbered from 1 to {@code lastSequence} without gaps. The cursor is the
     * sequence of the last record that was read.
     *
     * @param listRecords returns, oldest first, up to a given number of the records that follow a given sequence
     */
    public <T> Page<T> readLog(
            long lastSequence, boolean isNewestFirst, BiFunction<Long, Integer, List<T>> listRecords) {
        if (isNewestFirst) {
            long endSequence = Math.clamp(getNumericCursor(Long.MAX_VALUE) - 1, 0, lastSequence);
            long afterSequence = Math.max(0, endSequence - limit);
            return new Page<>(
                    listRecords
                            .apply(afterSequence, (int) (endSequence - afterSequence))
                            .reversed(),
                    afterSequence > 0 ? Long.toString(afterSequence + 1) : null);
        }
        long afterSequence = Math.min(getNumericCursor(0), lastSequence);
        return new Page<>(
                listRecords.apply(afterSequence, limit),
                afterSequence + limit < lastSequence ? Long.toString(afterSequence + limit) : null);
    }

    /** Reads this page of a short list. The cursor is the number of elements that were read. */
    public <E, T> Page<T> readList(List<E> elements, Function<E, T> toItem) {
        return readLog(
                elements.size(),
                /* isNewestFirst= */ false,
                (offset, count) ->
                        elements.stream().skip(offset).limit(count).map(toItem).toList());
    }

    /** Returns the cursor of a list that is ordered by number, or {@code firstPageValue} if there is no cursor. */
    public long getNumericCursor(long firstPageValue) {
        return cursor == null ? firstPageValue : Checks.parseInteger("cursor", cursor, 0, Long.MAX_VALUE);
    }
}
