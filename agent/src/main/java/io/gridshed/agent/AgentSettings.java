package io.gridshed.agent;

import static io.gridshed.protocol.message.Limits.checkRange;

import io.gridshed.protocol.message.ReadingChunk;

/**
 * The tunable behavior of an agent.
 *
 * @param readingIntervalSeconds the deployment's interval grid
 * @param sessionCount the number of nodes with which the device keeps a session. With 1, a silent node failure leaves
 *     the device unreachable for up to a keepalive interval.
 * @param keepaliveMillis the interval between syncs of a session; it must be below the router's idle timeout
 * @param maxKeepaliveMillis if above {@code keepaliveMillis}, the device probes its router and lengthens the interval up
 *     to this value, which needs two sessions. That cuts idle traffic by up to the ratio of the two. It is off by
 *     default because syncs also carry the live power measurement, which ages with the interval. Turn it on where idle
 *     cost matters more than control accuracy; see journal/device-sessions.md.
 */
public record AgentSettings(int readingIntervalSeconds, int sessionCount, int keepaliveMillis, int maxKeepaliveMillis) {
    public static final AgentSettings DEFAULTS = new AgentSettings(300, 2, 25_000, 25_000);

    public AgentSettings {
        checkRange("readingIntervalSeconds", readingIntervalSeconds, 1, ReadingChunk.MAX_INTERVAL_SECONDS);
        checkRange("sessionCount", sessionCount, 1, 3);
        // A longer interval could miss two lease renewals in a row.
        checkRange("keepaliveMillis", keepaliveMillis, 100, 180_000);
        checkRange("maxKeepaliveMillis", maxKeepaliveMillis, keepaliveMillis, 180_000);
    }

    public AgentSettings withReadingIntervalSeconds(int seconds) {
        return new AgentSettings(seconds, sessionCount, keepaliveMillis, maxKeepaliveMillis);
    }

    public AgentSettings withSessionCount(int count) {
        return new AgentSettings(readingIntervalSeconds, count, keepaliveMillis, maxKeepaliveMillis);
    }

    /** Equal values give a fixed keepalive interval. */
    public AgentSettings withKeepaliveMillis(int initialMillis, int maxMillis) {
        return new AgentSettings(readingIntervalSeconds, sessionCount, initialMillis, maxMillis);
    }
}
