package io.gridshed.client.http;

import com.fasterxml.jackson.databind.JavaType;
import io.gridshed.files.format.Mappers;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Part of a list.
 *
 * @param nextCursor the {@code cursor} of the next page, or null on the last page
 */
public record Page<T>(List<T> items, @Nullable String nextCursor) {
    public static JavaType getType(Class<?> itemType) {
        return Mappers.JSON.getTypeFactory().constructParametricType(Page.class, itemType);
    }

    /** Returns the first {@code limit} of {@code elements}. The cursor of the next page is that of the last item. */
    public static <E, T> Page<T> collectPage(
            Stream<E> elements, int limit, Function<E, String> getCursor, Function<E, T> toItem) {
        List<E> head = elements.limit(limit + 1L).toList();
        return new Page<>(
                head.stream().limit(limit).map(toItem).toList(),
                head.size() > limit ? getCursor.apply(head.get(limit - 1)) : null);
    }
}
