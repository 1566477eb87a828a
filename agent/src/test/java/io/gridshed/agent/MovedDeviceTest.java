package io.gridshed.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A curtailed device whose bootstrap nodes are those of its former region. */
class MovedDeviceTest extends AgentTestBase {
    private TestRegion destination;

    static Stream<Arguments> listCases() {
        return IntStream.of(110_000, 200_000, 205_000, 210_000, 215_000, 300_000)
                .boxed()
                .flatMap(
                        outageMillis -> Stream.of(Arguments.of(false, outageMillis), Arguments.of(true, outageMillis)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void reachesItsRegionWhoseFirstNodeIsDown(boolean usesMqtt, int outageMillis) {
        moveAndCurtail(usesMqtt);
        destination.getNode(0).isUp = false;
        home.isOnline = false;
        network.runFor(outageMillis);

        destination.setRelease(0);
        home.isOnline = true;

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 120_000)).isLessThan(35_000);
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void returnsToItsRegionWhileTheFormerOneStaysDown(boolean usesMqtt, int outageMillis) {
        moveAndCurtail(usesMqtt);
        network.nodes.values().forEach(node -> node.isUp = false);
        network.runFor(outageMillis);

        destination.setRelease(0);
        destination.getNodes().forEach(node -> node.isUp = true);

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 120_000)).isLessThan(25_000);
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void findsTheOneBootstrapNodeThatIsLeft(boolean usesMqtt, int outageMillis) {
        moveAndCurtail(usesMqtt);
        network.nodes.values().forEach(node -> node.isUp = false);
        network.runFor(outageMillis);

        region.redirectTarget = null;
        region.desired = DesiredState.createIdle(new SequenceNumber(3, 1));
        region.getNode(2).isUp = true;
        network.runFor(300_000);

        assertThat(home.agent.getAppliedSequenceNumber().epoch()).isEqualTo(3);
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void returnsToTheRegionThatCurtailsItAfterARedirectToOneThatIsDown(boolean usesMqtt, int outageMillis) {
        moveAndCurtail(usesMqtt);
        var third = new TestRegion(network, "p", "q", "r");
        third.getNodes().forEach(node -> node.isUp = false);
        region.redirectTarget = third.nodeList;
        destination.getNodes().forEach(node -> node.isUp = false);
        network.runFor(outageMillis);

        destination.setRelease(0);
        destination.getNodes().forEach(node -> node.isUp = true);

        assertThat(network.runUntil(() -> !home.agent.isCurtailing(), 120_000)).isLessThan(100_000);
    }

    @Test
    void uploadsOverMqttWhileUdpIsBlocked() {
        destination = new TestRegion(network, "x", "y", "z");
        region.redirectTarget = destination.nodeList;
        home.blocksUdp = true;
        home.bootDevice();
        home.enableMqtt(/* isOnlyTransport= */ false);

        network.runFor(3_600_000);

        assertThat(destination.storedReadings).hasSizeGreaterThan(50);
        assertThat(region.storedReadings).isEmpty();
    }

    private void moveAndCurtail(boolean usesMqtt) {
        destination = new TestRegion(network, "x", "y", "z");
        destination.setCurtailment();
        region.redirectTarget = destination.nodeList;
        home.bootDevice();
        if (usesMqtt) {
            home.enableMqtt(/* isOnlyTransport= */ true);
        }
        network.runFor(10_000);
        assertThat(home.agent.isCurtailing()).isTrue();
    }
}
