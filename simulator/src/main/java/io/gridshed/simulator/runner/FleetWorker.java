package io.gridshed.simulator.runner;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.node.FatalErrors;
import io.gridshed.simulator.fleet.Fleet;
import io.gridshed.simulator.fleet.Shard;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.fleet.step.DeviceSelector;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.scenario.Scenario;
import io.gridshed.simulator.scenario.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A further process of a fleet. It answers each line of its standard input with one line of JSON, and exits when that input ends. */
public final class FleetWorker {
    /** What the runner starts a worker with. */
    record Options(Path outputDirectory, Path configFile, Path credentialsFile, Shard shard) {}

    /** The methods of {@link Fleet}. */
    enum Method {
        GET_PROGRESS,
        MEASURE_USAGE,
        START_TIMELINE,
        RUN_STEP,
        SELECT_DEVICE_IDS,
        RECORD_MOVE,
        RECORD_OPERATOR_CHANGE,
        LOG_ACKNOWLEDGED_READINGS,
        GET_EVENT_TRUTH,
        LIST_PREMISES_TRUTHS,
        CLOSE
    }

    /**
     * @param number the step's index, or the time of an operator's change
     * @param name the event, or the destination region
     */
    record Call(Method method, long number, String name, List<String> deviceIds) {
        Call(Method method, long number) {
            this(method, number, "", List.of());
        }
    }

    private FleetWorker() {}

    public static void main(String[] arguments) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> FatalErrors.haltProcess(failure));
        Options options = Mappers.JSON.readValue(arguments[0], Options.class);
        Scenario scenario =
                Mappers.readYamlFile(options.outputDirectory().resolve(ScenarioRunner.SCENARIO_FILE), Scenario.class);
        try (var history = HistoryWriter.createForShard(
                options.outputDirectory(), options.shard().getProcessNumber())) {
            Fleet fleet = ScenarioRunner.startLocalFleet(
                    scenario,
                    new Population(scenario.getFleetDefinition()),
                    options.shard(),
                    new ClusterDirectory(options.configFile()),
                    options.credentialsFile(),
                    history);
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                IO.println(Mappers.JSON.writeValueAsString(
                        runCall(scenario, fleet, Mappers.JSON.readValue(line, Call.class))));
            }
        }
        System.exit(0);
    }

    private static Object runCall(Scenario scenario, Fleet fleet, Call call) throws IOException {
        Object result = true;
        switch (call.method()) {
            case GET_PROGRESS -> result = fleet.getProgress();
            case MEASURE_USAGE -> result = fleet.measureUsage();
            case GET_EVENT_TRUTH -> result = fleet.getEventTruth(call.name());
            case LIST_PREMISES_TRUTHS -> result = fleet.listPremisesTruths(call.number());
            case START_TIMELINE -> fleet.startTimeline();
            case RUN_STEP -> {
                Step step = scenario.timeline().get((int) call.number());
                fleet.runStep(((Step.OnDevices) step.action()).step(), (int) call.number(), step.saveAs());
            }
            case SELECT_DEVICE_IDS -> {
                Step step = scenario.timeline().get((int) call.number());
                result = fleet.selectDeviceIds(
                        Mappers.JSON.treeToValue(step.source().path("devices"), DeviceSelector.class),
                        (int) call.number(),
                        step.saveAs());
            }
            case RECORD_MOVE -> fleet.recordMove(call.deviceIds(), call.name());
            case RECORD_OPERATOR_CHANGE -> fleet.recordOperatorChange(call.number());
            case LOG_ACKNOWLEDGED_READINGS -> fleet.logAcknowledgedReadings();
            case CLOSE -> fleet.close();
        }
        return result;
    }
}
