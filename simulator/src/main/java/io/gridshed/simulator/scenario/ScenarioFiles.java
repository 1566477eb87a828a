package io.gridshed.simulator.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads scenario files, and applies the command line's overrides and the random fault schedule. */
public final class ScenarioFiles {
    /**
     * @param deviceCount also scales every {@code target_mw} in proportion
     * @param valuesByKey YAML values by dotted key path, such as {@code fleet.mqtt_fraction}
     */
    public record Overrides(@Nullable Long seed, @Nullable Integer deviceCount, Map<String, String> valuesByKey) {
        public static final Overrides NONE = new Overrides(null, null, Map.of());
    }

    /** A scenario as it runs, and a document that reproduces it without overrides. */
    public record Resolved(Scenario scenario, ObjectNode document) {}

    private static final String CONNECTED_DEVICE_COUNT = "connected_device_count";

    private ScenarioFiles() {}

    public static Resolved readScenario(Path file, Overrides overrides) {
        // Binding the file itself gives errors with line numbers, which its tree no longer has.
        Mappers.readYamlFile(file, Scenario.class);
        ObjectNode document = Mappers.readYamlFile(file, ObjectNode.class);
        if (document.path("fleet") instanceof ObjectNode fleet && fleet.hasNonNull("trace_file")) {
            Path traceFile = file.resolveSibling(fleet.path("trace_file").asText());
            fleet.put("trace_file", traceFile.toAbsolutePath().toString());
        }
        return resolveScenario(document, overrides);
    }

    /** Modifies {@code document}. */
    public static Resolved resolveScenario(ObjectNode document, Overrides overrides) {
        try {
            for (Map.Entry<String, String> entry : overrides.valuesByKey().entrySet()) {
                setValue(document, entry.getKey(), Mappers.YAML.readTree(entry.getValue()));
            }
            if (overrides.seed() != null) {
                document.put("seed", overrides.seed());
            }
            if (overrides.deviceCount() != null) {
                scaleFleet(document, overrides.deviceCount());
            }
            Scenario scenario = Mappers.JSON.treeToValue(document, Scenario.class);
            if (scenario.connectedDeviceCount() != null) {
                double connectedFraction = (double) scenario.connectedDeviceCount() / scenario.deviceCount();
                scaleTargets(document, connectedFraction / (1 - scenario.fleet().permanentlyOfflineFraction()));
                document.withObjectProperty("fleet").put("permanently_offline_fraction", 1 - connectedFraction);
                document.remove(CONNECTED_DEVICE_COUNT);
                scenario = Mappers.JSON.treeToValue(document, Scenario.class);
            }
            if (scenario.feederEvents() != null) {
                scenario.feederEvents().appendSteps(scenario, document.withArrayProperty("timeline"));
                document.remove("feeder_events");
            }
            if (scenario.randomFaults() != null) {
                document.withArrayProperty("timeline")
                        .addAll(RandomFaultSchedule.drawSteps(scenario, scenario.randomFaults()));
                document.remove("random_faults");
            }
            return new Resolved(Mappers.JSON.treeToValue(document, Scenario.class), document);
        } catch (JsonProcessingException e) {
            throw new InvalidInputException("Invalid scenario with these options: " + Mappers.describeError(e), e);
        }
    }

    private static void setValue(ObjectNode document, String keyPath, JsonNode value) {
        int separatorIndex = keyPath.lastIndexOf('.');
        try {
            ObjectNode parent = separatorIndex < 0
                    ? document
                    : document.withObject(
                            "/" + keyPath.substring(0, separatorIndex).replace('.', '/'));
            parent.set(keyPath.substring(separatorIndex + 1), value);
        } catch (UnsupportedOperationException e) {
            throw new InvalidInputException("Cannot set " + keyPath + ": its parent is not a mapping", e);
        }
    }

    private static void scaleFleet(ObjectNode document, int deviceCount) {
        if (deviceCount < 1) {
            throw new InvalidInputException("--device-count=" + deviceCount + " must be positive");
        }
        double scale = deviceCount / document.path("device_count").asDouble();
        document.put("device_count", deviceCount);
        if (document.path(CONNECTED_DEVICE_COUNT).isInt()) {
            document.put(CONNECTED_DEVICE_COUNT, (int)
                    Math.round(document.path(CONNECTED_DEVICE_COUNT).asInt() * scale));
        }
        scaleTargets(document, scale);
    }

    private static void scaleTargets(ObjectNode document, double scale) {
        for (JsonNode step : document.path("timeline")) {
            if (step.hasNonNull("target_mw")) {
                ((ObjectNode) step).put("target_mw", step.path("target_mw").asDouble() * scale);
            }
        }
    }
}
