package io.gridshed.simulator.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.gridshed.simulator.fleet.population.Feeder;
import java.util.List;

/**
 * The scenario key {@code feeder_events}: events on distinct feeders that outlast the run, submitted evenly from
 * {@code startSeconds} to {@code endSeconds}. The history check covers them, and the report omits them.
 *
 * @param targetKwPerDevice times a feeder's expected number of connected devices is its event's target, rounded up to whole kW
 */
public record FeederEvents(
        int count,
        @JsonProperty("start_s") double startSeconds,
        @JsonProperty("end_s") double endSeconds,
        double targetKwPerDevice) {
    public static final String EVENT_ID_PREFIX = "background-";

    private static final int SECONDS_AFTER_RUN = 3600;

    public FeederEvents {
        checkArgument(count >= 0, "count=%s must not be negative", count);
        checkArgument(
                startSeconds >= 0 && endSeconds >= startSeconds,
                "start_s=%s must be between 0 and end_s=%s",
                startSeconds,
                endSeconds);
        checkArgument(targetKwPerDevice > 0, "target_kw_per_device=%s must be positive", targetKwPerDevice);
    }

    /** Takes every region's feeders in proportion. */
    void appendSteps(Scenario scenario, ArrayNode timeline) {
        List<Feeder> feeders = Feeder.generateAll(scenario.getFleetDefinition());
        double connectedCount = scenario.deviceCount() * (1 - scenario.fleet().permanentlyOfflineFraction());
        for (int index = 0; index < count; index++) {
            Feeder feeder = feeders.get((int) ((long) index * feeders.size() / count));
            timeline.addObject()
                    .put("at_s", startSeconds + (endSeconds - startSeconds) * index / count)
                    .put("action", "submit_event")
                    .put("event_id", EVENT_ID_PREFIX + feeder.feederId())
                    .put("target_mw", Math.ceil(connectedCount * feeder.fleetFraction() * targetKwPerDevice) / 1000)
                    .put("end_at_s", scenario.durationSeconds() + SECONDS_AFTER_RUN)
                    .putObject("scope")
                    .put("feeder", feeder.feederId());
        }
    }
}
