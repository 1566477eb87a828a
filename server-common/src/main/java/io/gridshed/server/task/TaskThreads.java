package io.gridshed.server.task;

import java.util.concurrent.ThreadFactory;

/** The threads and the time in which a {@link TaskRunner} runs its tasks. */
public interface TaskThreads {
    ThreadFactory getThreadFactory();

    TimedWaiter getWaiter();

    /** Receives each unexpected exception of a task, so that a simulation can fail on it. */
    default void observeFailure(Exception failure) {}
}
