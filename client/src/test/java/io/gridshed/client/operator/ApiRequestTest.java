package io.gridshed.client.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.http.MediaTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiRequestTest {
    @Test
    void allowsAnUploadAnHourButItsResponseOnlyAMinuteOfSilence(@TempDir Path directory) throws IOException {
        ApiRequest upload = ApiRequest.createRequest("POST", "/v1/exemption-imports")
                .withFile(MediaTypes.CSV, Files.createFile(directory.resolve("medical.csv")));

        assertThat(upload.attemptTimeout()).isEqualTo(Duration.ofHours(1));
        assertThat(upload.getIdleTimeout()).isEqualTo(Duration.ofMinutes(1));
    }
}
