package io.gridshed.gateway.shard;

/** Messages that one thread has collected for a worker. After {@link TaskQueue#submitBatch}, only that worker's thread calls it. */
public interface MessageBatch {
    int getRemainingCount();

    /** Returns the registered device that a remaining message names, or a negative number. The next message is at offset 0. */
    int getDeviceIndex(int offset);

    /** Removes the next message, and then handles it. */
    void handleNextMessage();

    /** Called once, when the worker has handled or dropped all messages. */
    default void recycleBatch() {}
}
