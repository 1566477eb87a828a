package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IntDequeTest {
    @Test
    void behavesLikeArrayDequeWhileItWrapsAndGrows() {
        var random = new SplittableRandom(1);
        var expected = new ArrayDeque<Integer>();
        var deque = new IntDeque();
        for (int step = 0; step < 5000; step++) {
            if (expected.isEmpty() || random.nextInt(5) < 3) {
                expected.addLast(step);
                deque.addLast(step);
            } else if (random.nextBoolean()) {
                assertThat(deque.removeFirst()).isEqualTo(expected.removeFirst());
            } else {
                assertThat(deque.removeLast()).isEqualTo(expected.removeLast());
            }
            assertThat(deque.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }
}
