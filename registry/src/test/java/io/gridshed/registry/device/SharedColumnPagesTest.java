package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class SharedColumnPagesTest {
    private static final int VALUE_COUNT = 50_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 16_383, 16_384, 49_151, 49_999})
    void changesOneElementOfEqualPages(int changedIndex) {
        var column = new IntColumn();
        IntStream.range(0, VALUE_COUNT).forEach(index -> column.setValue(index, 1));

        column.setValue(changedIndex, 0);

        assertThat(column.filterIndexes(RoaringBitmap.bitmapOfRange(0, VALUE_COUNT), /* isZero= */ true)
                        .toArray())
                .containsExactly(changedIndex);
    }
}
