package io.gridshed.gateway.udp;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.gateway.shard.GatewayCounter;
import io.gridshed.gateway.shard.GatewayCounters;
import io.gridshed.gateway.shard.WakeReason;
import io.gridshed.gateway.shard.Worker;
import io.gridshed.gateway.socket.BatchSocket;
import io.gridshed.gateway.socket.DatagramInput;
import io.gridshed.protocol.coap.Coap;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.server.node.WorkPriority;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one worker and its socket. It runs without pause while there is work, and otherwise sleeps by its {@link
 * PollSchedule} whatever arrives, because a wake-up per datagram costs more than the datagram.
 */
final class WorkerThread implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerThread.class);
    private static final double FAILURE_LOGS_PER_SECOND = 0.1;

    /** A thread reads more than it processes per pass, so that a burst waits in the queues and not in the socket. */
    private static final int MAX_READS_PER_PASS = 4;

    private static final long MAX_PACED_SLEEP_NANOS = 2_000_000;

    private final Worker worker;
    private final BatchSocket socket;
    private final DatagramInput input;
    private final DatagramInput guardedInput;
    private final PollSchedule schedule;
    private final GatewayCounters counters;
    private final Thread thread;
    private final RateLimiter failureLogLimiter = RateLimiter.create(FAILURE_LOGS_PER_SECOND);
    private volatile boolean hasCommandChange;
    private volatile boolean isClosed;
    private long receivedCount;
    private long countedSentCount;
    private long countedDroppedCount;

    WorkerThread(
            String name,
            Worker worker,
            BatchSocket socket,
            DatagramInput input,
            PollSchedule schedule,
            GatewayCounters counters) {
        this.worker = worker;
        this.socket = socket;
        this.schedule = schedule;
        this.counters = counters;
        this.input = input;
        guardedInput = (array, length, sender) -> {
            if (length > Coap.MAX_DATAGRAM_LENGTH) {
                counters.incrementCount(GatewayCounter.MESSAGES_INVALID);
            } else {
                try {
                    input.receiveDatagram(array, length, sender);
                } catch (RuntimeException e) {
                    reportFailure(e);
                }
            }
        };
        thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, cause) -> FatalErrors.haltProcess(cause))
                .unstarted(this::serveSocket);
    }

    void startThread() {
        thread.start();
    }

    /** Ends the thread's sleep. Any thread may call this. */
    void wakeThread(WakeReason reason) {
        if (reason == WakeReason.COMMANDS_CHANGED) {
            hasCommandChange = true;
        }
        LockSupport.unpark(thread);
    }

    /** Stops the thread. The socket stays open. */
    @Override
    public void close() {
        isClosed = true;
        LockSupport.unpark(thread);
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void serveSocket() {
        WorkPriority.COMMANDS.applyToCurrentThread();
        while (!isClosed) {
            runPass();
        }
    }

    private void runPass() {
        boolean isSocketDrained = readSocket(/* isResponseQueue= */ true, MAX_READS_PER_PASS);
        isSocketDrained &= readSocket(/* isResponseQueue= */ false, worker.isSaturated() ? 1 : MAX_READS_PER_PASS);
        input.flushDatagrams();
        boolean hasWork = runWorker();
        flushSocket();
        if (hasCommandChange) {
            hasCommandChange = false;
            schedule.recordCommandChange(System.nanoTime());
        }
        if (isSocketDrained && !hasWork) {
            long sleepNanos = schedule.computeSleepNanos(System.nanoTime(), receivedCount + countedSentCount);
            LockSupport.parkNanos(worker.isPaced() ? Math.min(sleepNanos, MAX_PACED_SLEEP_NANOS) : sleepNanos);
        }
    }

    /** A worker takes each message from its queue before it handles it, so an exception loses that message alone. */
    private boolean runWorker() {
        try {
            return worker.runOnce();
        } catch (RuntimeException e) {
            reportFailure(e);
            return true;
        }
    }

    private void reportFailure(RuntimeException failure) {
        counters.incrementCount(GatewayCounter.MESSAGES_FAILED);
        if (failureLogLimiter.tryAcquire()) {
            LOG.error("Dropped a device's message after an exception", failure);
        }
    }

    /** Returns whether the socket is empty. */
    private boolean readSocket(boolean isResponseQueue, int maxReadCount) {
        for (int readCount = 0; readCount < maxReadCount; readCount++) {
            int count = isResponseQueue ? socket.receiveResponses(guardedInput) : socket.receiveDatagrams(guardedInput);
            receivedCount += count;
            counters.addCount(GatewayCounter.DATAGRAMS_RECEIVED, count);
            if (count < BatchSocket.BATCH_SIZE) {
                return true;
            }
        }
        return false;
    }

    private void flushSocket() {
        socket.flushDatagrams();
        counters.addCount(GatewayCounter.DATAGRAMS_SENT, socket.getSentCount() - countedSentCount);
        counters.addCount(GatewayCounter.WRITES_DROPPED, socket.getDroppedCount() - countedDroppedCount);
        countedSentCount = socket.getSentCount();
        countedDroppedCount = socket.getDroppedCount();
    }
}
