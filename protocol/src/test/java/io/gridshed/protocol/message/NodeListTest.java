package io.gridshed.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeListTest {
    private static final NodeList THREE_NODES = NodeList.parseNodes("c:4/5/6 a:4/5/6 b:4/5/6");

    @Test
    void hasVersionThatIgnoresOrder() {
        assertThat(NodeList.parseNodes("a:4/5/6  b:4/5/6 c:4/5/6").getVersion()).isEqualTo(THREE_NODES.getVersion());
        assertThat(NodeList.parseNodes("a:4/5/6 b:4/5/6").getVersion()).isNotEqualTo(THREE_NODES.getVersion());
    }

    @Test
    void parsesIpv6Address() {
        assertThat(NodeAddress.parseAddress("2001:db8::1:4/5/6")).isEqualTo(new NodeAddress("2001:db8::1", 4, 5, 6));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a", "a:4", "a:4/5/0", "a:4/5/70000", ":4/5/6", "4/5/6"})
    void refusesMalformedAddress(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> NodeList.parseNodes(text));
    }

    @Test
    void spreadsPairsOfPrimaryAndStandbyEvenly() {
        Map<String, Integer> counts = new HashMap<>();
        for (int index = 0; index < 12_000; index++) {
            counts.merge(
                    THREE_NODES.getRankedNode("d" + index, 0).host()
                            + THREE_NODES.getRankedNode("d" + index, 1).host(),
                    1,
                    Integer::sum);
        }
        assertThat(counts)
                .containsOnlyKeys("ab", "ac", "ba", "bc", "ca", "cb")
                .allSatisfy((_, count) -> assertThat(count).isBetween(1850, 2150));
    }

    @Test
    void movesOnlyTheDevicesThatPreferAnAddedNode() {
        NodeList fourNodes = NodeList.parseNodes(THREE_NODES + " d:4/5/6");
        for (int index = 0; index < 1000; index++) {
            String deviceId = "d" + index;
            int rank = fourNodes.getRankedNode(deviceId, 0).host().equals("d") ? 1 : 0;
            assertThat(fourNodes.getRankedNode(deviceId, rank)).isEqualTo(THREE_NODES.getRankedNode(deviceId, 0));
        }
    }
}
