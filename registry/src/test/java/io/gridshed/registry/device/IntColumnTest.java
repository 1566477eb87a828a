package io.gridshed.registry.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntColumnTest {
    private final IntColumn column = new IntColumn();

    @Test
    void returnsZeroForUnsetElements() {
        column.setValue(100_000, 7);
        column.setValue(3, 8);

        assertThat(column.getValue(100_000)).isEqualTo(7);
        assertThat(column.getValue(3 + (1 << 14))).isZero();
        assertThat(column.getValue(5_000_000)).isZero();
        assertThat(column.getValue(-1)).isZero();
    }

    @Test
    void keepsAllValuesWhileAPageWidens() {
        int[] values = {255, 256, 65_535, 65_536, -1, 1};

        for (int index = 0; index < values.length; index++) {
            column.setValue(index, values[index]);

            assertThat(IntStream.rangeClosed(0, index).map(column::getValue).toArray())
                    .isEqualTo(Arrays.copyOf(values, index + 1));
        }
    }

    @Test
    void isolatesSnapshotFromLaterWrites() {
        column.setValue(5, 1);
        IntColumn snapshot = column.createSnapshot();

        column.setValue(5, 2);
        snapshot.setValue(6, 3);

        assertThat(snapshot.getValue(5)).isEqualTo(1);
        assertThat(column.getValue(5)).isEqualTo(2);
        assertThat(column.getValue(6)).isZero();
    }
}
