package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;

/** One home and a region of three nodes. */
abstract class AgentTestBase {
    static final AgentSettings SETTINGS = AgentSettings.DEFAULTS.withReadingIntervalSeconds(60);

    TestNetwork network;
    TestRegion region;
    TestHome home;

    AgentTestBase() {
        createWorld(1, SETTINGS);
    }

    final void createWorld(long seed, AgentSettings settings) {
        network = new TestNetwork(seed);
        region = new TestRegion(network, "a", "b", "c");
        home = new TestHome(network, settings, region.nodeList);
    }

    final void connectHome() {
        home.bootDevice();
        network.runFor(1000);
        assertThat(home.agent.isConnected()).isTrue();
    }

    final void pushFromPrimary() {
        region.getNode(0).pushDesired();
        network.runFor(100);
    }

    final void connectAndCurtail() {
        connectHome();
        region.setCurtailment();
        pushFromPrimary();
        assertThat(home.curtailment).isEqualTo(region.desired);
    }

    final boolean hasConfirmedDesired() {
        return region.lastStatus != null
                && region.lastStatus.appliedSequenceNumber().equals(region.desired.sequenceNumber());
    }

    final long countReceived(MessageKind kind) {
        return region.getNodes().stream()
                .mapToLong(node -> node.countReceived(kind))
                .sum();
    }
}
