package io.gridshed.server.http;

import java.lang.management.ManagementFactory;
import jdk.management.VirtualThreadSchedulerMXBean;

/** The virtual threads that wait for a carrier. They have no priorities, so each step of an emergency waits behind them. */
final class RunQueue {
    /** A few milliseconds of requests. */
    private static final int MAX_LENGTH = 16 * Runtime.getRuntime().availableProcessors();

    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private RunQueue() {}

    static boolean isCongested() {
        return SCHEDULER.getQueuedVirtualThreadCount() > MAX_LENGTH;
    }
}
