package io.gridshed.cellstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class ShadowStoreTest {
    private static final int DEVICE_COUNT = ShadowPage.SIZE + 100;

    /** The count of decisions exceeds the range of a code. */
    @Test
    void equalsAnArrayAcrossCompactionsAndASnapshot() {
        var store = new ShadowStore();
        var expected = new Shadow[DEVICE_COUNT];
        var random = new SplittableRandom(1);
        for (int logIndex = 1; logIndex < 80_000; logIndex++) {
            Shadow shadow = new EntryContext(1, logIndex, 0)
                    .createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                    .build();
            RoaringBitmap devices = logIndex == 1
                    ? RoaringBitmap.bitmapOfRange(0, DEVICE_COUNT)
                    : RoaringBitmap.bitmapOf(random.ints(logIndex % 9000 == 0 ? 5000 : 2, 0, DEVICE_COUNT)
                            .toArray());
            if (logIndex % 3 == 0) {
                store.renewShadows(devices, _ -> shadow);
            } else {
                store.commandDevices(devices, shadow);
            }
            devices.forEach((int deviceIndex) -> expected[deviceIndex] = shadow);
        }
        var restored = new ShadowStore();
        store.captureParts(DEVICE_COUNT).forEach(part -> restored.restoreGroup(part.getShadowGroup()));

        assertThat(IntStream.range(0, DEVICE_COUNT).mapToObj(store::getShadow).toList())
                .isEqualTo(Arrays.asList(expected));
        assertThat(IntStream.range(0, DEVICE_COUNT)
                        .mapToObj(restored::getShadow)
                        .toList())
                .isEqualTo(Arrays.asList(expected));
    }
}
