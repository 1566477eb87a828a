package io.gridshed.protocol.oscore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReplayWindowTest {
    @Property(seed = "1", tries = 200)
    void agreesWithSetOfReceivedValues(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        Set<Long> received = new HashSet<>();
        long window = ReplayWindow.EMPTY;
        long highest = -1;
        long base = random.nextBoolean() ? 0 : ReplayWindow.MAX_PARTIAL_IV - 500;
        for (int step = 0; step < 200; step++) {
            long partialIv = Math.max(0, Math.max(base, highest) + random.nextInt(-70, step % 20 == 0 ? 100 : 8));
            boolean isFresh = !received.contains(partialIv)
                    && partialIv > highest - 32
                    && partialIv <= ReplayWindow.MAX_PARTIAL_IV;
            assertThat(ReplayWindow.isFresh(window, partialIv)).isEqualTo(isFresh);
            if (isFresh) {
                assertThat(ReplayWindow.isHighest(window, partialIv)).isEqualTo(partialIv > highest);
                window = ReplayWindow.markReceived(window, partialIv);
                received.add(partialIv);
                highest = Math.max(highest, partialIv);
            }
        }
    }
}
