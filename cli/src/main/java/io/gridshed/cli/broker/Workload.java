package io.gridshed.cli.broker;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import io.gridshed.cli.bench.CpuSeries;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.report.Report;
import io.gridshed.simulator.scenario.ScenarioFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gridshed's side of the comparison as a timeline: reconnects and commands to warm up, the same again to measure, and
 * then an idle phase. Steps follow each other closely, so that their cost is large against the noise of the idle cost.
 */
record Workload(int deviceCount, boolean usesMqtt) {
    static final Phase RECONNECTS = new Phase(32, 52);
    static final Phase COMMANDS = new Phase(52, 72);
    /** Comes last, when the compilers are least busy, so that too much is never subtracted. */
    static final Phase IDLE = new Phase(74, 99);

    private static final Phase WARM_UP_RECONNECTS = new Phase(0, 10);
    private static final Phase WARM_UP_COMMANDS = new Phase(10, 30);
    private static final int RECONNECT_INTERVAL_SECONDS = 10;
    private static final int RECONNECT_SPREAD_SECONDS = 6;

    /** Up to this size, 8 cores serve and simulate a command per device and second. */
    private static final int MAX_DEVICES_PER_SECOND = 100_000;

    /** A range of the timeline, without its end. */
    record Phase(int startSeconds, int endSeconds) {
        boolean containsTime(double seconds) {
            return seconds >= startSeconds && seconds < endSeconds;
        }

        int getLengthSeconds() {
            return endSeconds - startSeconds;
        }

        /** @param originSeconds the timeline's time 0, on the clock of {@code cpu} */
        double getCpuSeconds(CpuSeries cpu, double originSeconds) {
            return cpu.getCpuSeconds(originSeconds + endSeconds) - cpu.getCpuSeconds(originSeconds + startSeconds);
        }
    }

    ScenarioFiles.Resolved createScenario() throws IOException {
        ObjectNode document = Mappers.YAML.readValue(
                Resources.toByteArray(Resources.getResource(Workload.class, "brokers.yaml")), ObjectNode.class);
        document.put("device_count", deviceCount).put("duration_s", IDLE.endSeconds() + 1);
        document.withObjectProperty("fleet").put("mqtt_fraction", usesMqtt ? 1 : 0);
        ArrayNode timeline = document.putArray("timeline");
        addReconnects(timeline, WARM_UP_RECONNECTS);
        addCommands(timeline, WARM_UP_COMMANDS);
        addReconnects(timeline, RECONNECTS);
        addCommands(timeline, COMMANDS);
        return ScenarioFiles.resolveScenario(document, ScenarioFiles.Overrides.NONE);
    }

    /** Returns a lower bound: a later confirmation could be that of the next step, and does not count. */
    double countConfirmedCommands(List<Report.Step> steps) {
        return steps.stream()
                .filter(step -> COMMANDS.containsTime(step.atSeconds().doubleValue()))
                .mapToDouble(step -> step.onlineCount() * getConfirmedFraction(step))
                .sum();
    }

    /** @param reconnectCount the devices that completed a sync, summed over the waves of {@link #RECONNECTS} */
    static Map<Measure, Double> computeCpuMeasures(
            CpuSeries cpu, double originSeconds, double commandCount, long reconnectCount) {
        double idleCoreCount = IDLE.getCpuSeconds(cpu, originSeconds) / IDLE.getLengthSeconds();
        double commandSeconds = COMMANDS.getCpuSeconds(cpu, originSeconds);
        double reconnectSeconds = RECONNECTS.getCpuSeconds(cpu, originSeconds);
        return Map.of(
                Measure.IDLE_CORES,
                idleCoreCount,
                Measure.COMMAND_GROSS_US,
                1e6 * commandSeconds / commandCount,
                Measure.COMMAND_US,
                1e6 * (commandSeconds - idleCoreCount * COMMANDS.getLengthSeconds()) / commandCount,
                Measure.RECONNECT_GROSS_US,
                1e6 * reconnectSeconds / (double) reconnectCount,
                Measure.RECONNECT_US,
                1e6 * (reconnectSeconds - idleCoreCount * RECONNECTS.getLengthSeconds()) / (double) reconnectCount);
    }

    private double getConfirmedFraction(Report.Step step) {
        if (isBeforeNextStep(step.reachP99Seconds())) {
            return 0.99;
        }
        if (isBeforeNextStep(step.reachP95Seconds())) {
            return 0.95;
        }
        return isBeforeNextStep(step.reachP50Seconds()) ? 0.5 : 0;
    }

    private boolean isBeforeNextStep(@Nullable Double reachSeconds) {
        return reachSeconds != null && reachSeconds < getStepIntervalSeconds();
    }

    private int getStepIntervalSeconds() {
        return Math.min(Math.ceilDiv(deviceCount, MAX_DEVICES_PER_SECOND), COMMANDS.getLengthSeconds() / 2);
    }

    /** Each device reboots while its link is down, so that it needs a new handshake on either transport. */
    private static void addReconnects(ArrayNode timeline, Phase phase) {
        for (int time = phase.startSeconds(); time < phase.endSeconds(); time += RECONNECT_INTERVAL_SECONDS) {
            addStep(timeline, time, "disconnect_devices").put("devices", "all").put("mode", "reset");
            addStep(timeline, time + 0.5, "reboot_devices").put("devices", "all");
            addStep(timeline, time + 1, "reconnect_devices")
                    .put("devices", "all")
                    .put("spread_s", RECONNECT_SPREAD_SECONDS);
        }
    }

    /** Each event asks for the fleet's whole load, and so commands all devices but the control group. */
    private void addCommands(ArrayNode timeline, Phase phase) {
        int interval = getStepIntervalSeconds();
        for (int time = phase.startSeconds(); time + 2 * interval <= phase.endSeconds(); time += 2 * interval) {
            addStep(timeline, time, "submit_event")
                    .put("event_id", "E" + time)
                    .put("target_mw", deviceCount / 1000.0)
                    .put("end_at_s", 3600);
            addStep(timeline, time + interval, "cancel_event").put("event_id", "E" + time);
        }
    }

    private static ObjectNode addStep(ArrayNode timeline, double seconds, String action) {
        return timeline.addObject().put("at_s", seconds).put("action", action);
    }
}
