package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class ShardLayoutTest {
    @Property(seed = "1")
    void mapsEachDeviceToOneDenseSlot(
            @ForAll @IntRange(min = 1, max = 64) int shardCount, @ForAll @IntRange(max = 100_000_000) int deviceIndex) {
        var layout = new ShardLayout(shardCount);
        int slot = layout.getSlot(deviceIndex);

        assertThat(layout.getDeviceIndex(layout.getShardIndex(deviceIndex), slot))
                .isEqualTo(deviceIndex);
        assertThat(slot).isLessThan(deviceIndex / shardCount + 16);
    }
}
