package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.ReleaseToken;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.session.FromNode;
import org.junit.jupiter.api.Test;

class ReleaseTokenTest extends AgentTestBase {
    private static final int ONE_WAY_DELAY_MILLIS = 40;

    ReleaseTokenTest() {
        region.getNodes().forEach(node -> node.issuesTokens = true);
    }

    @Test
    void firstDatagramToRestartedNodeEndsCurtailmentAndSecondConfirms() {
        connectAndCurtail();
        long helloCount = countReceived(MessageKind.HELLO);

        restartNodesAndAssertRelease();

        assertThat(countReceived(MessageKind.HELLO)).isEqualTo(helloCount);
    }

    @Test
    void challengeEndsCurtailmentOfDeviceThatGaveUpItsSessions() {
        connectAndCurtail();
        stopNodes();
        network.runFor(400_000);
        assertThat(home.agent.isCurtailing()).isTrue();

        restartNodesAndAssertRelease();
    }

    @Test
    void restartWithoutCancelKeepsCurtailmentAndSequenceNumber() {
        connectAndCurtail();

        region.getNodes().forEach(TestNode::restartProcess);

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 60_000)).isEqualTo(60_000);
        assertThat(home.agent.isConnected()).isTrue();
        assertThat(home.agent.getAppliedSequenceNumber()).isEqualTo(region.desired.sequenceNumber());
    }

    @Test
    void replayedTokenDoesNotEndNewerCurtailment() {
        ReleaseToken earlierToken = ReleaseToken.fromState(region.desired);
        connectAndCurtail();

        deliverToken(earlierToken);
        deliverToken(new ReleaseToken(new SequenceNumber(0, 1_000_000), 0));

        assertThat(home.agent.isCurtailing()).isTrue();
    }

    @Test
    void olderCurtailmentDoesNotResumeAfterTokenAndReboot() {
        connectAndCurtail();
        DesiredState curtailment = region.desired;
        region.setRelease(0);
        deliverToken(ReleaseToken.fromState(region.desired));

        region.desired = curtailment;
        connectHome();
        pushFromPrimary();

        assertThat(home.agent.isCurtailing()).isFalse();
    }

    @Test
    void rampEndsCurtailmentAtItsReleaseTime() {
        assertThat(measureCurtailmentAfterRamp(60_000)).isBetween(58_000L, 60_000L);
    }

    @Test
    void rampDoesNotExtendLease() {
        assertThat(measureCurtailmentAfterRamp(2 * TestRegion.LEASE_MILLIS)).isLessThan(TestRegion.LEASE_MILLIS);
    }

    /** A token names no event, so only the sync that confirms it shows whose ramp it is. */
    @Test
    void doesNotFollowTheRampOfAnotherEventFromAToken() {
        connectAndCurtail();

        region.eventId = "E2";
        region.setRelease(network.nowMillis + 300_000);
        for (TestNode node : region.getNodes()) {
            node.issuesTokens = true;
            node.restartProcess();
        }
        network.runFor(40_000);

        assertThat(home.appliedStates).doesNotContain(region.desired);
        assertThat(home.curtailment).isNull();
    }

    private long measureCurtailmentAfterRamp(long rampMillis) {
        connectAndCurtail();
        stopNodes();
        region.setRelease(network.nowMillis + rampMillis);
        deliverToken(ReleaseToken.fromState(region.desired));
        return network.runUntil(() -> !home.agent.isCurtailing(), 2 * rampMillis);
    }

    private void restartNodesAndAssertRelease() {
        region.getNodes().forEach(TestNode::restartProcess);
        region.setRelease(0);
        int previousCount = countReceivedDatagrams();
        network.runUntil(() -> countReceivedDatagrams() > previousCount, 60_000);

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 60_000)).isEqualTo(ONE_WAY_DELAY_MILLIS);
        assertThat(network.runUntil(this::hasConfirmedDesired, 60_000)).isEqualTo(ONE_WAY_DELAY_MILLIS);
    }

    private int countReceivedDatagrams() {
        return region.getNodes().stream()
                .mapToInt(node -> node.receivedKinds.size())
                .sum();
    }

    private void stopNodes() {
        region.getNodes().forEach(node -> node.isUp = false);
    }

    private void deliverToken(ReleaseToken token) {
        home.callAgent(nowMillis -> home.agent.receiveMessage(new FromNode.NoSession(0, 0, token, null), nowMillis));
    }
}
