package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.registry.device.ExpiryEnforcer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FormerConnectorsTest {
    @Test
    void keepsTheLastDepartureFromEachConnectorInASnapshot() {
        CellFixture region = CellFixture.createRegion(1, 1);
        for (String connector : List.of("a", "b", "a", "c", "d", "c")) {
            region.enrollDevices(List.of(CellFixture.createDevice(0)
                    .setConnector(connector)
                    .setExpiryEnforcer(ExpiryEnforcer.VENDOR.ordinal())
                    .build()));
            region.advanceBy(Duration.ofSeconds(1));
        }
        var restored = new CellStateMachine();

        restored.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(restored.getRegistry().getFormerConnectors(0))
                .isEqualTo(Map.of("b", START_MILLIS + 2000, "a", START_MILLIS + 3000, "d", START_MILLIS + 5000));
    }
}
