package io.gridshed.client.operator;

import io.gridshed.files.format.Checks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the devices whose credentials are exported. An absent field does not restrict. */
public record CredentialsRequest(
        @Nullable String region, @Nullable List<String> deviceIds) {
    public CredentialsRequest {
        if (deviceIds != null) {
            deviceIds = Checks.normalizeIds("device_ids", deviceIds);
        }
    }
}
