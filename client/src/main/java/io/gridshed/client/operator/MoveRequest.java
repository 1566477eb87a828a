package io.gridshed.client.operator;

import java.util.List;

/** A request to move devices to {@code destinationRegion}. Devices that are already there stay as they are. */
public record MoveRequest(List<String> deviceIds, String destinationRegion) {
    public MoveRequest {
        deviceIds = Checks.normalizeIds("device_ids", deviceIds);
        Checks.checkInput(!deviceIds.isEmpty(), "device_ids must list at least one device");
        Checks.checkPresent("destination_region", destinationRegion);
    }
}
