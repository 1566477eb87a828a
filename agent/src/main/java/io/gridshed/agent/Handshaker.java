package io.gridshed.agent;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.session.Challenge;
import io.gridshed.protocol.session.DeviceEndpoint;
import io.gridshed.protocol.session.DeviceSession;
import io.gridshed.protocol.session.FromNode;

/** The unauthenticated steps of a device's CoAP sessions: hellos, challenges and the report of a lost session. */
final class Handshaker {
    private final DeviceCore core;
    private final NodeLinks links;
    private int connectionId;
    private int lastHelloNumber;

    Handshaker(DeviceCore core, NodeLinks links, int connectionId) {
        this.core = core;
        this.links = links;
        this.connectionId = connectionId;
        // A CoAP stack could take the hellos of a rebooted device for duplicates if they restarted at 0.
        lastHelloNumber = core.runtime.random.nextInt(DeviceEndpoint.MAX_HELLO_NUMBER);
    }

    /** Returns the hello's number. */
    int sendHello(NodeLink link, NodeAddress node) {
        lastHelloNumber = (lastHelloNumber + 1) % DeviceEndpoint.MAX_HELLO_NUMBER;
        boolean holdsCurtailment = core.shadow.holdsCurtailment();
        DeviceEndpoint.writeHello(
                core.getCredentials().deviceId(),
                connectionId,
                link.sessionNumber,
                lastHelloNumber,
                /* isUrgent= */ links.isPrimary(link) && (holdsCurtailment || core.shadow.hasUnconfirmedToken()),
                /* requestsToken= */ holdsCurtailment,
                core.runtime.output);
        core.platform.sendDatagram(node, MessageKind.HELLO, core.runtime.output);
        return lastHelloNumber;
    }

    void receiveChallenge(NodeLink link, FromNode.HelloReply reply, long nowMillis) {
        if ((link.session == null && link.isOutstanding(reply.helloNumber()))
                || links.tryMoveToCandidate(link, reply.helloNumber(), nowMillis)) {
            openSession(link, reply.challenge());
            link.scheduleExchange(nowMillis);
            links.promoteIfDisconnected(link);
        }
    }

    void receiveNoSession(NodeLink link, FromNode.NoSession rejection, long nowMillis) {
        DeviceSession session = link.session;
        boolean isOutstanding = link.isOutstanding(rejection.requestNumber())
                || (links.isPrimary(link) && links.isConnected() && core.uploader.hasPendingUpload());
        if (session == null || !isOutstanding) {
            return;
        }
        links.resetSession(link, nowMillis);
        if (rejection.challenge() != null) {
            openSession(link, rejection.challenge());
        }
        // An established session ends when its node restarts. A new one that is refused means a wrong key.
        if (!session.isEstablished()) {
            links.recordRefusal(link, 0, nowMillis);
        } else if (links.isConnected()) {
            // The whole cell may have restarted. The primaries' handshakes then precede those of the standbys.
            link.scheduleExchange(nowMillis + core.runtime.addJitter(core.runtime.settings.keepaliveMillis() / 2));
            links.requestSync(nowMillis);
        } else {
            links.promoteIfDisconnected(link);
        }
    }

    private void openSession(NodeLink link, Challenge challenge) {
        AgentRuntime runtime = core.runtime;
        links.recordChallenge();
        link.candidateNode = null;
        link.session = runtime.endpoint.openSession(
                core.getCredentials().key(), challenge, connectionId, link.sessionNumber, runtime.random.nextLong());
    }

    void transferState(AgentRecords records) {
        connectionId = records.transferInt(connectionId);
        lastHelloNumber = records.transferInt(lastHelloNumber);
    }
}
