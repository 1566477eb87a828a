package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.gateway.shard.DeviceLink;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SyncRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReliableLinkTest {
    @Test
    void repeatsAnUnconfirmedPushOnlyAfterALongTimeoutThatDoubles() {
        var cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of());
        cell.unreachableDeviceCount = 1;
        cell.runFor(1000);
        List<Long> pushMillis = new ArrayList<>();
        var link = new DeviceLink() {
            @Override
            public void sendPush(int deviceIndex, DesiredStateView state, long deliverByMillis, long deadlineNanos) {
                pushMillis.add(cell.clock.getElapsedMillis());
            }

            @Override
            public boolean isReliable() {
                return true;
            }
        };
        var applied =
                cell.log.getCommittedState().getShadows().getDesiredState(0).sequenceNumber();
        var request = new SyncRequest(new DeviceStatus(applied, false, false, 0, 0, 0, 0), true, false, 50, 0, 0, null);
        cell.nodes.getFirst().core.getShards().getOwner(0).handleSync(0, 0, request, link, (_, _) -> {});
        cell.runFor(1000);

        cell.log.curtailAllDevices("E1");
        cell.runFor(3000);

        assertThat(pushMillis).hasSize(3);
        assertThat(pushMillis.get(1) - pushMillis.get(0)).isBetween(590L, 610L);
        assertThat(pushMillis.get(2) - pushMillis.get(1)).isBetween(1190L, 1210L);
    }
}
