package io.gridshed.core.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class KeyedOrderTest {
    private static final RoaringBitmap MEMBERS = RoaringBitmap.bitmapOfRange(100, 120);

    @Test
    void isPermutationThatDoesNotDependOnReadOrder() {
        var readBackward = new KeyedOrder(MEMBERS, 7, 0);
        readBackward.getDeviceIndex(19);

        assertThat(readAll(readBackward))
                .containsExactly(readAll(new KeyedOrder(MEMBERS, 7, 0)))
                .containsExactlyInAnyOrder(MEMBERS.toArray());
    }

    @Test
    void selectsEveryMemberEquallyOftenOverKeys() {
        var selectionCounts = new int[20];
        for (int key = 0; key < 10_000; key++) {
            var order = new KeyedOrder(MEMBERS, key, 0);
            IntStream.range(0, 5).forEach(position -> selectionCounts[order.getDeviceIndex(position) - 100]++);
        }

        // The mean is 2,500 and the standard deviation 43.
        assertThat(IntStream.of(selectionCounts)).allMatch(count -> Math.abs(count - 2500) < 175);
    }

    private static int[] readAll(KeyedOrder order) {
        return IntStream.range(0, order.getDeviceCount())
                .map(order::getDeviceIndex)
                .toArray();
    }
}
