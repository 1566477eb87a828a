package io.gridshed.cli.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteSource;
import com.google.common.io.Closer;
import io.gridshed.cell.control.CellControl;
import io.gridshed.cell.readings.CellReadings;
import io.gridshed.cell.readings.ReadingsStorage;
import io.gridshed.cell.results.ResultStore;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.center.CenterNode;
import io.gridshed.cli.Main;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.PowerMeasurement;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.RpcServer;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSink;
import io.grpc.BindableService;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
    private static final DeviceObservations OBSERVATIONS = new DeviceObservations();

    @TempDir
    static Path directory;

    private static CellControl control;
    private static CellReadings readings;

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
        var state = new CellStateMachine();
        var observations = PartitionReader.readWholeRegion(state, OBSERVATIONS, DispatchSettings.DEFAULT);
        control = CellControl.startControl(region, state, observations);
        CLOSER.register(control::close);
        ResultStore results = ResultStore.openStore(region);
        readings = CellReadings.startReadings(
                region,
                control,
                observations,
                results,
                results,
                ReadingsStorage.openStorage(region, CompletableFuture.completedFuture(null)));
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
                "device_id,region,device_type,rated_kw\n" + "abcdefghijkxy".replaceAll("[a-z]", "$0,north,battery,5\n");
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
        assertThat(run.output()).contains("Of 2 readings: 2 counted, 0 repeated");
        assertThat(readValues("a")).containsExactly(-12, null, 30);
    }

    @Test
    void replacesAnEstimateByItsActualValueAndStoresNoMissingValue() throws IOException {
        String header = HEADER.replace("\n", ",Quality,Cost\n");
        String estimates =
                header + formatRow("x", 0, "10,E") + formatRow("x", 300, "0,Missing") + formatRow("x", 600, "30,A");
        assertThat(sendFile(estimates, "readings", "import", "--json").output())
                .containsIgnoringWhitespaces("\"estimated_count\":1", "\"missing_count\":1", "[\"Cost\"]");
        assertThat(readValues("x")).containsExactly(10, null, 30);

        assertThat(sendFile(header + formatRow("x", 0, "12,A"), "readings", "import")
                        .output())
                .contains("1 counted");
        assertThat(sendFile(estimates, "readings", "import").output()).contains("2 repeated, 0 conflicted");

        assertThat(readValues("x")).containsExactly(12, null, 30);
    }

    @Test
    void readsAFileByAMappingThatIsSentOrSaved() throws IOException {
        String mapping = Files.writeString(directory.resolve("ami.yaml"), """
                columns: {Meter: device_id, Time: interval_start, Usage: energy}
                units: {Usage: kwh}
                constants: {interval_seconds: 300}
                identifiers: {device_id: {pattern: '[a-z]'}}
                date_format: DD/MM/YYYY
                time_zone: UTC
                """).toString();
        String file = "Meter,Time,Usage\ny,%td/%<tm/%<tY %<tR,0.02\n".formatted(START.atOffset(ZoneOffset.UTC));

        assertThat(sendFile(file, "readings", "import", "--mapping", mapping, "--expected-row-count=2")
                        .output())
                .contains("has 1 rows");
        assertThat(sendFile(file, "readings", "import", "--mapping", mapping).output())
                .contains("1 counted");
        assertThat(runCommand("mapping", "set", "ami", mapping).exitStatus()).isZero();
        assertThat(runCommand("mapping", "list").output()).contains("ami", "DD/MM/YYYY");
        assertThat(sendFile(file, "readings", "import", "--mapping-name=ami").output())
                .contains("1 repeated");
        assertThat(runCommand("mapping", "remove", "ami").exitStatus()).isZero();
        assertThat(sendFile(file, "readings", "import", "--mapping-name=ami").output())
                .contains("is not saved");
        assertThat(readValues("y")).containsExactly(20, null, null);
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
        assertThat(sendFile(changed, "readings", "correct", "--reason=meter fault", "--idempotency-key=k1")
                        .output())
                .contains("0 counted, 1 repeated");
        assertThat(readValues("b")).containsExactly(12, 20, null);
        assertThat(runCommand("audit", "list").output()).contains("correct_readings", "meter fault");
    }

    @Test
    void auditsARepeatedCorrectionOnceAndRefusesAnotherFileUnderItsKey() throws IOException {
        String[] command = {"readings", "correct", "--reason=replaced meter", "--idempotency-key=k2"};

        assertThat(sendFile(HEADER + formatRow("d", 0, "5"), command).exitStatus())
                .isZero();
        assertThat(sendFile(HEADER + formatRow("d", 0, "5"), command).exitStatus())
                .isZero();
        assertThat(countAuditEntries("replaced meter")).isEqualTo(1);

        assertThat(sendFile(HEADER + formatRow("d", 0, "6"), command).output())
                .contains("'k2' was used for a different request");
        assertThat(readValues("d")).containsExactly(5, null, null);
        assertThat(countAuditEntries("replaced meter")).isEqualTo(1);
    }

    @Test
    void refusedFileNamesLineAndChangesNothing() throws IOException {
        assertRefused(formatRow("unknown", 300, "1"), "is not enrolled", "import");
        assertRefused(formatRow("c", 301, "1"), "not a multiple of reading_interval_s=300", "import");
        assertRefused("c,%s,400,1\n".formatted(START), "must be a multiple of the cluster's", "import");
        assertRefused(formatRow("c", 300, "\"1,500\""), "energy_wh", "import");
        assertRefused("c,%s,86400,1\n".formatted(START), "at most 3600", "import");
        assertRefused(formatRow("c", 300, "48213"), "48213 Wh in 300 s is impossible", "correct", "--reason=test");
        assertRefused(formatRow("c", 3 * 86_400, "1"), "is in the future", "import");
        assertRefused(formatRow("c", -105 * 86_400, "1"), "older than retention_days=100", "import");
        assertRefused(formatRow("c", 0, "2"), "same device and interval as line 2", "correct", "--reason=test");

        assertThat(readValues("c")).containsExactly(null, null, null);
    }

    @Test
    void reportsWhatCountedRepeatedConflictedOrWasImpossible() throws IOException {
        sendFile(HEADER + formatRow("e", 0, "10"), "readings", "import");
        String file = HEADER
                + formatRow("e", 0, "10")
                + formatRow("e", 0, "11")
                + formatRow("e", 300, "40")
                + formatRow("e", 300, "-7")
                + formatRow("e", 600, "-900");

        for (String option : List.of("--dry-run=true", "--dry-run=false")) {
            Run run = sendFile(file, "readings", "import", option);

            assertThat(run.exitStatus()).isEqualTo(ExitStatus.FAILURE);
            assertThat(run.output())
                    .contains(
                            "Of 5 readings: 1 counted, 1 repeated, 2 conflicted, 1 impossible.",
                            "line 3: 11 Wh for device_id=e conflicts with the 10 Wh",
                            "line 5: -7 Wh for device_id=e conflicts with the 40 Wh",
                            "line 6: -900 Wh in 300 s is impossible for device_id=e, which has meter_min_kw=-10.0");
        }
        assertThat(readValues("e")).containsExactly(10, 40, null);
    }

    /** The store's partitions start at midnight UTC and every six hours after it. */
    @Test
    void reportsAConflictWithARowThatCrossesAPartitionBoundary() throws IOException {
        Instant midnight = START.truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(3));
        String file = HEADER + "e,%s,3600,1200\ne,%s,3600,7\n".formatted(midnight.minusSeconds(1800), midnight);

        assertThat(sendFile(file, "readings", "import").output()).contains("1 counted, 0 repeated, 1 conflicted");
    }

    @Test
    void reportsNoRowAsCountedWhileALongerRowCountsInstead() throws IOException {
        Instant midnight = START.truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(4));
        String file = HEADER + "e,%s,3600,720\ne,%s,1800,100\n".formatted(midnight, midnight);

        Run run = sendFile(file, "readings", "import");

        assertThat(run.output()).contains("1 counted, 0 repeated, 1 conflicted", "line 3", "interval_seconds=3600");
        assertThat(run.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(sendFile(file, "readings", "import").output()).contains("0 counted, 1 repeated, 1 conflicted");
        Run rest = sendFile(HEADER + "e,%s,1800,620\n".formatted(midnight.plusSeconds(1800)), "readings", "import");
        assertThat(rest.output()).contains("1 counted, 0 repeated, 0 conflicted");
        assertThat(rest.exitStatus()).isZero();
    }

    /** The two halves lie in different partitions, and so are compared separately, as those of different batches are. */
    @Test
    void countsShorterRowsThatReplaceALongRowOnlyTogether() throws IOException {
        Instant midnight = START.truncatedTo(ChronoUnit.DAYS).minus(Duration.ofDays(6));
        sendFile(HEADER + "e,%s,3600,720\n".formatted(midnight.minusSeconds(1800)), "readings", "import");

        Run run = sendFile(
                HEADER + "e,%s,1800,100\ne,%s,1800,620\n".formatted(midnight.minusSeconds(1800), midnight),
                "readings",
                "import");

        assertThat(run.output()).contains("2 counted, 0 repeated, 0 conflicted");
        assertThat(run.exitStatus()).isZero();
    }

    @Test
    void answersAFileAboveTheLimitWithAStatusThatIsNotFinal() throws IOException {
        var cluster = new ClusterDirectory(directory.resolve("cluster/cluster.yaml"));
        List<NodeConfig> nodes = cluster.readConfig().getSiteNodes(ClusterConfig.CENTER);
        ApiRequest request = ApiRequest.createRequest("POST", ReadingFileReport.IMPORT_PATH)
                .withQuery("dry_run", true)
                .withFile(
                        MediaTypes.CSV,
                        Files.writeString(directory.resolve("small.csv"), HEADER + formatRow("e", 0, "10")));
        var unfinishedRequest = new ApiRequest(
                "POST",
                request.target(),
                MediaTypes.CSV,
                new ByteSource() {
                    @Override
                    public InputStream openStream() throws IOException {
                        return new PipedInputStream(new PipedOutputStream());
                    }
                },
                null,
                request.attemptTimeout(),
                null,
                null);

        try (OperatorClient client = OperatorClient.connectToSite(cluster, nodes, Duration.ZERO)) {
            await().atMost(Duration.ofMinutes(2)).untilAsserted(() -> {
                var _ = CompletableFuture.runAsync(
                        () -> client.sendUpload(unfinishedRequest, ReadingFileReport.class, _ -> {}),
                        Thread::startVirtualThread);
                assertThatThrownBy(() -> client.sendUpload(request, ReadingFileReport.class, _ -> {}))
                        .isInstanceOfSatisfying(
                                ProblemException.class,
                                e -> assertThat(e.getProblem().status()).isEqualTo(429));
            });
        }
    }

    @Test
    void keepsALongRowWhole() throws IOException {
        Instant start = START.minus(Duration.ofDays(6));
        sendFile(HEADER + "e,%s,3600,1200\n".formatted(start), "readings", "import");
        int device = control.getState().getRegistry().findDeviceIndex("e");
        long cut = readings.getLog().readBarrier().join();

        ReadingBlock block = readings.getSource()
                .readBlock(new ReadingQuery(
                        cut,
                        device,
                        device + 1,
                        start.toEpochMilli(),
                        start.plusSeconds(300).toEpochMilli()));

        assertThat(block.findCountingRow(device, 0))
                .returns(12, LongRow::intervalCount)
                .returns(1200, LongRow::wattHours);
    }

    @Test
    void countsALongRowUntilItsFinerSeriesIsComplete() throws IOException {
        sendFile(HEADER + formatRow("g", 300, "101"), "readings", "import");
        String file = HEADER.replace("_wh", "_kwh") + "f,%s,900,0.452\ng,%s,900,0.452\n".formatted(START, START);

        assertThat(sendFile(file, "readings", "import").output()).contains("2 counted, 0 repeated, 0 conflicted");
        assertThat(sendFile(file, "readings", "import").output()).contains("0 counted, 2 repeated, 0 conflicted");

        assertThat(readValues("f")).containsExactly(150, 151, 151);
        assertThat(readValues("g")).containsExactly(150, 151, 151);
        sendFile(HEADER + formatRow("g", 0, "175") + formatRow("g", 600, "176"), "readings", "import");
        assertThat(readValues("g")).containsExactly(175, 101, 176);
    }

    @Test
    void importsHourlyHistoryAndCorrectsItNinetyDaysLate() throws IOException {
        DateTimeFormatter format =
                DateTimeFormatter.ofPattern("M/d/uuuu H:mm", Locale.ROOT).withZone(ZoneOffset.UTC);
        List<String> rows = IntStream.range(0, 90 * 24)
                .mapToObj(hour ->
                        "h,%s,3600,%d\n".formatted(format.format(START.minusSeconds(3600L * hour)), 1200 + hour))
                .toList()
                .reversed();
        String dateOption = "--date-format=MM/DD/YYYY";

        assertThat(sendFile(HEADER + String.join("", rows), "readings", "import", "--time-zone=UTC", dateOption)
                        .output())
                .contains("Of 2,160 readings: 2,160 counted");
        assertThat(readValues("h")).containsExactly(100, 100, 100);

        String corrected = HEADER + rows.getFirst().replaceFirst(",\\d+\n", ",77\n");
        sendFile(corrected, "readings", "correct", "--reason=late", "--time-zone=UTC", dateOption);
        assertThat(sendFile(corrected, "readings", "import", "--time-zone=UTC", dateOption)
                        .output())
                .contains("1 repeated");
    }

    @Test
    void listsMetersWithImpossibleReadingsOrPower() {
        DeviceRegistry registry = control.getState().getRegistry();
        uploadReadings(registry.findDeviceIndex("i"), 240, 5000);
        uploadReadings(registry.findDeviceIndex("j"), 12, -5000);
        OBSERVATIONS.recordMeasurement(
                registry.findDeviceIndex("k"), PowerMeasurement.packMeasurement(1, Integer.MAX_VALUE, false), 0);

        await().atMost(Duration.ofMinutes(3))
                .untilAsserted(
                        () -> assertThat(runCommand("device", "faulty-meters").output())
                                .isEqualToNormalizingWhitespace("""
                        DEVICE REGION DIAGNOSIS DISQUALIFIED
                        i north above_range yes
                        j north below_range no
                        k north power_out_of_range no
                        """));
    }

    private static void uploadReadings(int deviceIndex, int readingCount, int wattHours) {
        var chunk = new ReadingChunk.Builder(300);
        for (int offset = 0; offset < readingCount; offset++) {
            chunk.tryAdd(START.plusSeconds(7200 + 300L * offset).toEpochMilli(), wattHours, 0, 0, 0);
        }
        var batch = new ReadingBatch();
        batch.addChunk(deviceIndex, chunk.build());
        readings.getSink().submitBatch(batch, ReadingSink.Priority.BACKLOG).join();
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
        long cut = readings.getLog().readBarrier().join();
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
