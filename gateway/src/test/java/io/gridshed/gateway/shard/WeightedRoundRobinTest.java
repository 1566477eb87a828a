package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.shard.WeightedRoundRobin.TrafficClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WeightedRoundRobinTest {
    private final int[] queuedCounts = {1000, 1000, 1000};
    private final WeightedRoundRobin scheduler =
            new WeightedRoundRobin(createClass(0, 8), createClass(1, 3), createClass(2, 1));

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void sharesByWeightWhateverTheBatchSize(int batchSize) {
        for (int count = 0; count < 120; count += batchSize) {
            assertThat(scheduler.runBatch(batchSize)).isEqualTo(batchSize);
        }

        assertThat(queuedCounts).containsExactly(920, 970, 990);
    }

    @Test
    void givesUnusedTurnsToOtherClasses() {
        queuedCounts[0] = 2;
        queuedCounts[1] = 0;
        queuedCounts[2] = 70;

        assertThat(scheduler.runBatch(64)).isEqualTo(64);
        assertThat(scheduler.runBatch(64)).isEqualTo(8);
        assertThat(scheduler.runBatch(64)).isZero();
    }

    private TrafficClass createClass(int index, int weight) {
        return new TrafficClass(weight, maxCount -> {
            int count = Math.min(maxCount, queuedCounts[index]);
            queuedCounts[index] -= count;
            return count;
        });
    }
}
