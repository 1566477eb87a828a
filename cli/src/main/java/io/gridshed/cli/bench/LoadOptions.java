package io.gridshed.cli.bench;

import io.gridshed.files.format.Checks;
import picocli.CommandLine.Option;

/** The size of the operator load. */
final class LoadOptions {
    @Option(
            names = "--trials",
            paramLabel = "N",
            description = "Measurements with and without the load (default: ${DEFAULT-VALUE}).")
    int trialCount = 5;

    @Option(
            names = "--feeder-events",
            paramLabel = "N",
            description = "Running events, on the largest feeders (default: ${DEFAULT-VALUE}).")
    int feederEventCount = 500;

    @Option(
            names = "--opt-out-rate",
            paramLabel = "N",
            description = "Single opt-outs a second (default: ${DEFAULT-VALUE}).")
    int optOutsPerSecond = 2000;

    @Option(names = "--read-rate", paramLabel = "N", description = "Status reads a second (default: ${DEFAULT-VALUE}).")
    int readsPerSecond = 2000;

    @Option(names = "--preview-rate", paramLabel = "N", description = "Previews a second (default: ${DEFAULT-VALUE}).")
    int previewsPerSecond = 100;

    @Option(
            names = "--idle-connection-rate",
            paramLabel = "N",
            description =
                    "New idle connections a second, on the HTTPS port of one center node, and the HTTPS and MQTT ports of one region node (default: ${DEFAULT-VALUE}).")
    int idleConnectionsPerSecond = 500;

    @Option(
            names = "--running-fraction",
            paramLabel = "F",
            description =
                    "The share of the fleet that all shards together run, which scales the targets (default: ${DEFAULT-VALUE}).")
    double runningFraction = 1;

    void checkOptions() {
        Checks.checkRange("--running-fraction", runningFraction, 0.001, 1);
        Checks.checkRange("--trials", trialCount, 1, 1000);
        Checks.checkRange("--feeder-events", feederEventCount, 1, 100_000);
        Checks.checkRange("--opt-out-rate", optOutsPerSecond, 0, 100_000);
        Checks.checkRange("--read-rate", readsPerSecond, 0, 100_000);
        Checks.checkRange("--preview-rate", previewsPerSecond, 0, 100_000);
        Checks.checkRange("--idle-connection-rate", idleConnectionsPerSecond, 0, 100_000);
    }
}
