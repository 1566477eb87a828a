package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.observation.DenseSlots;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ShardLayoutTest {
    @Property(seed = "1")
    void mapsEachDeviceToOneDenseSlot(
            @ForAll @IntRange(min = 1, max = 64) int shardCount, @ForAll @IntRange(max = 100_000_000) int deviceIndex) {
        var layout = new ShardLayout(shardCount, _ -> true);
        int slot = layout.getSlot(deviceIndex);

        assertThat(layout.getDeviceIndex(layout.getShardIndex(deviceIndex), slot))
                .isEqualTo(deviceIndex);
        assertThat(slot).isLessThan(deviceIndex / shardCount + 16);
    }

    @Example
    void assignsNoSlotToTheDevicesOfOtherNodes() {
        var layout = new ShardLayout(4, deviceIndex -> deviceIndex % 16 == 5);

        IntStream slots = IntStream.range(0, 4000).map(i -> layout.getSlot(16 * i + 5));

        assertThat(slots.max()).hasValue(999);
        assertThat(layout.findSlot(6)).isEqualTo(DenseSlots.NOT_FOUND);
    }
}
