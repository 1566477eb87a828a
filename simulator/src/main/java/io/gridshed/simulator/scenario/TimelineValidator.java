package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.simulator.fault.ServerSelector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks what steps refer to, so that a mistake is reported before a long run starts. */
final class TimelineValidator {
    private static final List<String> SITE_KEYS = List.of("region", "site", "destination_region", "via_region");

    private final List<String> regions;
    private final List<String> cells;
    private final List<String> zones;
    private final Set<String> stepIds = new HashSet<>();
    private final Set<String> savedNames = new HashSet<>();
    private final List<Double> requestTimes = new ArrayList<>();

    private TimelineValidator(CellMap cellMap, List<String> zones) {
        regions = cellMap.listRegions();
        cells = cellMap.listCells();
        this.zones = zones;
    }

    static void checkSteps(List<Step> steps, double durationSeconds, CellMap cellMap, List<String> zones) {
        var validator = new TimelineValidator(cellMap, zones);
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            try {
                checkArgument(
                        step.atSeconds() <= durationSeconds,
                        "at_s=%s is after duration_s=%s",
                        step.atSeconds(),
                        durationSeconds);
                validator.checkStep(step);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("timeline[" + index + "]: " + e.getMessage(), e);
            }
        }
    }

    private void checkStep(Step step) {
        for (String key : SITE_KEYS) {
            for (JsonNode value : step.source().findValues(key)) {
                checkArgument(
                        regions.contains(value.asText())
                                || (key.equals("site") && value.asText().equals(ClusterConfig.CENTER)),
                        "%s=%s is not in fleet.region_fractions %s",
                        key,
                        value.asText(),
                        regions);
            }
        }
        for (JsonNode value : step.source().findValues("cell")) {
            checkArgument(cells.contains(value.asText()), "cell=%s is not one of %s", value.asText(), cells);
        }
        for (JsonNode value : step.source().findValues("zone")) {
            checkArgument(!zones.isEmpty(), "zone=%s needs cluster.zone_count", value.asText());
            checkArgument(
                    zones.contains(value.asText()) || value.asText().equals(ServerSelector.LEADER_ZONE),
                    "zone=%s is neither leader nor one of %s",
                    value.asText(),
                    zones);
        }
        for (String name : step.getUsedNames()) {
            checkArgument(savedNames.contains(name), "no earlier step has save_as=%s", name);
        }
        checkArgument(
                step.afterStep() == null || stepIds.contains(step.afterStep()),
                "no earlier step has step_id=%s",
                step.afterStep());
        checkArgument(step.stepId() == null || stepIds.add(step.stepId()), "step_id=%s is repeated", step.stepId());
        checkArgument(step.saveAs() == null || savedNames.add(step.saveAs()), "save_as=%s is repeated", step.saveAs());
        if (step.action() instanceof Step.ByOperator(OperatorStep action, var _)) {
            switch (action) {
                case OperatorStep.ReplayRequest replay ->
                    checkArgument(
                            requestTimes.contains(replay.originalAtSeconds())
                                    && replay.originalAtSeconds() < step.atSeconds(),
                            "no earlier request has at_s=%s",
                            replay.originalAtSeconds());
                case OperatorStep.RequestResults _, OperatorStep.ReadResultVersions _, OperatorStep.RunPayments _ -> {}
                default -> requestTimes.add(step.atSeconds());
            }
        }
    }
}
