package io.gridshed.gateway.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
    private final EmbeddedChannel loopOwner = new EmbeddedChannel();
    private final HandshakeQueue queue = new HandshakeQueue(loopOwner.eventLoop());
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    private final List<EmbeddedChannel> startedChannels = new ArrayList<>();

    @Test
    void startsTheNewestOpenConnectionsInBatches() {
        loopOwner.freezeTime();
        for (int index = 0; index < HandshakeQueue.BATCH_SIZE + 5; index++) {
            var channel = new EmbeddedChannel();
            channel.config().setAutoRead(false);
            channels.add(channel);
            queue.addConnection(channel, () -> startedChannels.add(channel));
        }
        var _ = channels.remove(2).close();

        runNextBatch();
        assertThat(startedChannels).isEqualTo(channels.reversed().subList(0, HandshakeQueue.BATCH_SIZE));
        assertThat(channels.getFirst().config().isAutoRead()).isFalse();

        runNextBatch();
        assertThat(startedChannels)
                .isEqualTo(channels.reversed())
                .allMatch(channel -> channel.config().isAutoRead());
    }

    private void runNextBatch() {
        loopOwner.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        loopOwner.runScheduledPendingTasks();
    }
}
