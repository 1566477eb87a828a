package io.gridshed.dispatch.observation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DenseSlotsTest {
    private static final int KEY_COUNT = 1 << 17;

    private final DenseSlots slots = new DenseSlots(key -> key % 10 == 3);

    @Test
    void assignsSlotsToExpectedKeysInKeyOrder() {
        assertThat(slots.findSlot(3)).isEqualTo(DenseSlots.NOT_FOUND);

        assertThat(IntStream.of(1013, 3, 513).map(slots::getSlot)).containsExactly(101, 0, 51);
        assertThat(slots.findSlot(4)).isEqualTo(DenseSlots.NOT_FOUND);
        assertThat(slots.getSlotCount()).isEqualTo(103);
    }

    @Test
    void givesEachKeyOneSlotWhenThreadsAssignConcurrently() {
        int[] keys = IntStream.range(0, KEY_COUNT)
                .filter(key -> key % 10 == 3 || key % 7 == 0)
                .toArray();

        List<int[]> slotsByThread = IntStream.range(0, 4)
                .parallel()
                .mapToObj(_ -> IntStream.of(keys).map(slots::getSlot).toArray())
                .toList();

        assertThat(slots.getSlotCount()).isEqualTo(keys.length);
        for (int[] assigned : slotsByThread) {
            assertThat(IntStream.of(assigned).map(slots::getKey).toArray()).isEqualTo(keys);
            assertThat(assigned)
                    .isEqualTo(IntStream.of(keys).map(slots::findSlot).toArray());
        }
    }
}
