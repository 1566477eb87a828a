package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoapSessionsTest extends AgentTestBase {
    @Test
    void keepsStaggeredSessionsWithItsTwoHighestRankedNodes() {
        connectHome();
        region.getNodes().forEach(node -> node.receivedKinds.clear());
        network.runUntil(() -> region.getNode(0).countReceived(MessageKind.SYNC) == 2, 60_000);
        region.getNode(1).receivedKinds.clear();

        assertThat(network.runUntil(() -> region.getNode(1).countReceived(MessageKind.SYNC) == 1, 60_000))
                .isEqualTo(12_500);
        assertThat(network.runUntil(() -> region.getNode(0).countReceived(MessageKind.SYNC) == 3, 60_000))
                .isEqualTo(12_500);
        assertThat(region.getNode(0).isPrimary).isTrue();
        assertThat(region.getNode(1).isPrimary).isFalse();
        assertThat(region.getNode(2).receivedKinds).isEmpty();
    }

    @Test
    void staysReachableAndExpectsAReplyToEveryKeepaliveOfItsPrimary() {
        home.routerTimeoutMillis = 30_000;
        connectHome();
        network.runFor(100_000);
        int syncCount = home.completedSyncCount;
        network.runFor(1_000_000);
        assertThat(home.completedSyncCount - syncCount).isEqualTo(40);

        region.setCurtailment();
        pushFromPrimary();
        assertThat(hasConfirmedDesired()).isTrue();
        network.runFor(25_000);
        syncCount = home.completedSyncCount;
        network.runFor(100_000);
        assertThat(home.completedSyncCount - syncCount)
                .as("replies while curtailed")
                .isEqualTo(4);
    }

    @Test
    void staysReachableWhileItReplacesAFailedPrimary() {
        home.routerTimeoutMillis = 30_000;
        connectHome();
        region.getNode(0).isUp = false;
        for (int step = 0; step < 23; step++) {
            network.runFor(5000);
            region.desired = DesiredState.createIdle(new SequenceNumber(1, 100 + step));
            region.getNode(1).pushDesired();
            assertThat(network.runUntil(this::hasConfirmedDesired, 1000)).isLessThanOrEqualTo(80);
        }
        assertThat(region.getNode(1).isPrimary).isTrue();
        assertThat(region.getNode(2).createPush()).isNotNull();
    }

    @Test
    void leavesFailedPrimaryAfterOneUnansweredUpload() {
        for (int seed = 1; seed <= 8; seed++) {
            createWorld(seed, SETTINGS.withReadingIntervalSeconds(5));
            connectHome();
            network.runFor(30_000);
            region.getNode(0).isUp = false;
            assertThat(network.runUntil(() -> region.getNode(1).isPrimary, 120_000))
                    .isLessThan(35_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 480000", "true, 180000"})
    void replacesFailedStandby(boolean isCurtailed, int expectedMillis) {
        if (isCurtailed) {
            connectAndCurtail();
        } else {
            connectHome();
        }
        network.runFor(200_000);
        region.getNode(1).isUp = false;

        assertThat(network.runUntil(() -> region.getNode(2).createPush() != null, 1_000_000))
                .isLessThan(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"false, false, 33000", "true, false, 33000", "false, true, 20000", "true, true, 20000"})
    void findsAThirdNodeAfterLosingBothOfItsOwn(boolean hasProbeSocket, boolean isCurtailed, int maxDelayMillis) {
        for (int seed = 1; seed <= 50; seed++) {
            createWorld(seed, SETTINGS);
            region.requestIntervalMillis = 60_000;
            home.hasProbeSocket = hasProbeSocket;
            if (isCurtailed) {
                connectAndCurtail();
            } else {
                connectHome();
            }
            network.runFor(200_000);
            region.getNode(0).isUp = false;
            region.getNode(1).isUp = false;
            region.setRelease(0);

            assertThat(network.runUntil(this::hasConfirmedDesired, 200_000))
                    .as("seed=%d", seed)
                    .isLessThan(maxDelayMillis);
        }
    }

    @Test
    void takesPushFromStandbyWhilePrimaryIsDown() {
        connectHome();
        network.runFor(100_000);
        region.getNode(0).isUp = false;
        region.setCurtailment();
        region.getNode(1).pushDesired();
        assertThat(network.runUntil(this::hasConfirmedDesired, 1000)).isEqualTo(80);
    }

    @Test
    void confirmsStateFromSyncReplyAtOnce() {
        connectHome();
        region.setCurtailment();
        network.runUntil(home.agent::isCurtailing, 30_000);
        assertThat(network.runUntil(this::hasConfirmedDesired, 30_000)).isEqualTo(40);
    }

    @Test
    void syncsInOneRoundTripWhenItsLinkReturns() {
        connectHome();
        home.setLinkUp(false);
        network.runFor(100_000);
        region.setCurtailment();
        home.setLinkUp(true);
        assertThat(network.runUntil(home.agent::isCurtailing, 1000)).isEqualTo(80);
    }

    @Test
    void promotesStandbyIfPrimaryDiedDuringAnOutage() {
        connectHome();
        home.setLinkUp(false);
        region.getNode(0).isUp = false;
        region.setCurtailment();
        home.setLinkUp(true);
        assertThat(network.runUntil(home.agent::isCurtailing, 10_000)).isLessThan(1500);
        assertThat(region.getNode(1).isPrimary).isTrue();
    }

    @Test
    void promotesStandbyAfterOneTimeoutWhenItsLinkReturns() {
        connectHome();
        home.setLinkUp(false);
        region.getNode(0).isUp = false;
        home.setLinkUp(true);
        network.runFor(1000);
        assertThat(region.getNode(1).isPrimary).isTrue();
    }

    @Test
    void retransmitsKeepaliveOnlyAfterSeconds() {
        createWorld(1, SETTINGS.withHeartbeatCount(0));
        connectHome();
        network.runFor(30_000);
        TestNode primary = region.getNode(0);
        primary.receivedKinds.clear();
        network.runUntil(() -> primary.countReceived(MessageKind.SYNC) == 1, 60_000);
        network.runFor(24_000);
        primary.isUp = false;
        network.runFor(1500);
        primary.isUp = true;
        primary.receivedKinds.clear();
        assertThat(network.runUntil(() -> primary.countReceived(MessageKind.SYNC) == 1, 60_000))
                .isBetween(1000L, 5000L);
    }

    @Test
    void promotesStandbyAtOnceIfPrimaryIsUnavailable() {
        connectHome();
        region.getNode(0).isAvailable = false;
        region.setCurtailment();
        home.setLinkUp(true);
        assertThat(network.runUntil(home.agent::isCurtailing, 10_000)).isEqualTo(160);
    }

    @Test
    void repeatsHandshakeInThreeRoundTripsAfterNodeRestart() {
        connectHome();
        region.getNodes().forEach(TestNode::restartProcess);
        region.setCurtailment();
        home.setLinkUp(true);
        assertThat(network.runUntil(home.agent::isCurtailing, 10_000)).isEqualTo(240);
    }

    @Test
    void replacesFailedNodeAndReturnsToItAfterItsRestart() {
        createWorld(1, SETTINGS.withHeartbeatCount(0));
        connectHome();
        region.getNode(0).isUp = false;
        network.runFor(40_000);
        assertThat(region.getNode(1).isPrimary).isTrue();
        // The session survives an overload of half a minute, and is replaced after four routine timeouts.
        assertThat(region.getNode(2).createPush()).isNull();
        network.runFor(40_000);
        assertThat(region.getNode(2).createPush()).isNotNull();

        region.getNode(0).restartProcess();
        network.runFor(1_200_000);

        assertThat(region.getNode(0).isPrimary).isTrue();
        assertThat(region.getNode(1).isPrimary).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {90_000, 95_000, 100_000, 105_000})
    void takesAReleaseSoonAfterAnOutageOfEveryNode(int outageMillis) {
        connectAndCurtail();
        assertReleaseSoonAfterOutage(outageMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"link up", "backlog", "one session"})
    void takesAReleaseAsSoonInEveryState(String state) {
        for (int outageMillis = 60_000; outageMillis < 90_000; outageMillis += 5000) {
            createWorld(
                    outageMillis,
                    switch (state) {
                        case "backlog" -> SETTINGS.withReadingIntervalSeconds(2);
                        case "one session" -> SETTINGS.withSessionCount(1);
                        default -> SETTINGS;
                    });
            connectAndCurtail();
            if (state.equals("link up")) {
                region.getNodes().forEach(node -> node.isUp = false);
                home.setLinkUp(false);
                home.setLinkUp(true);
            }
            assertReleaseSoonAfterOutage(outageMillis);
        }
    }

    private void assertReleaseSoonAfterOutage(int outageMillis) {
        region.getNodes().forEach(node -> node.isUp = false);
        network.runFor(outageMillis);
        assertThat(home.agent.isCurtailing()).isTrue();

        region.setRelease(0);
        for (TestNode node : region.getNodes()) {
            node.restartProcess();
            node.isUp = true;
        }
        assertThat(network.runUntil(this::hasConfirmedDesired, 60_000)).isLessThan(7_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"down", "unavailable", "wrong key", "redirect loop"})
    void backsOffWhileEveryNodeFailsAndRecovers(String fault) {
        connectHome();
        for (TestNode node : region.getNodes()) {
            node.restartProcess();
            node.isUp = !fault.equals("down");
            node.isAvailable = !fault.equals("unavailable");
            node.deviceKey = fault.equals("wrong key") ? new byte[16] : TestHome.KEY;
        }
        region.redirectTarget = fault.equals("redirect loop") ? region.nodeList : null;
        network.runFor(120_000);
        region.getNodes().forEach(node -> node.receivedKinds.clear());
        network.runFor(600_000);
        // Two sessions, each with about one attempt in 20 s, which may include a handshake.
        assertThat(countReceived(MessageKind.HELLO) + countReceived(MessageKind.SYNC))
                .isBetween(20L, 200L);

        region.redirectTarget = null;
        for (TestNode node : region.getNodes()) {
            node.isUp = true;
            node.isAvailable = true;
            node.deviceKey = TestHome.KEY;
        }
        region.setCurtailment();
        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(30_000);
    }

    @Test
    void sendsAtMostTwiceItsIdleRateWhileNoNodeAnswers() {
        connectHome();
        network.runFor(30_000);
        for (TestNode node : region.getNodes()) {
            node.isUp = false;
        }
        int sentCount = home.sentDatagramCount;

        network.runFor(150_000);

        assertThat(home.sentDatagramCount - sentCount).isBetween(12, 24);
    }

    @Test
    void opensItsPrimarySessionFirstAfterARestartOfEveryNode() {
        connectHome();
        region.getNodes().forEach(TestNode::restartProcess);

        network.runUntil(() -> region.getNode(0).createPush() != null, 30_000);

        network.runFor(10_000);
        assertThat(region.getNode(1).createPush()).isNull();
        network.runFor(20_000);
        assertThat(region.getNode(1).createPush()).isNotNull();
    }

    @Test
    void adaptsItsTimeoutToASlowLink() {
        createWorld(1, SETTINGS.withHeartbeatCount(0));
        network.minDelayMillis = 700;
        network.maxDelayMillis = 700;
        home.bootDevice();
        network.runFor(300_000);
        region.getNodes().forEach(node -> node.receivedKinds.clear());
        network.runFor(250_000);

        assertThat(countReceived(MessageKind.SYNC)).isEqualTo(20);
    }

    @Test
    void learnsNodeListFromOneBootstrapNode() {
        home = new TestHome(network, SETTINGS, new NodeList(List.of(region.getNode(2).address)));
        connectHome();
        assertThat(region.getNode(0).createPush()).isNotNull();
    }

    @Test
    void leavesNodesThatAreNoLongerListed() {
        connectHome();
        region.setHosts("x", "y");
        network.runFor(26_000);
        assertThat(region.getNodes()).allMatch(node -> node.createPush() != null);
    }

    @Test
    void followsRedirectAndFallsBackToBootstrapNodes() {
        connectHome();
        var destination = new TestRegion(network, "x", "y", "z");
        destination.desired = DesiredState.createIdle(new SequenceNumber(2, 1));
        region.redirectTarget = destination.nodeList;
        network.runFor(13_000);
        assertThat(home.agent.getAppliedSequenceNumber().epoch()).isEqualTo(2);

        destination.getNodes().forEach(node -> node.isUp = false);
        region.redirectTarget = null;
        region.desired = DesiredState.createIdle(new SequenceNumber(3, 1));
        network.runFor(600_000);
        assertThat(home.agent.getAppliedSequenceNumber().epoch()).isEqualTo(3);
    }

    @Test
    void failsOverWithOneSession() {
        createWorld(1, SETTINGS.withSessionCount(1));
        connectHome();
        assertThat(region.getNode(1).receivedKinds).isEmpty();
        region.getNode(0).isUp = false;
        region.setCurtailment();

        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(32_000);
    }

    @ParameterizedTest
    @CsvSource({
        "true, 30000, 25000",
        "true, 59000, 25000",
        "true, 61000, 50000",
        "true, 180000, 50000",
        "false, 180000, 25000"
    })
    void sharesItsKeepalivesBetweenItsSessionsIfTheRouterAllows(
            boolean hasProbeSocket, int routerTimeoutMillis, int expectedIntervalMillis) {
        home.hasProbeSocket = hasProbeSocket;
        home.routerTimeoutMillis = routerTimeoutMillis;
        connectHome();
        network.runFor(800_000);
        region.getNodes().forEach(node -> node.receivedKinds.clear());
        network.runFor(25L * expectedIntervalMillis);

        assertThat(region.getNode(0).countReceived(MessageKind.SYNC)).isEqualTo(25);
        assertThat(region.getNode(1).countReceived(MessageKind.SYNC)).isEqualTo(25);
        assertThat(home.expiredMappingCount).isZero();
        region.setCurtailment();
        pushFromPrimary();
        assertThat(hasConfirmedDesired()).isTrue();
    }
}
