package io.gridshed.simulator.dispatch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.appliance.BehaviorSettings;
import io.gridshed.simulator.fleet.settings.FleetSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** Builds the fleet of scenarios/field-hold.yaml, and variants of it that respond or meter worse. */
final class FieldFleet {
    /** Maven sets {@code basedir} to the module's directory. A study runs in the repository's root. */
    private static final Path SCENARIO_FILE =
            Path.of(System.getProperty("basedir", "simulator"), "../scenarios/field-hold.yaml");

    private static final List<String> DELAY_KEYS = List.of("start_delay_s", "release_delay_s");

    private final JsonNode scenario;
    private double zeroThermostatFraction;

    FieldFleet() {
        try {
            scenario = Mappers.YAML.readTree(SCENARIO_FILE.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the variant called {@code name}. Only {@code random} depends on {@code seed}. */
    static LoopFleet createVariant(String name, long seed) {
        var fleet = new FieldFleet();
        switch (name) {
            case "field" -> {}
            case "slow" -> fleet.scaleDelays(3);
            case "bimodal" -> fleet.setBimodalDelays(0.5, 180);
            case "unresponsive" -> fleet.setNonResponderFraction(0.3);
            case "faulty" -> fleet.setFaultyMeterFraction(0.01);
            case "half-zero" -> fleet.zeroThermostatFraction = 0.5;
            case "all-zero" -> fleet.zeroThermostatFraction = 1;
            case "inert" -> fleet.setNonResponderFraction(1);
            case "random" -> fleet.drawParameters(new SplittableRandom(seed));
            default -> throw new IllegalArgumentException("Unknown fleet variant name=" + name);
        }
        return fleet.buildFleet();
    }

    private LoopFleet buildFleet() {
        FleetSettings settings = Mappers.YAML.convertValue(scenario.get("fleet"), FleetSettings.class);
        return new LoopFleet(
                settings.loadModel(),
                settings.deviceTypes(),
                Mappers.YAML.convertValue(scenario.get("behavior"), BehaviorSettings.class),
                settings.toMeterSettings(),
                zeroThermostatFraction);
    }

    private void drawParameters(SplittableRandom random) {
        if (random.nextInt(3) == 0) {
            setBimodalDelays(random.nextDouble(0.1, 0.9), random.nextDouble(30, 300));
        } else {
            scaleDelays(random.nextDouble(0.1, 3));
        }
        setNonResponderFraction(random.nextDouble(0.3));
        setFaultyMeterFraction(random.nextDouble(0.01));
        zeroThermostatFraction = random.nextInt(5) == 0 ? random.nextDouble(0.5) : 0;
    }

    private void scaleDelays(double factor) {
        for (String key : DELAY_KEYS) {
            for (JsonNode delay : scenario.findValues(key)) {
                if (delay instanceof ArrayNode range) {
                    range.set(0, factor * range.get(0).asDouble())
                            .set(1, factor * range.get(1).asDouble());
                } else {
                    ((ObjectNode) delay)
                            .put("median", factor * delay.get("median").asDouble())
                            .put("p99", factor * delay.get("p99").asDouble());
                }
            }
        }
    }

    /** Makes {@code slowFraction} of every type respond after {@code slowSeconds}, and the others after 1 s. */
    private void setBimodalDelays(double slowFraction, double slowSeconds) {
        for (JsonNode type : scenario.at("/fleet/device_types")) {
            ArrayNode classes = ((ObjectNode) type).putArray("response");
            ObjectNode fast = classes.addObject().put("fraction", 1 - slowFraction);
            ObjectNode slow = classes.addObject().put("fraction", slowFraction);
            for (String key : DELAY_KEYS) {
                fast.put(key, 1);
                slow.put(key, slowSeconds);
            }
        }
    }

    private void setNonResponderFraction(double fraction) {
        scenario.withObject("/behavior").put("confirm_without_shed_fraction", fraction);
    }

    private void setFaultyMeterFraction(double fraction) {
        JsonNode faults = scenario.at("/fleet/meter_faults");
        faults.forEach(fault -> ((ObjectNode) fault).put("fraction", fraction / faults.size()));
    }
}
