package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LatchedSignalTest {
    @Test
    void keepsEarlierSignalsAsOne() throws InterruptedException {
        var signal = new LatchedSignal();
        signal.signal();
        signal.signal();

        assertThat(signal.await(0, TimeUnit.SECONDS)).isTrue();
        assertThat(signal.await(0, TimeUnit.SECONDS)).isFalse();
    }
}
