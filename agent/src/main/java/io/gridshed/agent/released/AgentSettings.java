package io.gridshed.agent.released;

import static io.gridshed.protocol.message.Limits.checkRange;

import io.gridshed.protocol.message.ReadingChunk;

/**
 * The tunable behavior of an agent.
 *
 * @param readingIntervalSeconds the deployment's interval grid
 * @param sessionCount the number of nodes with which the device keeps a session. With 1, a silent node failure leaves
 *     the device unreachable for up to a keepalive interval.
 * @param keepaliveMillis the interval between syncs of a session; it must be below the router's idle timeout
 * @param maxKeepaliveMillis the longest interval of a session. If a probe shows that the router allows it, the sessions
 *     of an idle device together send one keepalive per {@code keepaliveMillis}.
 * @param heartbeatCount otherwise, how many keepalives of its standby expect no reply, between two that do
 * @param carriesReadings whether CoAP syncs carry the readings. Otherwise each reading takes two more datagrams, and is
 *     acknowledged as soon as it is committed.
 */
record AgentSettings(
        int readingIntervalSeconds,
        int sessionCount,
        int keepaliveMillis,
        int maxKeepaliveMillis,
        int heartbeatCount,
        boolean carriesReadings) {
    public static final AgentSettings DEFAULTS = new AgentSettings(300, 2, 25_000, 50_000, 15, true);

    AgentSettings {
        checkRange("readingIntervalSeconds", readingIntervalSeconds, 1, ReadingChunk.MAX_INTERVAL_SECONDS);
        checkRange("sessionCount", sessionCount, 1, 3);
        // A longer interval could miss two lease renewals in a row.
        checkRange("keepaliveMillis", keepaliveMillis, 100, 180_000);
        checkRange("maxKeepaliveMillis", maxKeepaliveMillis, keepaliveMillis, 180_000);
        checkRange("heartbeatCount", heartbeatCount, 0, 63);
    }

    public AgentSettings withReadingIntervalSeconds(int seconds) {
        return new AgentSettings(
                seconds, sessionCount, keepaliveMillis, maxKeepaliveMillis, heartbeatCount, carriesReadings);
    }
}
