package io.gridshed.cli.simulate;

import com.google.common.base.Throwables;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.capacity.CapacityExperiment;
import io.gridshed.simulator.capacity.CapacityParameters;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate-capacity",
        description = "Run one cell and its devices on a model of processors and links, in simulated time."
                + " The rates of each simulated second go to standard error.")
public final class SimulateCapacityCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "EXPERIMENT", description = "One of ${COMPLETION-CANDIDATES}.")
    private CapacityExperiment experiment;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Set device_count, scale, node_count, shard_cores, fleet_cores, link_packets_per_s or seed.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Override
    public void run() {
        PrintWriter output = command.commandLine().getOut();
        experiment
                .runExperiment(parseParameters(), command.commandLine().getErr()::println)
                .forEach((name, value) -> output.printf(Locale.ROOT, "%-40s %12.2f%n", name, value));
        output.flush();
    }

    private CapacityParameters parseParameters() {
        try {
            return CapacityParameters.parseOverrides(overrides);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException(
                    "Invalid --set: "
                            + String.valueOf(Throwables.getRootCause(e).getMessage())
                                    .lines()
                                    .findFirst()
                                    .orElse(""),
                    e);
        }
    }
}
