package io.gridshed.center.openadr;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.center.imports.FileUpload;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.ColumnMapping;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A center that is lost with acknowledged requests which its archive lacks. */
class RestoredKeysTest {
    @Test
    void answersTheReplayOfAnExemptionWithTheSameExemption(@TempDir Path directory) throws IOException {
        try (var center = new TestCenter(directory, "client_name: gridshed")) {
            importDevice(center);
            Path backup = center.createBackup();
            OperationResponse original = addExemption(center);
            center.stopAfterDeliveries();

            center.restoreBackup(backup);

            assertThat(addExemption(center).exemptionId()).isEqualTo(original.exemptionId());
        }
    }

    private static OperationResponse addExemption(TestCenter center) {
        var request = new ExemptionRequest(null, List.of("d1"), null, "Life support", null, null);
        return TestCenter.waitUntil()
                .until(
                        () -> center.services.exemptions().addExemption(new Caller("admin", "exempt"), request),
                        response -> response.outcome() == Outcome.ACKNOWLEDGED);
    }

    static void importDevice(TestCenter center) throws IOException {
        var options = new FileUpload.Options(
                new Caller("admin", "import"), "devices.csv", false, ColumnMapping.EMPTY, null, List.of());
        byte[] file = "device_id,region,device_type,rated_kw,home_id\nd1,north,thermostat,3,h1\n".getBytes(UTF_8);
        center.services
                .importer()
                .importDevices(
                        new FileUpload(options, new ByteArrayInputStream(file)), OutputStream.nullOutputStream());
    }
}
