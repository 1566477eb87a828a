package io.gridshed.client.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PageRequestTest {
    @Property(seed = "1")
    void readsEveryRecordOfALogOnceInEitherOrder(
            @ForAll @IntRange(max = 12) int recordCount,
            @ForAll @IntRange(min = 1, max = 5) int limit,
            @ForAll boolean isNewestFirst) {
        List<Long> records = LongStream.rangeClosed(1, recordCount).boxed().toList();
        List<Long> actual = new ArrayList<>();
        String cursor = null;
        do {
            Page<Long> page = new PageRequest(cursor, limit)
                    .readLog(
                            recordCount,
                            isNewestFirst,
                            (afterSequence, maxCount) -> records.stream()
                                    .skip(afterSequence)
                                    .limit(maxCount)
                                    .toList());
            assertThat(page.items()).hasSize(Math.min(limit, recordCount - actual.size()));
            actual.addAll(page.items());
            cursor = page.nextCursor();
            assertThat(cursor == null).isEqualTo(actual.size() == recordCount);
        } while (cursor != null);

        assertThat(actual).isEqualTo(isNewestFirst ? records.reversed() : records);
    }
}
