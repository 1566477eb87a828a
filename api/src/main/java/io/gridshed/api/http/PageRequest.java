package io.gridshed.api.http;

import org.jspecify.annotations.Nullable;

/**
 * Selects one {@link Page}.
 *
 * @param cursor the previous page's {@code next_cursor}, or null for the first page
 */
public record PageRequest(@Nullable String cursor, int limit) {
    public static final int DEFAULT_LIMIT = 100;
    public static final int MAX_LIMIT = 1000;

    /** Returns the cursor of a list that is ordered by number, or {@code firstPageValue} if there is no cursor. */
    public long getNumericCursor(long firstPageValue) {
        return cursor == null ? firstPageValue : Request.parseInteger("cursor", cursor, 0, Long.MAX_VALUE);
    }
}
