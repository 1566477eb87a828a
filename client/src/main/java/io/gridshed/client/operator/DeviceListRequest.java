package io.gridshed.client.operator;

import io.gridshed.files.format.Checks;
import java.util.List;

/** The devices to remove, or whose keys to rotate. */
public record DeviceListRequest(List<String> deviceIds) {
    public DeviceListRequest {
        deviceIds = Checks.normalizeIds("device_ids", deviceIds);
        Checks.checkInput(!deviceIds.isEmpty(), "device_ids must list at least one device");
    }
}
