package io.gridshed.cli.broker;

import io.gridshed.cli.common.ExitStatus;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code bench-brokers} command. */
@Command(
        name = "bench-brokers",
        description = "Compare CPU per confirmed command, CPU per reconnect and memory per device with MQTT brokers, on"
                + " this Linux machine.")
public final class BenchBrokersCommand implements Callable<Integer> {
    /** A broker, and the process that simulates the devices, need an open file per device. */
    private static final int MAX_DEVICE_COUNT = 16_000;

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "SERVER", description = "Default: all of ${DEFAULT-VALUE}. The last three are Gridshed.")
    private List<String> serverNames = List.of("mosquitto", "hivemq", "mqtt", "coap", "coap-large");

    @Option(names = "--mosquitto", paramLabel = "FILE", description = "The program (default: ${DEFAULT-VALUE}).")
    private Path mosquittoFile = Path.of("/usr/sbin/mosquitto");

    @Option(
            names = "--hivemq",
            paramLabel = "DIR",
            description = "The jars of com.hivemq:hivemq-community-edition-embedded and of its dependencies.")
    private @Nullable Path hiveMqDirectory;

    @Option(names = "--device-count", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int deviceCount = 15_000;

    @Option(
            names = "--large-device-count",
            paramLabel = "N",
            description = "For coap-large (default: ${DEFAULT-VALUE}).")
    private int largeDeviceCount = 200_000;

    @Option(names = "--repeat-count", paramLabel = "N", description = "Runs of each server, in turn (default: 3).")
    private int repeatCount = 3;

    @Option(names = "--output", paramLabel = "DIR", description = "Receives a directory per run (default: temporary).")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (deviceCount < 1 || deviceCount > MAX_DEVICE_COUNT || largeDeviceCount < 1 || repeatCount < 1) {
            throw new InvalidInputException(
                    "--device-count=%d must be from 1 to %d, and --large-device-count=%d and --repeat-count=%d positive"
                            .formatted(deviceCount, MAX_DEVICE_COUNT, largeDeviceCount, repeatCount));
        }
        PrintWriter progress = command.commandLine().getErr();
        Map<String, ServerBenchmark> benchmarks = new LinkedHashMap<>();
        serverNames.forEach(name -> benchmarks.put(name, createBenchmark(name, progress)));
        Path parentDirectory = outputDirectory == null
                ? Files.createTempDirectory("gridshed-bench-")
                : Files.createDirectories(outputDirectory);
        var table = new ComparisonTable();
        for (int repeat = 1; repeat <= repeatCount; repeat++) {
            for (Map.Entry<String, ServerBenchmark> entry : benchmarks.entrySet()) {
                Path runDirectory = parentDirectory.toAbsolutePath().resolve(entry.getKey() + "-" + repeat);
                progress.println("Running " + runDirectory);
                Map<Measure, Double> values = entry.getValue().measureServer(Files.createDirectory(runDirectory));
                progress.println(runDirectory.getFileName() + ": " + values);
                table.addRun(entry.getKey(), entry.getValue() instanceof BrokerBenchmark, values);
            }
        }
        table.printTable(command.commandLine().getOut());
        return ExitStatus.SUCCESS;
    }

    private ServerBenchmark createBenchmark(String serverName, PrintWriter progress) {
        return switch (serverName) {
            case "mosquitto" -> {
                if (!Files.isExecutable(mosquittoFile)) {
                    throw new InvalidInputException("--mosquitto=" + mosquittoFile + " is not an executable file");
                }
                yield new BrokerBenchmark(new Mosquitto(mosquittoFile), deviceCount);
            }
            case "hivemq" -> {
                if (hiveMqDirectory == null || !Files.isDirectory(hiveMqDirectory)) {
                    throw new InvalidInputException("The server hivemq needs --hivemq with the directory of its jars");
                }
                yield new BrokerBenchmark(new HiveMq(hiveMqDirectory), deviceCount);
            }
            case "mqtt" -> new GridshedBenchmark(new Workload(deviceCount, true), progress::println);
            case "coap" -> new GridshedBenchmark(new Workload(deviceCount, false), progress::println);
            case "coap-large" -> new GridshedBenchmark(new Workload(largeDeviceCount, false), progress::println);
            default ->
                throw new InvalidInputException(
                        "SERVER=" + serverName + " must be mosquitto, hivemq, mqtt, coap or coap-large");
        };
    }
}
