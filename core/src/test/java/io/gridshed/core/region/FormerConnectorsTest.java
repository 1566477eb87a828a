package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.device.ExpiryEnforcer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FormerConnectorsTest {
    @Test
    void keepsTheLastDepartureFromEachConnectorInASnapshot() {
        RegionFixture region = RegionFixture.createRegion(1, 1);
        for (String connector : List.of("a", "b", "a", "c", "d", "c")) {
            region.enrollDevices(List.of(RegionFixture.createDevice(0)
                    .setConnector(connector)
                    .setExpiryEnforcer(ExpiryEnforcer.VENDOR.ordinal())
                    .build()));
            region.advanceBy(Duration.ofSeconds(1));
        }
        var restored = new RegionStateMachine();

        restored.restoreSnapshot(region.state.captureSnapshot().iterator());

        assertThat(restored.getRegistry().getFormerConnectors(0))
                .isEqualTo(Map.of("b", START_MILLIS + 2000, "a", START_MILLIS + 3000, "d", START_MILLIS + 5000));
    }
}
