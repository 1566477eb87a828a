package io.gridshed.simulator.fleet.mqtt;

import io.gridshed.simulator.history.ReferenceClock;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how long input has waited in the sockets of one I/O thread. The thread selects and reads between any two runs of a
 * periodic task, so whatever it reads after the second arrived after the first. Confined to that thread.
 */
@ChannelHandler.Sharable
public final class SocketDrainTracker extends ChannelInboundHandlerAdapter {
    private static final long PERIOD_MILLIS = 10;

    /** One selection returns at most 1,024 sockets. After this many reads it may have left some out. */
    private static final int MAX_READ_COUNT = 512;

    private long lastRunMicros = ReferenceClock.getMicros();
    private long drainedMicros = lastRunMicros;
    private int readCount;

    private SocketDrainTracker() {}

    /** Returns a handler for the pipeline of every channel of {@code thread}. */
    static SocketDrainTracker startTracking(EventExecutor thread) {
        var tracker = new SocketDrainTracker();
        var _ = thread.scheduleWithFixedDelay(tracker::recordRun, 0, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        return tracker;
    }

    /** Returns a reference time such that all earlier input has been read. */
    public long getDrainedMicros() {
        return drainedMicros;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        readCount++;
        context.fireChannelReadComplete();
    }

    private void recordRun() {
        if (readCount < MAX_READ_COUNT) {
            drainedMicros = lastRunMicros;
        }
        lastRunMicros = ReferenceClock.getMicros();
        readCount = 0;
    }
}
