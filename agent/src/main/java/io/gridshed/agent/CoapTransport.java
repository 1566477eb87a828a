package io.gridshed.agent;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.session.Challenge;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;
import org.jspecify.annotations.Nullable;

/** Runs the exchanges of a device's CoAP sessions: handshakes, syncs, retransmission and backoff. */
final class CoapTransport implements Transport, DeviceEndpoint.SessionLookup {
    /** After this many failed attempts, a healthy standby becomes the primary. It costs one sync. */
    private static final int PROMOTION_FAILURE_COUNT = 2;

    /** After this many, the link closes its session and tries another node. */
    private static final int MAX_FAILED_ATTEMPT_COUNT = 4;

    /** Nodes answer requests last during a burst of commands, and early retransmissions would prolong the burst. */
    private static final int ROUTINE_TIMEOUT_MILLIS = 3_000;

    private final DeviceCore core;
    private final int connectionId;
    private final NodeLinks links;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private final KeepaliveSchedule keepalives;
    private int nextHelloNumber;

    /** Whether a redirect arrived after the last failure of a node, which shows that UDP works. */
    private boolean isRedirected;

    /** Whether the link has come up and no node has sent the current state since. */
    private boolean isResuming;

    CoapTransport(DeviceCore core, int connectionId, long nowMillis) {
        this.core = core;
        this.connectionId = connectionId;
        this.links = new NodeLinks(core, nowMillis);
        this.keepalives = new KeepaliveSchedule(core.runtime, nowMillis);
        // A CoAP stack could take the hellos of a rebooted device for duplicates if they restarted at 0.
        this.nextHelloNumber = core.runtime.random.nextInt(DeviceEndpoint.MAX_HELLO_NUMBER);
    }

    @Override
    public long getNextDeadlineMillis() {
        long deadlineMillis = Long.MAX_VALUE;
        for (int index = 0; index < links.getCount(); index++) {
            deadlineMillis = Math.min(deadlineMillis, links.getLink(index).deadlineMillis);
        }
        return deadlineMillis;
    }

    @Override
    public boolean isConnected() {
        return links.getPrimary().isHealthy();
    }

    /** Returns whether every link has given up on a node since its last reply. */
    boolean hasFailedEverywhere() {
        for (int index = 0; index < links.getCount(); index++) {
            if (links.getLink(index).failedNodeCount == 0 || isRedirected) {
                return false;
            }
        }
        return true;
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

    long findRequestSentMillis(FromNode.SyncResponse response) {
        NodeLink link = findLink(response.sessionNumber(), response.session());
        return link == null ? DeviceAgent.NOT_OUTSTANDING : link.findSentMillis(response.requestNumber());
    }

    /** The sessions are kept, so that it takes one round trip. */
    @Override
    public void restartExchanges(long nowMillis) {
        for (int index = 0; index < links.getCount(); index++) {
            NodeLink link = links.getLink(index);
            link.clearFailures();
            link.scheduleExchange(nowMillis);
        }
        keepalives.resetInterval(nowMillis);
        roundTrip.clearSamples();
        isResuming = true;
    }

    @Override
    public void reportStatus(long nowMillis) {
        links.getPrimary().scheduleExchange(nowMillis);
    }

    @Override
    public void requestSync(long nowMillis) {
        if (!links.getPrimary().isAwaitingReply()) {
            reportStatus(nowMillis);
        }
    }

    /** Heartbeats do not reveal a failed primary, so the upload counts as a failed attempt. */
    @Override
    public void reportUploadTimeout(long nowMillis) {
        NodeLink primary = links.getPrimary();
        if (!primary.isAwaitingReply() && primary.failedAttemptCount == 0) {
            primary.failedAttemptCount = 1;
            primary.scheduleExchange(nowMillis);
        }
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
            if (link.deadlineMillis > nowMillis) {
                index++;
                continue;
            }
            if (link.isAwaitingReply()) {
                recordFailure(link, nowMillis);
            } else if (link.probeDelayMillis > 0) {
                keepalives.recordProbeFailure();
            }
            if (links.findLink(link.sessionNumber) != null) {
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
            NodeLink confirmingLink = link == null ? links.getPrimary() : link;
            confirmingLink.clearFailures();
            confirmingLink.isKeepaliveScheduled = false;
            confirmingLink.scheduleExchange(nowMillis);
        }
    }

    private void dispatchMessage(NodeLink link, FromNode message, long nowMillis) {
        switch (message) {
            case FromNode.HelloReply reply -> receiveChallenge(link, reply, nowMillis);
            case FromNode.UnknownDevice rejection -> {
                if (isOutstandingHello(link, rejection.helloNumber())) {
                    link.failedAttemptCount = MAX_FAILED_ATTEMPT_COUNT - 1;
                }
            }
            case FromNode.NoSession rejection -> receiveNoSession(link, rejection, nowMillis);
            case FromNode.SyncResponse response -> receiveSyncReply(link, response, nowMillis);
            case FromNode.UploadResponse response -> core.uploader.receiveReply(response.reply(), nowMillis);
            case FromNode.Push push -> receivePush(link, push, nowMillis);
        }
    }

    private void sendAttempt(NodeLink link, long nowMillis) {
        AgentRuntime runtime = core.runtime;
        if (link.session != null && link.session.isExhausted()) {
            links.resetSession(link, nowMillis);
        }
        DeviceSession session = link.session;
        if (session != null && canSendHeartbeat(link)) {
            sendHeartbeat(link, session, nowMillis);
            return;
        }
        if (session == null) {
            nextHelloNumber = (nextHelloNumber + 1) % DeviceEndpoint.MAX_HELLO_NUMBER;
            DeviceEndpoint.writeHello(
                    core.credentials.deviceId(),
                    connectionId,
                    link.sessionNumber,
                    nextHelloNumber,
                    links.isPrimary(link) && selectRetryPolicy(link) != RetryPolicy.ROUTINE,
                    /* requestsToken= */ core.shadow.holdsCurtailment(),
                    runtime.output);
            link.recordAttempt(nextHelloNumber, nowMillis);
        } else {
            boolean isPrimary = links.isPrimary(link);
            link.probeDelayMillis = links.isFirstStandby(link) ? keepalives.getProbeDelayMillis() : 0;
            var request = core.createSyncRequest(
                    isPrimary,
                    /* isHeartbeat= */ false,
                    roundTrip.getSmoothedMillis(),
                    link.probeDelayMillis,
                    nowMillis);
            link.recordAttempt(runtime.endpoint.writeSync(session, request, runtime.output), nowMillis);
        }
        link.deadlineMillis = nowMillis + computeBackoffMillis(link);
        if (link.isKeepaliveScheduled) {
            link.remainingHeartbeatCount = runtime.settings.heartbeatCount();
        }
        link.isKeepaliveScheduled = false;
        sendOutput(link, session == null ? MessageKind.HELLO : MessageKind.SYNC);
    }

    /** A curtailed device needs proof that it is current, and a backlog needs credit. Only a primary's reply has them. */
    private boolean canSendHeartbeat(NodeLink link) {
        // A single session must notice the failure of its node at the next keepalive.
        if (!link.isKeepaliveScheduled
                || link.remainingHeartbeatCount == 0
                || link.probeDelayMillis > 0
                || links.getCount() == 1) {
            return false;
        }
        return links.isPrimary(link)
                ? !core.shadow.holdsCurtailment() && !core.uploader.hasBacklog()
                : keepalives.getProbeDelayMillis() == 0;
    }

    /** An upload refreshes the router's mapping too, so it replaces a heartbeat. The standby reports the status. */
    private void sendHeartbeat(NodeLink link, DeviceSession session, long nowMillis) {
        boolean isPrimary = links.isPrimary(link);
        link.remainingHeartbeatCount--;
        link.deadlineMillis = keepalives.scheduleKeepalive(links.getIndex(link), links.getCount(), nowMillis);
        boolean hasUploaded = isPrimary && core.uploader.startCurrentUpload(nowMillis, this);
        // The upload may have taken the session's last request number.
        link.wasKeepaliveSkipped = hasUploaded && (!link.wasKeepaliveSkipped || session.isExhausted());
        if (!link.wasKeepaliveSkipped) {
            AgentRuntime runtime = core.runtime;
            var request = core.createSyncRequest(
                    isPrimary, /* isHeartbeat= */ true, roundTrip.getSmoothedMillis(), 0, nowMillis);
            link.recordHeartbeat(runtime.endpoint.writeSync(session, request, runtime.output), nowMillis);
            sendOutput(link, MessageKind.SYNC);
        }
    }

    /** A healthy link shows that the network works, so that the failures of other nodes call for no backoff. */
    private long computeBackoffMillis(NodeLink link) {
        RetryPolicy policy = selectRetryPolicy(link);
        int firstTimeoutMillis = roundTrip.getTimeoutMillis();
        if (!policy.isPrompt) {
            int routineMillis = Math.min(ROUTINE_TIMEOUT_MILLIS, core.runtime.settings.keepaliveMillis() / 8);
            firstTimeoutMillis = Math.max(firstTimeoutMillis, routineMillis);
        }
        int failureCount = link.failedAttemptCount + (links.hasHealthyLink() ? 0 : 2 * link.failedNodeCount);
        long timeoutMillis = policy.computeTimeoutMillis(firstTimeoutMillis, failureCount);
        if (links.isPrimary(link) && core.shadow.holdsCurtailment()) {
            // A curtailed device that is also catching up starts sooner, and keeps this limit.
            timeoutMillis = Math.min(timeoutMillis, RetryPolicy.CURTAILED.maxTimeoutMillis);
        }
        return core.runtime.addJitter(timeoutMillis);
    }

    /** A returning device retries promptly at its standby too, which treats it as offline until it has heard from it. */
    private RetryPolicy selectRetryPolicy(NodeLink link) {
        if (isCatchingUp()) {
            return RetryPolicy.CATCHING_UP;
        }
        if (roundTrip.getSmoothedMillis() == 0 || (links.getCount() == 1 && !link.isKeepaliveScheduled)) {
            return RetryPolicy.PROMPT;
        }
        if (core.shadow.hasUnconfirmedToken()) {
            return RetryPolicy.CURTAILED;
        }
        if (!links.isPrimary(link)) {
            return RetryPolicy.STANDBY;
        }
        return core.shadow.holdsCurtailment() ? RetryPolicy.CURTAILED : RetryPolicy.ROUTINE;
    }

    /** Returns whether the device still lacks its state or has a backlog, after its link has come up. */
    private boolean isCatchingUp() {
        return isResuming || core.uploader.hasBacklog() || core.uploader.isDraining();
    }

    private void recordFailure(NodeLink link, long nowMillis) {
        link.failedAttemptCount++;
        promoteStandbyIfDue(nowMillis);
        if (link.failedAttemptCount >= MAX_FAILED_ATTEMPT_COUNT) {
            isRedirected = false;
            links.replaceFailedNode(link, nowMillis);
        }
    }

    /** A device that is catching up has no evidence that its primary is alive, so one failure is enough. */
    private void promoteStandbyIfDue(long nowMillis) {
        NodeLink primary = links.getPrimary();
        if (primary.failedAttemptCount >= (isCatchingUp() ? 1 : PROMOTION_FAILURE_COUNT)) {
            links.promoteStandby(primary, nowMillis);
        }
    }

    private void receiveChallenge(NodeLink link, FromNode.HelloReply reply, long nowMillis) {
        if (isOutstandingHello(link, reply.helloNumber())) {
            openSession(link, reply.challenge());
            link.scheduleExchange(nowMillis);
        }
    }

    private void openSession(NodeLink link, Challenge challenge) {
        AgentRuntime runtime = core.runtime;
        link.session = runtime.endpoint.openSession(
                core.credentials.key(), challenge, connectionId, link.sessionNumber, runtime.random.nextLong());
    }

    private void receiveNoSession(NodeLink link, FromNode.NoSession rejection, long nowMillis) {
        DeviceSession session = link.session;
        boolean isOutstanding = link.findSentMillis(rejection.requestNumber()) != DeviceAgent.NOT_OUTSTANDING
                || (links.isPrimary(link) && core.uploader.hasPendingUpload());
        if (session == null || !isOutstanding) {
            return;
        }
        links.resetSession(link, nowMillis);
        if (rejection.challenge() != null) {
            openSession(link, rejection.challenge());
        }
        // An established session ends when its node restarts. A new one that is refused means a wrong key.
        if (!session.isEstablished()) {
            recordFailure(link, nowMillis);
            link.scheduleExchange(nowMillis + computeBackoffMillis(link));
            return;
        }
        if (!links.isPrimary(link)) {
            // The whole cell may have restarted. The primaries' handshakes then precede those of the standbys.
            link.scheduleExchange(nowMillis + core.runtime.addJitter(core.runtime.settings.keepaliveMillis() / 2));
            requestSync(nowMillis);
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
                boolean needsSync = core.applySyncReply(current, sentMillis, nowMillis);
                if (links.isPrimary(link)) {
                    isResuming = false;
                    core.uploader.grantCredit(current.uploadCredit(), nowMillis);
                }
                promoteStandbyIfDue(nowMillis);
                links.reviewNodes(nowMillis);
                if (needsSync) {
                    reportStatus(nowMillis);
                }
            }
            case SyncReply.KeepaliveAck _ -> {
                completeExchange(link, sentMillis, nowMillis);
                promoteStandbyIfDue(nowMillis);
            }
            case SyncReply.Redirect redirect -> followRedirect(link, redirect.nodeList(), nowMillis);
            case SyncReply.Unavailable unavailable -> {
                links.promoteStandby(link, nowMillis);
                NodeAddress refusingNode = link.node;
                recordFailure(link, nowMillis);
                if (link.node.equals(refusingNode)) {
                    long retryMillis = core.runtime.addJitter(unavailable.retryAfterMillis());
                    link.scheduleExchange(nowMillis + Math.max(retryMillis, computeBackoffMillis(link)));
                }
            }
        }
    }

    private void completeExchange(NodeLink link, long sentMillis, long nowMillis) {
        roundTrip.addSample(nowMillis - sentMillis);
        core.shadow.markTokenConfirmed();
        link.clearFailures();
        int probeDelayMillis = link.probeDelayMillis;
        link.scheduleExchange(
                probeDelayMillis > 0
                        ? nowMillis + probeDelayMillis + KeepaliveSchedule.MARGIN_MILLIS
                        : keepalives.scheduleKeepalive(links.getIndex(link), links.getCount(), nowMillis));
        link.probeDelayMillis = probeDelayMillis;
        link.isKeepaliveScheduled = true;
    }

    /** During a move, two regions may briefly point at each other, so only the first redirect is followed at once. */
    private void followRedirect(NodeLink link, NodeList nodeList, long nowMillis) {
        long startMillis = link.failedNodeCount == 0 ? nowMillis : nowMillis + computeBackoffMillis(link);
        isRedirected = true;
        core.setNodeList(nodeList);
        links.replaceAllNodes(link.failedNodeCount + 1, startMillis);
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
            if (nowMillis - link.getLastSentMillis() >= link.probeDelayMillis - KeepaliveSchedule.MARGIN_MILLIS / 5) {
                keepalives.recordProbeSuccess(link.probeDelayMillis);
            }
            link.scheduleExchange(keepalives.scheduleKeepalive(links.getIndex(link), links.getCount(), nowMillis));
        }
        if (needsSync) {
            requestSync(nowMillis);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Session numbers repeat; the object is the session's identity.
    private @Nullable NodeLink findLink(int sessionNumber, DeviceSession session) {
        NodeLink link = links.findLink(sessionNumber);
        return link != null && link.session == session ? link : null;
    }

    private static boolean isOutstandingHello(NodeLink link, int helloNumber) {
        return link.session == null && link.findSentMillis(helloNumber) != DeviceAgent.NOT_OUTSTANDING;
    }

    private void sendOutput(NodeLink link, MessageKind kind) {
        core.platform.sendDatagram(link.node, kind, core.runtime.output);
    }
}
