package io.gridshed.gateway.udp;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.gateway.socket.SocketProvider;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WorkerThreadTest {
    private static final int UNROUTABLE_LENGTH = 1;
    private static final int FAILING_LENGTH = 2;
    private static final int VALID_LENGTH = 3;

    @Test
    void anExceptionDropsOnlyItsOwnMessage() throws IOException {
        Queue<Integer> queuedLengths = new ArrayDeque<>();
        List<Integer> handledLengths = new CopyOnWriteArrayList<>();
        DatagramInput input = (_, length, _) -> {
            checkState(length != UNROUTABLE_LENGTH, "A defect in the routing");
            queuedLengths.add(length);
        };
        Worker worker = () -> {
            while (!queuedLengths.isEmpty()) {
                int length = queuedLengths.remove();
                checkState(length != FAILING_LENGTH, "A defect in the handler");
                handledLengths.add(length);
            }
            return false;
        };
        var counters = new GatewayCounters();
        var schedule = new PollSchedule(10, System.nanoTime(), /* hasHandOffs= */ false);
        InetAddress host = InetAddress.ofLiteral("127.0.0.1");
        try (BatchSocket socket = SocketProvider.getDefault().bindSocket(new InetSocketAddress(host, 0));
                var device = new DatagramSocket(0, host);
                var thread = new WorkerThread("worker", worker, socket, input, schedule, counters)) {
            for (int length : List.of(UNROUTABLE_LENGTH, FAILING_LENGTH, VALID_LENGTH)) {
                device.send(new DatagramPacket(new byte[length], length, host, socket.getLocalPort()));
            }
            thread.startThread();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !handledLengths.isEmpty() && counters.getCount(GatewayCounter.MESSAGES_FAILED) >= 2);
        }

        assertThat(handledLengths).containsExactly(VALID_LENGTH);
        assertThat(counters.getCount(GatewayCounter.MESSAGES_FAILED)).isEqualTo(2);
    }
}
