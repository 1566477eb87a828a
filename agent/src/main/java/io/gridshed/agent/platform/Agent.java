package io.gridshed.agent.platform;

import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/**
 * One device's side of the protocol. It has no thread, socket or clock: the platform passes the time to each call, and
 * after each call asks {@link #getNextDeadlineMillis()} when to call {@link #advanceTime}.
 *
 * <p>Times are milliseconds of a monotonic clock with any origin. It must keep running while the device sleeps, and
 * drift by at most 1,000 ppm. A reboot is a new agent on the same platform, whose appliance has stopped curtailing. Not thread-safe.
 */
public interface Agent {
    /** The result of {@link #findRequestSentMillis} for a reply that the agent will ignore. */
    long NOT_OUTSTANDING = Long.MIN_VALUE;

    /**
     * Continues the reading interval that was open at boot, for a meter that latched its total at the interval's start.
     * Otherwise that interval has no reading. Call it before the first sync.
     */
    void resumeInterval(long intervalStartMillis, long startEnergyJoules);

    /** Does all that is due. An early call is harmless; a late one delays the end of a curtailment. */
    void advanceTime(long nowMillis);

    /** Returns when {@link #advanceTime} is due, or {@link Long#MAX_VALUE}. It changes only in calls that take a time. */
    long getNextDeadlineMillis();

    /**
     * Returns when the open reading interval ends. It is not among the deadlines, since a whole fleet would wake at
     * once: the next call reads the meter for that past time. A platform whose meter cannot do so wakes the agent then.
     */
    long getIntervalEndMillis();

    void receiveDatagram(byte[] array, int offset, int length, long nowMillis);

    /**
     * The first half of {@link #receiveDatagram}: verifies and decodes, and changes nothing. A simulator can log the
     * result, and then lose, delay or duplicate it. Returns null for a datagram that the agent would drop.
     */
    @Nullable
    FromNode decodeDatagram(byte[] array, int offset, int length);

    /** The second half of {@link #receiveDatagram}. A message of a session that has since ended has no effect. */
    void receiveMessage(FromNode message, long nowMillis);

    /** Returns when the request that {@code response} answers was sent, or {@link #NOT_OUTSTANDING}. */
    long findRequestSentMillis(FromNode.SyncResponse response);

    /** Returns whether the message answers the outstanding probe, and so is addressed to the second socket. */
    boolean isProbeReply(FromNode message);

    /** Records the resident's choice durably, ends any curtailment, and reports it at once. */
    void setOptedOut(boolean isOptedOut, long nowMillis);

    /** Stops sending, for a platform that knows that its network is down. Leases and metering continue. */
    void notifyLinkDown(long nowMillis);

    /** Syncs at once, whether or not the agent was told of the outage. */
    void notifyLinkUp(long nowMillis);

    SequenceNumber getAppliedSequenceNumber();

    boolean isCurtailing();

    /** Returns whether the last exchange with the primary node succeeded. */
    boolean isConnected();
}
