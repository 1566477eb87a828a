package io.gridshed.simulator.fleet.runtime;

import io.gridshed.simulator.fleet.timer.EventLoop;
import java.util.ArrayDeque;

/** One direction of a TCP connection over a home's link. Messages stay in order, and wait while the link is down. */
final class OrderedStream {
    private static final long RETRANSMISSION_DELAY_MICROS = 2_000_000;

    private final SimulatedDevice device;
    private final ArrayDeque<Runnable> pendingMessages = new ArrayDeque<>(2);
    private long dueMicros;
    private boolean isClosed;

    OrderedStream(SimulatedDevice device) {
        this.device = device;
    }

    void sendMessage(long extraDelayMicros, Runnable delivery) {
        EventLoop loop = device.context.loop();
        dueMicros = Math.max(dueMicros, loop.getNowMicros() + extraDelayMicros + device.link.drawStreamDelayMicros());
        pendingMessages.add(delivery);
        loop.scheduleAction(dueMicros - loop.getNowMicros(), this::deliverOldestMessage);
    }

    void closeStream() {
        isClosed = true;
    }

    private void deliverOldestMessage() {
        if (isClosed) {
            return;
        }
        if (device.isLinkUp()) {
            pendingMessages.remove().run();
        } else {
            device.context.loop().scheduleAction(RETRANSMISSION_DELAY_MICROS, this::deliverOldestMessage);
        }
    }
}
