package io.gridshed.client.operator;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.gridshed.files.format.Checks;
import java.util.List;

/**
 * A request to move the listed devices, or all of some feeders and substations, to {@code destinationRegion}. Devices that
 * are already there stay as they are.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record MoveRequest(
        List<String> deviceIds, String destinationRegion, List<String> feeders, List<String> substations) {
    public MoveRequest {
        deviceIds = Checks.normalizeIds("device_ids", deviceIds);
        feeders = Checks.normalizeNames("feeders", feeders);
        substations = Checks.normalizeNames("substations", substations);
        boolean hasLabels = !feeders.isEmpty() || !substations.isEmpty();
        Checks.checkInput(hasLabels || !deviceIds.isEmpty(), "device_ids must list at least one device");
        Checks.checkInput(
                !hasLabels || deviceIds.isEmpty(), "device_ids cannot be combined with feeders or substations");
        Checks.checkPresent("destination_region", destinationRegion);
    }

    public MoveRequest(List<String> deviceIds, String destinationRegion) {
        this(deviceIds, destinationRegion, List.of(), List.of());
    }
}
