package io.gridshed.agent.released;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.agent.released.NodeLink.Cause;
import io.gridshed.agent.released.RetryPolicy.RequestClass;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/** Sends the requests of a device's CoAP sessions when they are due, and takes replies and pushes. */
final class CoapTransport implements Transport, DeviceEndpoint.SessionLookup {
    /** A link flaps if it returns twice within this time. */
    private static final int FLAP_INTERVAL_MILLIS = 10_000;

    final RouterProbe routerProbe;
    private final DeviceCore core;
    private final RetryPolicy retries;
    private final NodeLinks links;
    private final KeepaliveSchedule keepalives;
    private final Handshaker handshaker;
    private long flapEndMillis = Long.MIN_VALUE;

    CoapTransport(DeviceCore core, int connectionId, long nowMillis) {
        this.core = core;
        retries = new RetryPolicy(core.shadow, nowMillis);
        links = new NodeLinks(core, retries, nowMillis);
        keepalives = new KeepaliveSchedule(core.runtime);
        routerProbe = new RouterProbe(core, nowMillis);
        handshaker = new Handshaker(core, links, connectionId);
        retries.startBurst();
    }

    @Override
    public long getNextDeadlineMillis() {
        long deadlineMillis = Long.MAX_VALUE;
        for (int index = 0; index < links.getCount(); index++) {
            deadlineMillis = Math.min(deadlineMillis, getDeadlineMillis(links.getLink(index)));
        }
        return deadlineMillis;
    }

    @Override
    public boolean isConnected() {
        return links.isConnected();
    }

    @Override
    public RetryPolicy getRetryPolicy() {
        return retries;
    }

    @Override
    public @Nullable DeviceSession findSession(int sessionNumber) {
        NodeLink link = links.findLink(sessionNumber);
        return link == null ? null : link.session;
    }

    @Override
    public byte[] getDeviceKey() {
        return core.credentials.key();
    }

    @SuppressWarnings("ReferenceEquality") // Session numbers repeat; the object is the session's identity.
    long findRequestSentMillis(FromNode.SyncResponse response) {
        NodeLink link = links.findLink(response.sessionNumber());
        return link == null || link.session != response.session()
                ? DeviceAgent.NOT_OUTSTANDING
                : link.findSentMillis(response.requestNumber());
    }

    /** The sessions are kept, so that it takes one round trip. */
    @Override
    public void restartExchanges(long nowMillis) {
        // A burst in progress repeats within one timeout, and a flapping link must not make it faster.
        if (nowMillis >= flapEndMillis || links.isConnected() || !retries.isInBurst()) {
            links.restartExchanges(nowMillis);
        }
        flapEndMillis = nowMillis + FLAP_INTERVAL_MILLIS;
        routerProbe.resetInterval(nowMillis);
        retries.startBurst();
    }

    @Override
    public void reportStatus(long nowMillis) {
        links.reportStatus(nowMillis);
        retries.startBurst();
    }

    @Override
    public void requestSync(long nowMillis) {
        links.requestSync(nowMillis);
    }

    @Override
    public void sendUpload(ReadingChunk chunk, boolean isBacklog) {
        NodeLink primary = links.getPrimary();
        DeviceSession session = primary.session;
        AgentRuntime runtime = core.runtime;
        if (session == null || session.isExhausted()) {
            core.uploader.suspendUploads();
        } else if (isBacklog) {
            runtime.endpoint.writeBacklogUpload(session, core.credentials.key(), chunk, runtime.output);
            sendOutput(primary, MessageKind.BACKLOG_UPLOAD);
        } else {
            runtime.endpoint.writeUpload(session, chunk, runtime.output);
            sendOutput(primary, MessageKind.UPLOAD);
        }
    }

    @Override
    public void advanceTime(long nowMillis) {
        // A timeout may reorder the links, so the scan restarts after each action.
        int index = 0;
        while (index < links.getCount()) {
            NodeLink link = links.getLink(index);
            if (getDeadlineMillis(link) > nowMillis) {
                index++;
                continue;
            }
            if (link.isAwaitingReply()) {
                links.recordTimeout(link, nowMillis);
            } else {
                sendAttempt(link, nowMillis);
            }
            index = 0;
        }
    }

    void receiveMessage(FromNode message, long nowMillis) {
        // A token is valid whichever request it answers.
        ReleaseToken token = message.releaseToken();
        boolean needsConfirmation = token != null && core.shadow.applyToken(token, nowMillis);
        NodeLink link = links.findLink(message.sessionNumber());
        if (link != null) {
            dispatchMessage(link, message, nowMillis);
        }
        if (needsConfirmation) {
            if (link != null) {
                links.promoteLink(link);
            }
            links.reportStatus(nowMillis);
            retries.refillTokens();
        }
    }

    private void dispatchMessage(NodeLink link, FromNode message, long nowMillis) {
        switch (message) {
            case FromNode.HelloReply reply -> handshaker.receiveChallenge(link, reply, nowMillis);
            case FromNode.NoSession rejection -> handshaker.receiveNoSession(link, rejection, nowMillis);
            // The hello times out, and the device tries other nodes.
            case FromNode.UnknownDevice _ -> {}
            case FromNode.SyncResponse response -> receiveSyncReply(link, response, nowMillis);
            case FromNode.UploadResponse response -> {
                core.uploader.receiveReply(response.reply(), nowMillis);
                endBurstIfCaughtUp();
            }
            case FromNode.Push push -> receivePush(link, push, nowMillis);
        }
    }

    /** A standby waits until the primary has answered. A repetition waits for a token, or for its keepalive's turn. */
    private long getDeadlineMillis(NodeLink link) {
        if (link.cause == Cause.KEEPALIVE || link.isAwaitingReply()) {
            return link.deadlineMillis;
        }
        if (!links.isPrimary(link) && !links.isConnected()) {
            return Long.MAX_VALUE;
        }
        return link.cause == Cause.FAILURE
                ? Math.clamp(
                        retries.getRepeatMillis(getRequestClass(link)),
                        link.deadlineMillis,
                        getNextTurnMillis(link, link.deadlineMillis))
                : link.deadlineMillis;
    }

    private void sendAttempt(NodeLink link, long nowMillis) {
        if (link.cause == Cause.KEEPALIVE && link.session != null && !link.session.isExhausted()) {
            routerProbe.sendProbeIfDue(link.node, link.session, nowMillis);
        }
        if (link.session != null && link.session.isExhausted()) {
            links.resetSession(link, nowMillis);
        }
        DeviceSession session = link.session;
        if (session != null && canSendHeartbeat(link, nowMillis)) {
            link.deadlineMillis = getNextTurnMillis(link, nowMillis);
            link.recordHeartbeat(sendSync(link, session, /* isHeartbeat= */ true, nowMillis), nowMillis);
            return;
        }
        NodeAddress candidateNode = null;
        if (link.cause == Cause.FAILURE) {
            retries.takeToken(getRequestClass(link), nowMillis);
            candidateNode = links.selectCandidate(link);
        }
        if (candidateNode != null) {
            link.candidateHelloNumber = handshaker.sendHello(link, candidateNode);
            link.awaitReply();
        } else if (session == null) {
            link.recordAttempt(handshaker.sendHello(link, link.node), nowMillis);
        } else {
            link.recordAttempt(sendSync(link, session, /* isHeartbeat= */ false, nowMillis), nowMillis);
        }
        if (link.cause == Cause.KEEPALIVE) {
            link.checkedMillis = nowMillis;
            link.deadlineMillis = nowMillis + Limits.REQUEST_LIFETIME_MILLIS;
        } else {
            link.deadlineMillis = nowMillis + links.drawTimeoutMillis(link);
        }
    }

    /** Returns the request number. */
    private int sendSync(NodeLink link, DeviceSession session, boolean isHeartbeat, long nowMillis) {
        boolean isPrimary = links.isPrimary(link);
        link.hasPrimaryAttempts = isPrimary;
        var request = core.createSyncRequest(
                isPrimary,
                isHeartbeat,
                retries.roundTrip.getSmoothedMillis(),
                isPrimary ? core.uploader.peekCarriedReadings() : null,
                nowMillis);
        int requestNumber = core.runtime.endpoint.writeSync(session, request, core.runtime.output);
        sendOutput(link, MessageKind.SYNC);
        return requestNumber;
    }

    /**
     * An idle device expects one reply per keepalive interval, so that it notices the loss of all its nodes. A curtailed device
     * expects a reply to every keepalive, because a cancel may be waiting.
     */
    private boolean canSendHeartbeat(NodeLink link, long nowMillis) {
        int intervalMillis = core.runtime.settings.keepaliveMillis();
        return link.cause == Cause.KEEPALIVE
                && !links.isPrimary(link)
                && !core.shadow.holdsCurtailment()
                && getIntervalMillis() == intervalMillis
                && nowMillis + intervalMillis / 2 < link.checkedMillis + links.getCheckIntervalMillis()
                && core.runtime.settings.heartbeatCount() > 0;
    }

    private void receiveSyncReply(NodeLink link, FromNode.SyncResponse response, long nowMillis) {
        long sentMillis = findRequestSentMillis(response);
        if (sentMillis == DeviceAgent.NOT_OUTSTANDING) {
            routerProbe.receiveResponse(response, nowMillis);
            return;
        }
        response.session().markEstablished();
        switch (response.reply()) {
            case SyncReply.Current current -> {
                // After a mere failover, syncs keep carrying the readings: uploads would add to a cell's worst load.
                boolean isRecovery = links.isResuming() && retries.isInBurst();
                boolean isRepetition = link.failedAttemptCount > 0;
                completeExchange(link, sentMillis, nowMillis);
                if (isRecovery) {
                    core.uploader.startDraining();
                }
                applyCurrentState(link, current, isRepetition, sentMillis, nowMillis);
            }
            case SyncReply.KeepaliveAck _ -> completeExchange(link, sentMillis, nowMillis);
            case SyncReply.Redirect redirect -> links.followRedirect(link, redirect.nodeList(), nowMillis);
            case SyncReply.Unavailable unavailable ->
                links.recordRefusal(link, unavailable.retryAfterMillis(), nowMillis);
        }
    }

    private void completeExchange(NodeLink link, long sentMillis, long nowMillis) {
        retries.roundTrip.addSample(nowMillis - sentMillis);
        if (links.recordReply(link, nowMillis)) {
            link.scheduleExchange(getNextTurnMillis(link, nowMillis));
            link.cause = Cause.KEEPALIVE;
        }
    }

    private void applyCurrentState(
            NodeLink link, SyncReply.Current current, boolean isRepetition, long sentMillis, long nowMillis) {
        retries.setGrantedInterval(current.requestIntervalMillis());
        boolean needsSync = core.applySyncReply(current, sentMillis, nowMillis);
        if (links.isPrimary(link)) {
            core.shadow.markTokenConfirmed();
            core.uploader.receiveSyncReply(current, isRepetition, nowMillis);
        }
        links.reviewNodes(nowMillis);
        if (needsSync) {
            links.reportStatus(nowMillis);
        }
        endBurstIfCaughtUp();
    }

    private void endBurstIfCaughtUp() {
        if (links.getPrimary().isIdle() && !core.uploader.isDraining()) {
            retries.endBurst();
        }
    }

    private void receivePush(NodeLink link, FromNode.Push push, long nowMillis) {
        if (link.session == null || !link.session.acceptPush(push)) {
            return;
        }
        boolean needsSync = core.applyPush(push.command(), nowMillis);
        core.runtime.endpoint.writeConfirmation(
                push, new Confirmation(core.readStatus(nowMillis)), core.runtime.output);
        sendOutput(link, MessageKind.CONFIRMATION);
        if (needsSync) {
            requestSync(nowMillis);
        }
    }

    private RequestClass getRequestClass(NodeLink link) {
        return links.isPrimary(link) ? RequestClass.PRIMARY : RequestClass.STANDBY;
    }

    private long getNextTurnMillis(NodeLink link, long nowMillis) {
        return keepalives.getNextTurnMillis(links.getIndex(link), links.getCount(), getIntervalMillis(), nowMillis);
    }

    /** Returns the interval of each session. The device as a whole reports at least once per keepalive interval. */
    private int getIntervalMillis() {
        return core.shadow.holdsCurtailment() || !links.hasAllSessions()
                ? core.runtime.settings.keepaliveMillis()
                : routerProbe.getProvenIntervalMillis();
    }

    private void sendOutput(NodeLink link, MessageKind kind) {
        core.platform.sendDatagram(link.node, kind, core.runtime.output);
    }
}
