package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.AgentSettings;
import io.gridshed.gateway.shard.GatewayCounter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlotAssignmentTest {
    @Test
    void assignsASlotOnlyToADeviceThatHasAuthenticated() {
        var cell = new SimulatedCell(1, AgentSettings.DEFAULTS, Map.of());
        cell.log.revokeKey(0);
        cell.runFor(20_000);
        assertThat(cell.sumCounter(GatewayCounter.MESSAGES_UNAUTHORIZED)).isPositive();
        assertThat(cell.nodes).allMatch(node -> node.core.getShards().layout().findSlot(0) < 0);

        cell.devices.set(0, cell.createDevice(0, 1));
        cell.runFor(20_000);

        assertThat(cell.devices.getFirst().agent.isConnected()).isTrue();
        assertThat(cell.nodes).anyMatch(node -> node.core.getShards().layout().findSlot(0) >= 0);
    }
}
