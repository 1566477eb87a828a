package io.gridshed.cellstate.selection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class KeyedOrderTest {
    private static final RoaringBitmap MEMBERS = RoaringBitmap.bitmapOfRange(100, 120);

    @Test
    void takesExactlyAPrefixOfTheSortedOrder() {
        KeyedOrder order = KeyedOrder.fromOrderKey(7, IntUnaryOperator.identity());
        RoaringBitmap devices = RoaringBitmap.bitmapOfRange(60_000, 80_000);
        List<Integer> sorted = devices.stream()
                .boxed()
                .sorted(Comparator.comparingLong(order::getRank))
                .toList();

        for (int count : List.of(0, 1, 50, 7_000, 19_999, 20_000, 20_001)) {
            assertThat(order.takeFirst(devices, count).toArray())
                    .isEqualTo(sorted.stream()
                            .limit(count)
                            .mapToInt(Integer::intValue)
                            .sorted()
                            .toArray());
        }
    }

    @Test
    void findsTheFirstDeviceEvenIfItsRankIsFarFromTheExpectedOne() {
        // For about one key in 1,250, no rank of the 20 lies in the range that is sorted first.
        for (int key = 0; key < 20_000; key++) {
            KeyedOrder order = KeyedOrder.fromOrderKey(key, IntUnaryOperator.identity());
            assertThat(order.takeFirst(MEMBERS, 1).toArray()).isEqualTo(new int[] {
                MEMBERS.stream()
                        .boxed()
                        .min(Comparator.comparingLong(order::getRank))
                        .orElseThrow()
            });
        }
    }

    @Test
    void selectsEveryMemberEquallyOftenOverKeys() {
        var selectionCounts = new int[20];
        for (int key = 0; key < 10_000; key++) {
            KeyedOrder.fromOrderKey(key, IntUnaryOperator.identity())
                    .takeFirst(MEMBERS, 5)
                    .forEach((int deviceIndex) -> selectionCounts[deviceIndex - 100]++);
        }

        // The mean is 2,500 and the standard deviation 43.
        assertThat(IntStream.of(selectionCounts)).allMatch(count -> Math.abs(count - 2500) < 175);
    }

    @Test
    void selectsNeighborsIndependently() {
        RoaringBitmap selected = KeyedOrder.fromOrderKey(1, IntUnaryOperator.identity())
                .takeFirst(RoaringBitmap.bitmapOfRange(0, 400_000), 100_000);

        // Devices of one home or feeder have related indexes. The mean is 25,000 and the standard deviation 119.
        for (int distance : List.of(1, 2, 3, 64, 720)) {
            assertThat(RoaringBitmap.andCardinality(selected, RoaringBitmap.addOffset(selected, distance)))
                    .isBetween(24_500, 25_500);
        }
    }

    @Test
    void keepsTheRanksOfHashVersion1() {
        assertThat(KeyedOrder.HASH_VERSION).isOne();
        assertThat(new KeyedOrder(0, IntUnaryOperator.identity()).getRank(1)).isEqualTo(0xb456bcfc34c2cb2cL >>> 1);
        assertThat(KeyedOrder.fromOrderKey(-2, IntUnaryOperator.identity()).key())
                .isEqualTo(0xb456bcfc34c2cb2cL);
    }

    @Test
    void takesTheLowestRanksOnSeveralThreads() {
        RoaringBitmap devices = RoaringBitmap.bitmapOfRange(60_000, 60_000 + 3L * KeyedOrder.MAX_SEQUENTIAL_COUNT);
        var order = new KeyedOrder(7, deviceIndex -> deviceIndex / 2);

        int[] expected = devices.stream()
                .boxed()
                .sorted(Comparator.comparingLong(order::getRank))
                .limit(70_001)
                .mapToInt(Integer::intValue)
                .sorted()
                .toArray();

        assertThat(order.takeFirst(devices, expected.length).toArray()).isEqualTo(expected);
    }
}
