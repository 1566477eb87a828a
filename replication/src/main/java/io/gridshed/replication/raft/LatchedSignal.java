package io.gridshed.replication.raft;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/** Wakes one thread. Unlike its superclass, it keeps a signal that comes between that thread's check and its wait. */
final class LatchedSignal extends AwaitForSignal {
    private final Semaphore signals = new Semaphore(0);

    LatchedSignal() {
        super(LatchedSignal.class.getSimpleName());
    }

    @Override
    public void await() throws InterruptedException {
        signals.acquire();
        signals.drainPermits();
    }

    @Override
    public boolean await(long timeout, TimeUnit unit) throws InterruptedException {
        boolean isSignalled = signals.tryAcquire(timeout, unit);
        signals.drainPermits();
        return isSignalled;
    }

    @Override
    public void signal() {
        signals.release();
    }
}
