package io.gridshed.agent;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the sessions stay reachable if they share the keepalives of one session. A probe asks a
 * node for a delayed reply, whose arrival proves that the router keeps an idle mapping that long. It has its own
 * socket, so a probe that fails expires no mapping of a session.
 */
final class RouterProbe {
    /** Covers the repetitions of a lost keepalive, and the delays of a probe and its reply. */
    private static final int MARGIN_MILLIS = 10_000;

    /** Fewer failed probes may be mere loss. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final int REPEAT_INTERVAL_MILLIS = 3_600_000;

    private final DeviceCore core;
    private int provenIntervalMillis;
    private int attemptCount;

    /** When the outstanding probe has failed or, without one, when the next is due. */
    private long deadlineMillis;

    /** The session of the outstanding probe. */
    private @Nullable DeviceSession session;

    private int requestNumber;

    RouterProbe(DeviceCore core, long nowMillis) {
        this.core = core;
        resetInterval(nowMillis);
    }

    /** Forgets what is known of the router, which may have been replaced. Probing waits until a storm has passed. */
    void resetInterval(long nowMillis) {
        AgentSettings settings = core.runtime.settings;
        finishSearch(settings.keepaliveMillis(), nowMillis + settings.keepaliveMillis());
    }

    int getProvenIntervalMillis() {
        return provenIntervalMillis;
    }

    /** Call it before a keepalive, which must have the higher request number for the node to take its address. */
    void sendProbeIfDue(NodeAddress node, DeviceSession nodeSession, long nowMillis) {
        if (nowMillis < deadlineMillis) {
            return;
        }
        AgentRuntime runtime = core.runtime;
        int safeIntervalMillis = runtime.settings.keepaliveMillis();
        if (session != null) {
            provenIntervalMillis = safeIntervalMillis;
        }
        if (attemptCount == MAX_ATTEMPT_COUNT
                || getSharedIntervalMillis() == safeIntervalMillis
                || !core.platform.hasProbeSocket()) {
            finishSearch(safeIntervalMillis, nowMillis + runtime.addJitter(REPEAT_INTERVAL_MILLIS));
            return;
        }
        int delayMillis = getSharedIntervalMillis() + MARGIN_MILLIS;
        attemptCount++;
        session = nodeSession;
        requestNumber = runtime.endpoint.writeProbe(nodeSession, delayMillis, runtime.output);
        deadlineMillis = nowMillis + delayMillis + MARGIN_MILLIS;
        core.platform.sendDatagram(node, MessageKind.PROBE, runtime.output);
    }

    boolean isAnsweredBy(FromNode.SyncResponse response) {
        return response.session().equals(session) && response.requestNumber() == requestNumber;
    }

    /** Ignores a response that does not answer the outstanding probe. */
    void receiveResponse(FromNode.SyncResponse response, long nowMillis) {
        if (isAnsweredBy(response)) {
            finishSearch(getSharedIntervalMillis(), nowMillis + core.runtime.addJitter(REPEAT_INTERVAL_MILLIS));
        }
    }

    private int getSharedIntervalMillis() {
        AgentSettings settings = core.runtime.settings;
        return Math.min(settings.sessionCount() * settings.keepaliveMillis(), settings.maxKeepaliveMillis());
    }

    private void finishSearch(int intervalMillis, long nextSearchMillis) {
        provenIntervalMillis = intervalMillis;
        attemptCount = 0;
        deadlineMillis = nextSearchMillis;
        session = null;
    }

    void transferState(AgentRecords records) {
        provenIntervalMillis = records.transferInt(provenIntervalMillis);
        attemptCount = records.transferByte(attemptCount);
        deadlineMillis = records.transferNearTime(deadlineMillis);
        session = records.transferSession(session);
        requestNumber = records.transferInt(requestNumber);
    }
}
