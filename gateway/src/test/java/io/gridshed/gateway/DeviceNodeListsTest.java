package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.gateway.digest.DigestExchange;
import io.gridshed.gateway.digest.SimulatedDigestStreams;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any firmware keeps sessions with the two nodes of its list that it ranks highest. */
class DeviceNodeListsTest {
    private static final int DEVICE_COUNT = 2000;
    private static final int ZONE_COUNT = 3;

    private final SimulatedClock clock = new SimulatedClock();
    private final DeviceRegistry registry =
            new MemoryControlLog(clock, DEVICE_COUNT).getCommittedState().getRegistry();
    private final List<DigestExchange> exchanges = new ArrayList<>();
    private final List<SimulatedDigestStreams> streams = new ArrayList<>();
    private NodeList nodeList;
    private Set<Integer> isolatedNodeIndexes = Set.of();

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 6, 30})
    void selectsTwoReplicasInDifferentZones(int nodeCount) {
        startNodes(nodeCount, ZONE_COUNT);

        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            List<Integer> sessionNodes = findSessionNodes(deviceIndex);
            assertThat(sessionNodes)
                    .extracting(nodeIndex -> nodeIndex % ZONE_COUNT)
                    .doesNotHaveDuplicates();
            assertThat(sessionNodes)
                    .isSubsetOf(Ints.asList(NodeRanks.listNodeIndexes(
                            exchanges.getFirst().getRanks().getReplicaMask(deviceIndex))));
            assertThat(sessionNodes.getFirst()).isEqualTo(rankNodes(deviceIndex, NodeList.ALL_NODES)[0]);
        }
    }

    @Test
    void partitionsDevicesAsWithoutZones() {
        startNodes(12, ZONE_COUNT);
        var random = new SplittableRandom(1);

        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            int nodeMask = random.nextInt(1, 1 << 12);
            assertThat(exchanges.getFirst().getRanks().findBestNode(deviceIndex, nodeMask))
                    .isEqualTo(rankNodes(deviceIndex, nodeMask)[0]);
        }
    }

    @Test
    void listsAllNodesOfASingleZone() {
        startNodes(3, 1);

        assertThat(countChangedLists()).isZero();
    }

    @Test
    void omitsALostZoneAfterADelayAndUntilItReturns() {
        startNodes(6, ZONE_COUNT);
        long changedCount = countChangedLists();
        assertThat(changedCount).isCloseTo(DEVICE_COUNT / 5, withinPercentage(15));

        exchangeDigests(25, Set.of(1, 4));
        assertThat(countChangedLists()).isEqualTo(changedCount);

        exchangeDigests(10, Set.of(1, 4));
        for (int deviceIndex = 0; deviceIndex < DEVICE_COUNT; deviceIndex++) {
            assertThat(findSessionNodes(deviceIndex))
                    .extracting(nodeIndex -> nodeIndex % ZONE_COUNT)
                    .containsExactlyInAnyOrder(0, 2);
        }

        exchangeDigests(10, Set.of());
        assertThat(countChangedLists()).isEqualTo(changedCount);
    }

    @Test
    void omitsNoNodeAfterItsOwnIsolation() {
        startNodes(3, ZONE_COUNT);

        exchangeDigests(60, Set.of(0));

        assertThat(countChangedLists()).isZero();
    }

    private void startNodes(int nodeCount, int zoneCount) {
        nodeList = new NodeList(IntStream.range(0, nodeCount)
                .mapToObj(index -> new NodeAddress("node" + index, 1, 2, 3))
                .toList());
        List<NodeAddress> nodes = nodeList.getNodes();
        Map<NodeAddress, String> zonesByNode = Maps.toMap(nodes, node -> "zone" + nodes.indexOf(node) % zoneCount);
        for (NodeAddress node : nodes) {
            exchanges.add(new DigestExchange(new NodeRanks(nodeList, zonesByNode, node, registry), clock));
            streams.add(new SimulatedDigestStreams(exchanges.getLast()));
        }
        exchangeDigests(5, Set.of());
    }

    private void exchangeDigests(int durationSeconds, Set<Integer> isolatedIndexes) {
        isolatedNodeIndexes = isolatedIndexes;
        for (int second = 0; second < durationSeconds; second++) {
            for (int nodeIndex = 0; nodeIndex < streams.size(); nodeIndex++) {
                for (int peerIndex = 0; peerIndex < streams.size(); peerIndex++) {
                    List<Integer> endpoints = List.of(nodeIndex, peerIndex);
                    streams.get(nodeIndex).renewSubscription(exchanges.get(peerIndex), (_, delivery) -> {
                        if (Collections.disjoint(endpoints, isolatedNodeIndexes)) {
                            clock.scheduleTask(10, delivery);
                        }
                    });
                }
                streams.get(nodeIndex).sendDigestsIfDue(clock.getElapsedMillis());
            }
            clock.advanceBy(1000);
        }
    }

    private long countChangedLists() {
        return IntStream.range(0, DEVICE_COUNT)
                .mapToObj(exchanges.getFirst().getDeviceNodeLists()::getNodeList)
                .filter(list -> !list.equals(nodeList))
                .count();
    }

    private List<Integer> findSessionNodes(int deviceIndex) {
        NodeList list = exchanges.getFirst().getDeviceNodeLists().getNodeList(deviceIndex);
        return IntStream.range(0, 2)
                .mapToObj(rank ->
                        nodeList.getNodes().indexOf(list.getRankedNode(registry.getDeviceId(deviceIndex), rank)))
                .toList();
    }

    private int[] rankNodes(int deviceIndex, int nodeMask) {
        return nodeList.rankNodes(registry.getDeviceId(deviceIndex), nodeMask, 1);
    }
}
