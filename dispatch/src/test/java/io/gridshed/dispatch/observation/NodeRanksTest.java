package io.gridshed.dispatch.observation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.device.DeviceTable;
import io.gridshed.registry.device.DeviceTableView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeRanksTest {
    private static final int NODE_COUNT = 7;
    private static final int DEVICE_COUNT = 2000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void findsThePartitionThatDevicesChooseForEverySetOfNodes(int zoneCount) {
        var table = new DeviceTable();
        for (int index = 0; index < DEVICE_COUNT; index++) {
            var _ = table.getDeviceIds().addId("d" + index);
        }
        table.publishDevices();
        var nodeList = new NodeList(IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> new NodeAddress("node" + index, 1, 2, 3))
                .toList());
        List<NodeAddress> nodes = nodeList.getNodes();
        var ranks = new NodeRanks(
                nodeList,
                Maps.toMap(nodes, node -> "z" + nodes.indexOf(node) % zoneCount),
                nodes.getFirst(),
                new DeviceTableView(() -> table));

        IntStream.range(0, 1 << NODE_COUNT)
                .filter(nodeMask -> NodeRanks.containsNode(nodeMask, 0))
                .forEach(nodeMask -> assertThat(ranks.getLocalPartition(nodeMask)
                                .findDevices()
                                .get()
                                .toArray())
                        .isEqualTo(IntStream.range(0, DEVICE_COUNT)
                                .filter(index -> nodeList.rankNodes("d" + index, nodeMask, 1)[0] == 0)
                                .toArray()));
    }
}
