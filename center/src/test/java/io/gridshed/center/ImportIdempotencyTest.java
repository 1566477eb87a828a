package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.DEVICE_HEADER;
import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.service.Caller;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports that use an idempotency key again. */
class ImportIdempotencyTest {
    @Test
    @ExpectedToFail(value = "An import's key is stored per file", withExceptions = AssertionError.class)
    void refusesTheKeyOfADeviceImportForAnotherFile(@TempDir Path directory) throws IOException {
        try (var cluster = new RegistryCluster(directory)) {
            Caller caller = createCaller();
            importDevices(cluster.services, caller, DEVICE_HEADER + "d1,north,thermostat,3,h1");

            assertThatThrownBy(
                            () -> importDevices(cluster.services, caller, DEVICE_HEADER + "d2,north,thermostat,3,h2"))
                    .hasMessageContaining("was used for a different request");
        }
    }
}
