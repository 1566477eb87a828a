package io.gridshed.agent.released;

import io.gridshed.protocol.message.ReadingChunk;

/** Carries the conversation between a device and its region. */
interface Transport {
    /** Returns whether the last exchange with the primary node succeeded. */
    boolean isConnected();

    long getNextDeadlineMillis();

    void advanceTime(long nowMillis);

    /** Reaches for the region at once and without backoff, because the device's link has returned. */
    void restartExchanges(long nowMillis);

    /** Reports a changed opt-out at once, whatever the grant (P6). An outstanding sync carries an outdated status. */
    void reportStatus(long nowMillis);

    /** Syncs with the primary unless a sync is outstanding. */
    void requestSync(long nowMillis);

    RetryPolicy getRetryPolicy();

    /** Sends to the primary, or drops the chunk if there is none. */
    void sendUpload(ReadingChunk chunk, boolean isBacklog);
}
