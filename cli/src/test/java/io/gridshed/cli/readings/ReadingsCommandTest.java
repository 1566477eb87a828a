package io.gridshed.cli.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.api.cluster.ClusterInitializer;
import io.gridshed.api.cluster.ClusterLayout;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.ClusterDirectory;
import io.gridshed.api.node.NodeContext;
import io.gridshed.api.rpc.RpcServer;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.Main;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.core.dispatch.proto.CapacityQuote;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.region.control.RegionControl;
import io.gridshed.region.readings.RegionReadings;
import io.gridshed.region.results.ResultStore;
import io.grpc.BindableService;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against a center and a region of one node each. Each test has its own device. */
class ReadingsCommandTest {
    private static final String HEADER = "device_id,interval_start,interval_seconds,energy_wh\n";

    @SuppressWarnings("TimeInStaticInitializer") // The region checks readings against its real clock.
    private static final Instant START =
            Instant.now().truncatedTo(ChronoUnit.HOURS).minus(Duration.ofDays(1));

    private static final Closer CLOSER = Closer.create();

    @TempDir
    static Path directory;

    private static RegionControl control;
    private static RegionReadings readings;

    private record Run(int exitStatus, String output) {}

    @BeforeAll
    static void startCluster() throws IOException {
        var cluster = new ClusterDirectory(directory.resolve("cluster/cluster.yaml"));
        ClusterConfig config =
                new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts();
        ClusterInitializer.initializeCluster(cluster, config);
        NodeContext region = NodeContext.openContext(
                cluster, config.getSiteNodes("north").getFirst().id());
        CLOSER.register(region::close);
        control = RegionControl.startControl(region, new DeviceObservations());
        CLOSER.register(control::close);
        ResultStore results = ResultStore.openStore(region);
        readings = RegionReadings.startReadings(
                region, control, results, results, CompletableFuture.completedFuture(null));
        CLOSER.register(readings::close);
        List<BindableService> services =
                new ArrayList<>(control.createServices(_ -> CapacityQuote.getDefaultInstance()));
        services.addAll(readings.createServices());
        CLOSER.register(RpcServer.startServer(region.node(), region.secrets(), services)::close);
        NodeContext center = NodeContext.openContext(
                cluster, config.getSiteNodes(ClusterConfig.CENTER).getFirst().id());
        CLOSER.register(center::close);
        CLOSER.register(CenterNode.startNode(center));

        String devices =
                "device_id,region,device_type,rated_kw\na,north,battery,5\nb,north,battery,5\nc,north,battery,5\nd,north,battery,5\n";
        Run enrollment = await().atMost(Duration.ofMinutes(2))
                .until(() -> sendFile(devices, "device", "import"), run -> run.exitStatus() != ExitStatus.PENDING);
        assertThat(enrollment.exitStatus()).as(enrollment.output()).isZero();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        CLOSER.close();
    }

    @Test
    void importsSpreadsheetFileWithLocalTimesAndGaps() throws IOException {
        var localStart = START.atOffset(ZoneOffset.ofHours(-6)).toLocalDateTime();
        String file = "\uFEFFMeter export\r\nDevice ID;Interval Start;Interval Seconds;Energy (Wh)\r\n"
                + "a;%s;300;-12\r\n\r\na;%s;300;\r\na;%s;300;30\r\n"
                        .formatted(localStart, localStart.plusMinutes(5), localStart.plusMinutes(10));

        assertThat(sendFile(file, "readings", "import", "--time-zone=-06:00", "--dry-run")
                        .exitStatus())
                .isZero();
        assertThat(readValues("a")).containsExactly(null, null, null);
        Run run = sendFile(file, "readings", "import", "--time-zone=-06:00");

        assertThat(run.exitStatus()).isZero();
        assertThat(run.output()).contains("Stored 2 of 2 readings");
        assertThat(readValues("a")).containsExactly(-12, null, 30);
    }

    @Test
    void correctionReplacesWhatImportCannotAndIsAudited() throws IOException {
        sendFile(HEADER + formatRow("b", 0, "10") + formatRow("b", 300, "20"), "readings", "import");
        String changed = HEADER + formatRow("b", 0, "11");
        sendFile(changed, "readings", "import");
        assertThat(readValues("b")).containsExactly(10, 20, null);

        assertThat(sendFile(changed, "readings", "correct", "--reason=meter fault", "--idempotency-key=k1")
                        .exitStatus())
                .isZero();
        assertThat(readValues("b")).containsExactly(11, 20, null);

        sendFile(HEADER + formatRow("b", 0, "12"), "readings", "correct", "--reason=second opinion");
        sendFile(changed, "readings", "correct", "--reason=meter fault", "--idempotency-key=k1");
        assertThat(readValues("b")).containsExactly(12, 20, null);
        assertThat(runCommand("audit", "list").output()).contains("correct_readings", "meter fault");
    }

    @Test
    void auditsARepeatedCorrectionOnceAndAnotherFileUnderItsKeyAgain() throws IOException {
        String[] command = {"readings", "correct", "--reason=replaced meter", "--idempotency-key=k2"};

        assertThat(sendFile(HEADER + formatRow("d", 0, "5"), command).exitStatus())
                .isZero();
        assertThat(sendFile(HEADER + formatRow("d", 0, "5"), command).exitStatus())
                .isZero();
        assertThat(countAuditEntries("replaced meter")).isEqualTo(1);

        assertThat(sendFile(HEADER + formatRow("d", 0, "6"), command).exitStatus())
                .isZero();
        assertThat(readValues("d")).containsExactly(6, null, null);
        assertThat(countAuditEntries("replaced meter")).isEqualTo(2);
    }

    @Test
    void refusedFileNamesLineAndChangesNothing() throws IOException {
        assertRefused(formatRow("unknown", 300, "1"), "is not enrolled", "import");
        assertRefused(formatRow("c", 301, "1"), "not a multiple of reading_interval_s=300", "import");
        assertRefused("c,%s,900,1\n".formatted(START), "differs from the cluster's", "import");
        assertRefused(formatRow("c", 300, "1.5"), "energy_wh", "import");
        assertRefused(formatRow("c", 3 * 86_400, "1"), "is in the future", "import");
        assertRefused(formatRow("c", -50 * 86_400, "1"), "older than retention_days=45", "import");
        assertRefused(formatRow("c", 0, "2"), "same device and interval as line 2", "correct", "--reason=test");

        assertThat(readValues("c")).containsExactly(null, null, null);
    }

    private static void assertRefused(String thirdLine, String cause, String... subcommand) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("readings"));
        arguments.addAll(List.of(subcommand));

        Run run = sendFile(HEADER + formatRow("c", 0, "1") + thirdLine, arguments.toArray(String[]::new));

        assertThat(run.output()).contains("input.csv, line 3", cause);
        assertThat(run.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
    }

    private static long countAuditEntries(String reason) {
        return runCommand("audit", "list")
                .output()
                .lines()
                .filter(line -> line.contains(reason))
                .count();
    }

    private static String formatRow(String deviceId, int offsetSeconds, String wattHours) {
        return "%s,%s,300,%s\n".formatted(deviceId, START.plusSeconds(offsetSeconds), wattHours);
    }

    private static Run sendFile(String content, String... command) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.add(Files.writeString(directory.resolve("input.csv"), content).toString());
        return runCommand(arguments.toArray(String[]::new));
    }

    private static Run runCommand(String... command) {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.add("--data-dir=" + directory.resolve("cluster"));
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitStatus =
                Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new));
        return new Run(exitStatus, output.toString());
    }

    /** Returns the energy of the first three intervals, with null for a missing reading. */
    private static List<Integer> readValues(String deviceId) {
        int device = control.getState().getRegistry().findDeviceIndex(deviceId);
        long cut = readings.getResultsLog().readBarrier().join();
        ReadingBlock block = readings.getSource()
                .readBlock(new ReadingQuery(
                        cut,
                        device,
                        device + 1,
                        START.toEpochMilli(),
                        START.plusSeconds(900).toEpochMilli()));
        List<Integer> values = new ArrayList<>();
        for (int offset = 0; offset < block.getIntervalCount(); offset++) {
            boolean isPresent = (block.getFlags(device, offset) & ReadingFlags.PRESENT) != 0;
            values.add(isPresent ? block.getEnergyWattHours(device, offset) : null);
        }
        return values;
    }
}
