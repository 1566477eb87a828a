package io.gridshed.agent;

import io.gridshed.agent.NodeLink.Cause;
import io.gridshed.agent.platform.MessageKind;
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
    private final DeviceCore core;
    private final RetryPolicy retries;
    private final NodeLinks links;
    private final KeepaliveSchedule keepalives;
    private final Handshaker handshaker;

    CoapTransport(DeviceCore core, int connectionId, long nowMillis) {
        this.core = core;
        retries = new RetryPolicy(core.shadow, nowMillis);
        links = new NodeLinks(core, retries, nowMillis);
        keepalives = new KeepaliveSchedule(core.runtime, nowMillis);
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

    boolean hasFailedEverywhere() {
        return links.hasFailedEverywhere();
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
        links.restartExchanges(nowMillis);
        keepalives.resetInterval(nowMillis);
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
        boolean isPrimary = links.isPrimary(link);
        if (!isPrimary && !links.isConnected()) {
            return Long.MAX_VALUE;
        }
        return link.cause == Cause.FAILURE
                ? Math.clamp(
                        retries.getRepeatMillis(isPrimary),
                        link.deadlineMillis,
                        scheduleKeepalive(link, link.deadlineMillis))
                : link.deadlineMillis;
    }

    private void sendAttempt(NodeLink link, long nowMillis) {
        if (link.probeDelayMillis > 0) {
            keepalives.recordProbeFailure();
        }
        if (link.session != null && link.session.isExhausted()) {
            links.resetSession(link, nowMillis);
        }
        DeviceSession session = link.session;
        if (session != null && canSendHeartbeat(link)) {
            sendHeartbeat(link, session, nowMillis);
            return;
        }
        NodeAddress candidateNode = null;
        if (link.cause == Cause.FAILURE) {
            retries.takeToken(nowMillis);
            candidateNode = links.selectCandidate(link);
        }
        if (candidateNode != null) {
            link.candidateHelloNumber = handshaker.sendHello(link, candidateNode);
            link.awaitReply();
        } else if (session == null) {
            link.recordAttempt(handshaker.sendHello(link, link.node), nowMillis);
        } else {
            link.probeDelayMillis = links.isFirstStandby(link) ? keepalives.getProbeDelayMillis() : 0;
            link.recordAttempt(sendSync(link, session, /* isHeartbeat= */ false, nowMillis), nowMillis);
        }
        if (link.cause == Cause.KEEPALIVE) {
            link.remainingHeartbeatCount = core.runtime.settings.heartbeatCount();
            link.deadlineMillis = nowMillis + Limits.REQUEST_LIFETIME_MILLIS;
        } else {
            link.deadlineMillis = nowMillis + links.drawTimeoutMillis();
        }
    }

    /** Returns the request number. */
    private int sendSync(NodeLink link, DeviceSession session, boolean isHeartbeat, long nowMillis) {
        boolean isPrimary = links.isPrimary(link);
        link.hasPrimaryAttempts = isPrimary;
        var request = core.createSyncRequest(
                isPrimary, isHeartbeat, retries.roundTrip.getSmoothedMillis(), link.probeDelayMillis, nowMillis);
        int requestNumber = core.runtime.endpoint.writeSync(session, request, core.runtime.output);
        sendOutput(link, MessageKind.SYNC);
        return requestNumber;
    }

    /** A curtailed device needs proof that it is current, and a backlog needs credit. Only a primary's reply has them. */
    private boolean canSendHeartbeat(NodeLink link) {
        // A single session must notice the failure of its node at the next keepalive.
        if (link.cause != Cause.KEEPALIVE
                || link.remainingHeartbeatCount == 0
                || link.probeDelayMillis > 0
                || links.getCount() == 1) {
            return false;
        }
        return links.isPrimary(link)
                ? !core.shadow.holdsCurtailment() && !core.uploader.needsCredit()
                : keepalives.getProbeDelayMillis() == 0;
    }

    /** An upload refreshes the router's mapping too, so it replaces a heartbeat. The standby reports the status. */
    private void sendHeartbeat(NodeLink link, DeviceSession session, long nowMillis) {
        link.remainingHeartbeatCount--;
        link.deadlineMillis = scheduleKeepalive(link, nowMillis);
        boolean hasUploaded = links.isPrimary(link) && core.uploader.startCurrentUpload(nowMillis, this);
        // The upload may have taken the session's last request number.
        link.wasKeepaliveSkipped = hasUploaded && (!link.wasKeepaliveSkipped || session.isExhausted());
        if (!link.wasKeepaliveSkipped) {
            link.recordHeartbeat(sendSync(link, session, /* isHeartbeat= */ true, nowMillis), nowMillis);
        }
    }

    private void receiveSyncReply(NodeLink link, FromNode.SyncResponse response, long nowMillis) {
        long sentMillis = findRequestSentMillis(response);
        if (sentMillis == DeviceAgent.NOT_OUTSTANDING) {
            return;
        }
        response.session().markEstablished();
        switch (response.reply()) {
            case SyncReply.Current current -> {
                completeExchange(link, sentMillis, nowMillis);
                applyCurrentState(link, current, sentMillis, nowMillis);
            }
            case SyncReply.KeepaliveAck _ -> completeExchange(link, sentMillis, nowMillis);
            case SyncReply.Redirect redirect -> links.followRedirect(link, redirect.nodeList(), nowMillis);
            case SyncReply.Unavailable unavailable ->
                links.recordRefusal(link, unavailable.retryAfterMillis(), nowMillis);
        }
    }

    private void completeExchange(NodeLink link, long sentMillis, long nowMillis) {
        retries.roundTrip.addSample(nowMillis - sentMillis);
        int probeDelayMillis = link.probeDelayMillis;
        if (links.recordReply(link, nowMillis)) {
            link.scheduleExchange(
                    probeDelayMillis > 0
                            ? nowMillis + probeDelayMillis + KeepaliveSchedule.MARGIN_MILLIS
                            : scheduleKeepalive(link, nowMillis));
            link.probeDelayMillis = probeDelayMillis;
            link.cause = Cause.KEEPALIVE;
        }
    }

    private void applyCurrentState(NodeLink link, SyncReply.Current current, long sentMillis, long nowMillis) {
        retries.setGrantedInterval(current.requestIntervalMillis());
        boolean needsSync = core.applySyncReply(current, sentMillis, nowMillis);
        if (links.isPrimary(link)) {
            core.shadow.markTokenConfirmed();
            core.uploader.grantCredit(current.uploadCredit(), nowMillis);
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
        if (link.probeDelayMillis > 0 && !link.isAwaitingReply()) {
            // An earlier push ends the probe without a result, because its confirmation refreshes the mapping.
            if (link.deadlineMillis - nowMillis <= KeepaliveSchedule.MARGIN_MILLIS * 6 / 5) {
                keepalives.recordProbeSuccess(link.probeDelayMillis);
            }
            link.scheduleExchange(scheduleKeepalive(link, nowMillis));
        }
        if (needsSync) {
            requestSync(nowMillis);
        }
    }

    private long scheduleKeepalive(NodeLink link, long nowMillis) {
        return keepalives.scheduleKeepalive(links.getIndex(link), links.getCount(), nowMillis);
    }

    private void sendOutput(NodeLink link, MessageKind kind) {
        core.platform.sendDatagram(link.node, kind, core.runtime.output);
    }
}
