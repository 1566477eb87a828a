package io.gridshed.settlement.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IntervalRangeTest {
    @Test
    void mergesRangesAsARangeSetDoes() {
        var random = new SplittableRandom(1);
        for (int run = 0; run < 5000; run++) {
            List<IntervalRange> ranges = random.ints(random.nextInt(8), -10, 20)
                    .mapToObj(start -> new IntervalRange(start, start + random.nextInt(6)))
                    .toList();
            int split = random.nextInt(ranges.size() + 1);

            assertThat(IntervalRange.mergeRanges(ranges.subList(0, split), ranges.subList(split, ranges.size())))
                    .isEqualTo(IntervalRange.fromRangeSet(IntervalRange.toRangeSet(ranges)));
        }
    }
}
