package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.config.ClusterConfig;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadingModelTest {
    @Test
    @ExpectedToFail(
            value =
                    "The model excuses every moved device of a region that was rebuilt, also if the move came after the rebuild",
            withExceptions = AssertionError.class)
    void excusesNoDeviceThatFirstMovedAfterTheRebuild() {
        var registry = new RegistryModel();
        var readings = new ReadingModel(registry);
        registry.addWrite(new Operation(ClusterConfig.CENTER, 0), "d1", RegistryModel.REGION, "north");
        readings.addRebuild("north", 100_000_000);
        registry.addWrite(new Operation(ClusterConfig.CENTER, 900_000_000), "d1", RegistryModel.REGION, "south");

        assertThat(readings.hasLostOwnershipHistory("d1")).isFalse();
    }
}
