package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MqttFallbackTest extends AgentTestBase {
    @Test
    void runsAnEventOverMqttAlone() {
        connectOverMqtt();
        region.setCurtailment();
        region.getNode(0).publishDesired();
        assertThat(network.runUntil(this::hasConfirmedDesired, 1000)).isEqualTo(80);
        assertThat(home.curtailment).isEqualTo(region.desired);

        region.setRelease(0);
        network.runFor(140_000);
        assertThat(home.curtailment).isNull();
        assertThat(region.storedReadings).hasSize(1);
        assertThat(region.getNodes()).allMatch(node -> node.receivedKinds.isEmpty());
    }

    @Test
    void fallsBackWhileUdpIsBlocked() {
        home.blocksUdp = true;
        home.bootDevice();
        home.enableMqtt(false);
        region.setCurtailment();
        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(12_000);

        home.blocksUdp = false;
        network.runFor(60_000);
        assertThat(home.mqttNode).isNull();
        assertThat(home.agent.isConnected()).isTrue();
        assertThat(home.endTimes).isEmpty();
    }

    @Test
    void opensNoConnectionWhileOneNodeAnswersOverUdp() {
        home.bootDevice();
        home.enableMqtt(false);
        region.getNode(0).isUp = false;
        region.getNode(2).isUp = false;
        assertThat(network.runUntil(() -> home.mqttNode != null, 600_000)).isEqualTo(600_000);
    }

    @Test
    void leavesSilentNode() {
        connectOverMqtt();
        region.getNode(0).isUp = false;
        region.setCurtailment();
        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(36_000);
        assertThat(home.mqttNode).isEqualTo(region.getNode(1));
    }

    @Test
    void leavesUnavailableNode() {
        connectOverMqtt();
        region.getNode(0).isAvailable = false;
        region.setCurtailment();
        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(28_000);
    }

    @Test
    void staysConnectedWhileItsSyncsArePostponed() {
        connectOverMqtt();
        region.getNode(0).isAvailable = false;
        region.getNode(0).retryAfterMillis = 25_000;

        assertThat(network.runUntil(() -> !region.getNode(0).equals(home.mqttNode), 200_000))
                .isEqualTo(200_000);
    }

    @Test
    void reconnectsAfterTheConnectionIsClosed() {
        connectOverMqtt();
        region.setCurtailment();
        home.dropMqttConnection();
        assertThat(network.runUntil(home.agent::isCurtailing, 60_000)).isLessThan(1200);
    }

    /** The test's network loses a connection attempt for good, so one connect timeout of 10 s is part of the delay. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 107_000, 114_000, 121_000, 128_000})
    void keepsItsBackoffShortWhileCurtailed(int outageMillis) {
        region.setCurtailment();
        connectOverMqtt();
        home.isOnline = false;
        network.runFor(outageMillis);

        region.setRelease(0);
        home.isOnline = true;

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 60_000)).isBetween(1L, 11_500L);
    }

    @Test
    void followsRedirect() {
        connectOverMqtt();
        var destination = new TestRegion(network, "x");
        region.redirectTarget = destination.nodeList;
        network.runFor(27_000);
        assertThat(home.mqttNode).isEqualTo(destination.getNode(0));
    }

    private void connectOverMqtt() {
        home.bootDevice();
        home.enableMqtt(true);
        network.runFor(1000);
        assertThat(home.agent.isConnected()).isTrue();
    }
}
