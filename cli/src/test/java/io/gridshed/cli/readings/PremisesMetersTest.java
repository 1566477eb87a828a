package io.gridshed.cli.readings;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.files.format.Mappers;
import io.gridshed.files.readings.HomeSeries;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.node.SystemTimeSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Premises meters through the CLI, on a real center and two regions. The property {@code premises.homeCount} scales the first test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PremisesMetersTest {
    private static final ZoneId ZONE = ZoneId.of("America/Chicago");
    private static final String HEADER = "meter_id,interval_start,interval_seconds,energy_wh,quality,revision\n";

    private final Instant start = Instant.now().truncatedTo(ChronoUnit.HOURS).minus(Duration.ofDays(2));
    private Path directory;
    private InProcessCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path workDirectory) throws IOException {
        directory = workDirectory;
        ClusterConfig config = InProcessCluster.createConfig(List.of("north", "south"), ZONE, 300);
        Map<String, JsonNode> settings = new HashMap<>(config.settings());
        settings.put("readings", Mappers.JSON.valueToTree(Map.of("retention_days", 450)));
        ClusterInitializer.initializeCluster(
                ClusterDirectory.locateCluster(directory.resolve("cluster")),
                new ClusterConfig(
                        config.formatVersion(), config.readingIntervalS(), config.regions(), config.nodes(), settings));
        cluster = new InProcessCluster(directory.resolve("cluster"), SystemTimeSource.INSTANCE);
        cluster.awaitRegions();
        cluster.runForJson(
                "device import",
                writeFile(
                        "device_id,region,device_type,rated_kw,home_id\nd1,south,battery,5,revised\nd2,north,battery,5,Enrolled-1\n"));
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesEqualSeriesFromEveryFormatAcrossAClockChange(boolean isSpring) throws IOException {
        ZoneOffsetTransition last = ZONE.getRules().previousTransition(start.minus(Duration.ofDays(25)));
        ZoneOffsetTransition change =
                last.isGap() == isSpring ? last : ZONE.getRules().previousTransition(last.getInstant());
        var files =
                new MeterFiles(ZONE, change.getDateTimeBefore().toLocalDate().minusDays(22), 45);
        List<Integer> homes = IntStream.range(0, Integer.getInteger("premises.homeCount", 4))
                .boxed()
                .toList();
        Path file = directory.resolve("export");
        for (MeterFiles.Layout layout : MeterFiles.Layout.values()) {
            registerMeters(homes.stream()
                    .map(home -> "%s,%<s,a".formatted(layout.name() + home))
                    .collect(Collectors.joining("\n")));
            for (List<Integer> part : Lists.partition(homes, 2000)) {
                files.writeFile(layout, part, file);
                boolean isLocal = layout == MeterFiles.Layout.WIDE || layout == MeterFiles.Layout.INTERVAL_ENDING;
                JsonNode report = cluster.runForJson(
                        "readings import --format " + layout.format + (isLocal ? " --time-zone " + ZONE : ""), file);
                assertThat(report.get("counted_count")).as("%s", layout).isEqualTo(report.get("reading_count"));
            }
            try (var client = OperatorClient.connectToSite(cluster.directory, ClusterConfig.CENTER)) {
                homes.parallelStream().forEach(home -> checkSeries(client, files, layout.name() + home, home));
            }
        }
    }

    private static void checkSeries(OperatorClient client, MeterFiles files, String homeId, int home) {
        ApiRequest request = ApiRequest.createRequest("GET", "/v1/readings")
                .withQuery("home_id", homeId)
                .withQuery("start", Instant.ofEpochSecond(files.getDayStartSeconds(0)))
                .withQuery("end", Instant.ofEpochSecond(files.getDayStartSeconds(files.dayCount())));
        assertThat(client.sendRequest(request, HomeSeries.class).readings().stream()
                        .flatMapToLong(row ->
                                LongStream.of(row.intervalStart().getEpochSecond(), row.importWh(), row.exportWh()))
                        .toArray())
                .as(homeId)
                .isEqualTo(files.streamStarts(0, files.dayCount())
                        .flatMap(time -> LongStream.of(
                                time,
                                MeterFiles.getWattHours(home, false, time),
                                MeterFiles.getWattHours(home, true, time)))
                        .toArray());
    }

    @Test
    void replacesValuesByQualityRevisionAndCorrectionAndKeepsEarlierIndexes() throws IOException {
        registerMeters("r,revised,a");
        cluster.runForJson("readings import", writeReadings("r,@0,3600,1001,E,1", "r,@4,1800,-7,A,1"));
        JsonNode index = cluster.runForJson("readings show --home revised").at("/readings_index_by_region/south");
        cluster.runForJson("readings import", writeReadings("r,@0,3600,900,A,1"));
        InProcessCluster.Output conflict = cluster.runCli("readings import", writeReadings("r,@0,3600,800,A,1"));
        assertThat(conflict.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(conflict.out()).contains("1 conflicted", "from line 2");
        assertThat(listNetValues("revised")).containsExactly(900, -7);

        assertThat(cluster.runForJson("readings import", writeReadings("r,@0,3600,700,A,3"))
                        .at("/premises/revised_count")
                        .asInt())
                .isOne();
        cluster.runForJson("readings import", writeReadings("r,@0,3600,600,A,2"));
        assertThat(listNetValues("revised")).containsExactly(700, -7);

        for (int wattHours : List.of(1, 2, 1)) {
            cluster.runForJson(
                    "readings correct --reason misread --idempotency-key key" + wattHours,
                    writeReadings("r,@4,1800," + wattHours));
        }
        cluster.runForJson("readings import", writeReadings("r,@4,1800,50,A,9"));
        assertThat(listNetValues("revised")).containsExactly(700, 2);
        assertThat(listNetValues("revised --readings-index " + index)).containsExactly(1001, -7);
    }

    @Test
    void reportsReadingsThatCannotCountAndStoresNothingOfARefusedFile() throws IOException {
        registerMeters("p,partial,a,@-50000,@8");
        InProcessCluster.Output refusal = cluster.runCli("readings import", writeReadings("p,@1,900,1", "p,@2,7200,1"));
        assertThat(refusal.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
        assertThat(refusal.err()).contains("line 3", "7200 s");

        InProcessCluster.Output report = cluster.runCli(
                "readings import",
                writeReadings("p,@0,900,5", "p,@3,900,,A", "p,@8,900,6", "p,@-49000,900,7", "unknown,@0,900,8"));
        assertThat(report.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(report.out())
                .contains(
                        "Of 4 readings: 1 counted",
                        "1 rejected",
                        "retention_days=450",
                        "line 4: meter_id='p' has no period",
                        "meter_id='unknown'");
        assertThat(listNetValues("partial")).containsExactly(5);
    }

    @Test
    void sumsShortValuesAndReportsIncompleteSumsAsMissing() throws IOException {
        registerMeters("f,fine,a");
        String[] rows = IntStream.of(0, 1, 3, 4, 5, 7, 8, 9)
                .mapToObj(index -> "f,%s,300,10".formatted(start.plusSeconds(300L * index)))
                .toArray(String[]::new);

        var output = cluster.runCli("readings import --json", writeReadings(rows));

        JsonNode report = Mappers.JSON.readTree(output.out());
        assertThat(report.get("missing_count").asInt()).isEqualTo(3);
        assertThat(report.at("/premises/rejected_count").asInt()).isEqualTo(5);
        assertThat(output.exitStatus()).isEqualTo(1);
        assertThat(listNetValues("fine")).containsExactly(30);
    }

    /** The file exceeds what the center groups at once, and its rows are in several blocks. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sumsTheShortIntervalsOfALargeFileThatIsSortedByTime(boolean isDescending) throws IOException {
        int meterCount = 30_000;
        registerMeters(IntStream.range(0, meterCount)
                .mapToObj("sorted-%d,sorted-%<d,a"::formatted)
                .collect(Collectors.joining("\n")));
        var rows = new StringBuilder("meter_id,interval_start,interval_seconds,energy_wh,quality\n");
        for (int step = 0; step < 6; step++) {
            String time =
                    start.plusSeconds(300L * (isDescending ? 11 - step : step)).toString();
            for (int meter = 0; meter < meterCount; meter++) {
                rows.append(
                        "sorted-" + meter + "," + time + ",300,10," + (step % 2 == 0 ? "actual" : "estimated") + "\n");
            }
        }

        JsonNode report = cluster.runForJson("readings import", writeFile(rows.toString()));

        assertThat(report.get("missing_count").asInt()).isZero();
        assertThat(report.get("counted_count").asInt()).isEqualTo(2 * meterCount);
        assertThat(listNetValues("sorted-29999")).isNotEmpty().containsOnly(30);
    }

    /** The file exceeds what the center groups at once. Each value has a revision with half its energy, and every third a duplicate. */
    @Test
    void sumsShortIntervalsInAnyOrderByTheirNewestRevision() throws IOException {
        int meterCount = 20_000;
        registerMeters(IntStream.range(0, meterCount)
                .mapToObj("shuffled-%d,shuffled-%<d,a"::formatted)
                .collect(Collectors.joining("\n")));
        List<String> rows = new ArrayList<>();
        for (int index = 0; index < 6 * meterCount; index++) {
            String key = "shuffled-" + index / 6 + "," + start.plusSeconds(300L * (index % 6)) + ",300,";
            rows.add(key + "20,actual,1");
            rows.addAll(Collections.nCopies(index % 3 == 0 ? 2 : 1, key + "10,actual,2"));
        }
        Collections.shuffle(rows, new Random(1));

        JsonNode report = cluster.runForJson("readings import", writeFile(HEADER + String.join("\n", rows)));

        assertThat(report.get("counted_count").asInt()).isEqualTo(2 * meterCount);
        assertThat(report.get("repeated_count").asInt()).isEqualTo(8 * meterCount);
        assertThat(report.at("/premises/import_wh").asInt()
                        + report.at("/premises/net_wh").asInt())
                .isEqualTo(60 * meterCount);
        assertThat(listNetValues("shuffled-19999")).containsExactly(30, 30);
    }

    @Test
    void namesEachShortIntervalThatDoesNotCount() throws IOException {
        registerMeters("short,short,a");
        String rows = Stream.of("0,1", "300,1", "300,7", "600,1", "1200,5")
                .map(row -> row.split(",", -1))
                .map(row -> "short,%s,300,%s\n".formatted(start.plusSeconds(Long.parseLong(row[0])), row[1]))
                .collect(Collectors.joining());

        var output = cluster.runCli("readings correct --reason disputed", writeFile(HEADER + rows));

        assertThat(output.exitStatus()).isEqualTo(1);
        assertThat(output.out()).contains("line 4: ", "line 3", "line 6: ");
        assertThat(listNetValues("short")).containsExactly(3);
    }

    @Test
    void givesStoredReadingsToTheHomeOfACorrectedPeriod() throws IOException {
        registerMeters("c,first,a");
        cluster.runForJson(
                "readings import", writeFile("home_id,interval_start,interval_end,wh\nfirst,@0,@1,1\nfirst,@1,@2,2\n"));
        registerMeters("c,second,b,@1");

        assertThat(listNetValues("first")).containsExactly(1);
        assertThat(listNetValues("second")).containsExactly(2);
    }

    @Test
    void changesAnOccupantOnlyFromADate() throws IOException {
        registerMeters("o,occupied,new,2026-07-01\no,occupied,old,2026-01-01,2026-07-01");

        assertThat(cluster.runCli("meter import", writeFile("meter_id,home_id,account_id\no,occupied,third\n"))
                        .err())
                .contains("line 2", "Add a start column");
        assertThat(cluster.runCli("meter import", writeFile("meter_id,home_id,account_id\ns,enrolled1,a\n"))
                        .err())
                .contains("line 2", "'Enrolled-1'");
        assertThat(cluster.runForJson("meter list --home occupied").findValuesAsText("account_id"))
                .containsExactly("old", "new");
        assertThat(cluster.runForJson("meter list --account old").findValuesAsText("end"))
                .containsExactly("2026-07-01T05:00:00Z");
    }

    @Test
    void withdrawsAValueByARevisionOrACorrectionAndKeepsEarlierIndexes() throws IOException {
        cluster.runForJson(
                "device import",
                writeFile("device_id,region,device_type,rated_kw,home_id\nd4,north,battery,5,withdrawn\n"));
        registerMeters("w,withdrawn,a");
        cluster.runForJson(
                "readings import",
                writeReadings("w,@0,900,1,A,2", "w,@1,900,2,A,2", "w,@2,900,3,A,2", "w,@3,900,4,A,2"));
        JsonNode index = cluster.runForJson("readings show --home withdrawn").at("/readings_index_by_region/north");

        JsonNode report = cluster.runForJson("readings import", writeReadings("w,@0,900,1,invalid,3", "w,@1,900,,A,1"));
        assertThat(report.at("/premises/revised_count").asInt()).isOne();
        assertThat(listNetValues("withdrawn")).containsExactly(2, 3, 4);

        assertThat(cluster.runCli("readings import", writeReadings("misspelled,@1,900,,invalid,3"))
                        .out())
                .contains("meter_id='misspelled' has no period");

        cluster.runForJson("readings correct --reason spike", writeReadings("w,@1,900,,invalid", "w,@2,900,,A"));
        cluster.runForJson("readings import", writeReadings("w,@0,900,1,A,2", "w,@1,900,2,A,9"));
        assertThat(listNetValues("withdrawn")).containsExactly(3, 4);
        assertThat(listNetValues("withdrawn --readings-index " + index)).containsExactly(1, 2, 3, 4);
    }

    @Test
    void keepsTheChannelThatACorrectionLeavesEmpty() throws IOException {
        registerMeters("empty-cell,empty-cell,a");
        String header = "meter_id,interval_start,interval_seconds,import_kwh,export_kwh\n";
        cluster.runForJson("readings import", writeFile(header + "empty-cell,@0,900,1,0.4\nempty-cell,@1,900,1,0.4\n"));

        cluster.runForJson(
                "readings correct --reason misread",
                writeFile(header + "empty-cell,@0,900,2,\nempty-cell,@1,900,,0.1\n"));

        assertThat(listNetValues("empty-cell")).containsExactly(1600, 900);
    }

    @ParameterizedTest
    @CsvSource({"900,0", "900,5", "300,0", "300,5"})
    void fillsAnEmptyRowFromItsImportAlone(int seconds, int revision) throws IOException {
        String id = "filled-%d-%d".formatted(seconds, revision);
        registerMeters("%s,%<s,a".formatted(id));
        String header = "meter_id,interval_start,interval_seconds,import_kwh,export_kwh,revision\n";
        if (revision > 0) {
            cluster.runForJson("readings import", writeFile(header + createParts(id, seconds, "1,0.1,1")));
        }
        cluster.runForJson(
                "readings import",
                writeFile(header + createParts(id, seconds, ",," + revision) + id + ",@1,900,1,,1\n"));

        cluster.runForJson("readings correct --reason gap", writeFile(header + createParts(id, seconds, "0.1,,0")));

        assertThat(listNetValues(id)).containsExactly(100 * 900 / seconds, 1000);
    }

    /** Returns the rows that cover the first quarter hour. */
    private String createParts(String meterId, int seconds, String values) {
        return IntStream.range(0, 900 / seconds)
                .mapToObj(part ->
                        "%s,%s,%d,%s\n".formatted(meterId, start.plusSeconds((long) part * seconds), seconds, values))
                .collect(Collectors.joining());
    }

    @Test
    void reportsAValueThatAMissingDirectionHides() throws IOException {
        registerMeters("marked,marked,a");
        String header = "meter_id,interval_start,interval_seconds,import_kwh,export_kwh,quality\n";
        cluster.runForJson("readings import", writeFile(header + "marked,@0,900,0,0,missing\nmarked,@1,900,1,0,A\n"));

        var output = cluster.runCli("readings correct --reason gap", writeFile(header + "marked,@0,900,0.7,,A\n"));

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("0 counted", "line 2", "other direction");
        cluster.runForJson("readings correct --reason gap", writeFile(header + "marked,@0,900,0.7,0,A\n"));
        assertThat(listNetValues("marked")).containsExactly(700, 1000);
    }

    @Test
    void erasesNoReadingByTheEmptyCellsOfACorrection() throws IOException {
        registerMeters("unerased,unerased,a");
        cluster.runForJson("readings import", writeFile("""
                meter_id,interval_start,interval_seconds,wh,direction
                unerased,@0,900,700,net
                unerased,@1,900,700,net
                unerased,@2,900,700,net
                unerased,@3,900,700,import
                """));

        var output = cluster.runCli("readings correct --reason misread", writeFile("""
                meter_id,interval_start,interval_seconds,import_kwh,export_kwh
                unerased,@0,900,,0
                unerased,@1,900,,0.1
                unerased,@2,900,0.9,0.1
                unerased,@3,900,,
                """));

        assertThat(listNetValues("unerased")).containsExactly(700, 700, 800, 700);
        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("line 2", "net energy");
    }

    @Test
    void replacesNoNetEnergyByACorrectedExportAlone() throws IOException {
        registerMeters("net-only,net-only,a");
        String header = "meter_id,interval_start,interval_seconds,wh,direction,revision\n";
        cluster.runForJson(
                "readings import",
                writeFile(header
                        + "net-only,@0,900,1000,net,2\nnet-only,@1,900,5000,import,1\nnet-only,@1,900,1000,net,2\n"));

        var output = cluster.runCli(
                "readings correct --reason misread",
                writeFile(header + "net-only,@0,900,100,export,0\nnet-only,@1,900,100,export,0\n"));

        assertThat(listNetValues("net-only")).containsExactly(1000, 1000);
        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
    }

    @Test
    void revivesNoSupersededExportByACorrectedImportAlone() throws IOException {
        registerMeters("revived,revived,a");
        String header = "meter_id,interval_start,interval_seconds,wh,direction,revision\n";
        cluster.runForJson(
                "readings import",
                writeFile(header
                        + "revived,@0,900,5000,export,1\nrevived,@0,900,1000,net,2\n"
                        + "revived,@1,900,5000,export,1\nrevived,@1,900,1000,net,2\nrevived,@2,900,1000,net,2\n"));

        var output = cluster.runCli(
                "readings correct --reason misread",
                writeFile(header
                        + "revived,@0,900,700,import,0\nrevived,@1,900,700,import,0\nrevived,@1,900,100,export,0\n"
                        + "revived,@2,900,700,import,0\n"));

        assertThat(listNetValues("revived")).containsExactly(1000, 600, 700);
        assertThat(output.out()).contains("line 2", "Send its export too");
    }

    @Test
    void readsAnEmptyImportAsZeroOnlyBesideANonzeroExport() throws IOException {
        registerMeters("solar,solar,a");

        cluster.runForJson("readings import", writeFile("""
                meter_id,interval_start,interval_seconds,import_kwh,export_kwh
                solar,@0,900,1,
                solar,@1,900,,0.4
                solar,@2,900,,0
                solar,@3,900,,
                """));

        assertThat(listNetValues("solar")).containsExactly(1000, -400);
    }

    @ParameterizedTest
    @CsvSource({"import,net", "net,import", "net,net", "import,import"})
    void reportsAReadingWithoutARevisionThatAWithdrawalOutranks(String missingDirection, String direction)
            throws IOException {
        String id = "gap-" + missingDirection + "-" + direction;
        registerMeters("%s,%<s,a".formatted(id));
        String header = "meter_id,interval_start,interval_seconds,wh,direction";
        cluster.runForJson(
                "readings import", writeFile(header + ",revision\n" + id + ",@0,900,," + missingDirection + ",5\n"));
        Path file = writeFile(header + "\n" + id + ",@0,900,700," + direction + "\n");

        var output = cluster.runCli("readings import", file);

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("1 conflicted", "line 2", "readings correct");
        cluster.runForJson("readings correct --reason gap", file);
        assertThat(listNetValues(id)).containsExactly(700);
    }

    @Test
    void storesOrReportsANewerRevisionOfAShortInterval() throws IOException {
        registerMeters("parts,parts,a");
        String rows = "parts,@0,300,%s\nparts," + start.plusSeconds(300) + ",300,%s\nparts," + start.plusSeconds(600)
                + ",300,%s";
        cluster.runForJson("readings import", writeReadings(rows.formatted("110,A,3", "100,A,1", "100,A,1")));

        var output = cluster.runCli("readings import", writeReadings(rows.formatted("105,A,2", "500,A,2", "500,A,2")));

        if (output.exitStatus() != ExitStatus.FAILURE) {
            assertThat(listNetValues("parts")).containsExactly(1110);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesTheNewestRevisionOfEachPartOrNamesTheLine(int seed) throws IOException {
        String id = "quarter-" + seed;
        registerMeters("%s,%<s,a".formatted(id));
        var quarterHour = new RevisedQuarterHour(seed, id, start);
        List<String> history = new ArrayList<>();

        for (int fileIndex = 0; fileIndex < 12; fileIndex++) {
            RevisedQuarterHour.Upload upload = quarterHour.createUpload();
            var output = cluster.runCli("readings import", writeReadings(upload.rows()));
            history.add(upload.revisions() + " exits with " + output.exitStatus());
            if (output.exitStatus() == ExitStatus.SUCCESS) {
                quarterHour.acceptUpload(upload);
            } else {
                assertThat(quarterHour.isOrdered(upload)).as("%s", history).isFalse();
                assertThat(output.out()).contains("line 2", "0 counted");
            }
            assertThat(listNetValues(id)).as("%s", history).isEqualTo(quarterHour.listExpectedValues());
        }
    }

    @ParameterizedTest
    @CsvSource({"stamped-gap,'',700", "stamped-value,500,700", "stamped-withdrawn,500,''"})
    void reportsANumberedRevisionThatATimeStampOutranks(String id, String storedValue, String value)
            throws IOException {
        registerMeters("%s,%<s,a".formatted(id));
        cluster.runForJson("readings import", writeReadings(id + ",@0,900," + storedValue + ",A,@8"));

        var output = cluster.runCli("readings import", writeReadings(id + ",@0,900," + value + ",A,2"));

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("line 2", "time stamp");
        cluster.runForJson("readings import", writeReadings(id + ",@0,900," + storedValue + ",A,2"));
    }

    @Test
    void reportsAReadingThatAnotherChannelOrLengthHides() throws IOException {
        registerMeters("h,hidden,a");
        String header = "meter_id,interval_start,interval_seconds,wh,direction,revision\n";
        cluster.runForJson(
                "readings import", writeFile(header + "h,@0,900,700,net,1\nh,@1,900,400,net,1\nh,@4,900,5,net,2\n"));

        for (String row : List.of("h,@0,900,300,export,1", "h,@0,900,300,export,1", "h,@4,3600,40,net,1")) {
            var output = cluster.runCli("readings import", writeFile(header + row + "\n"));
            assertThat(output.exitStatus()).as(row).isEqualTo(ExitStatus.FAILURE);
            assertThat(output.out()).contains("0 counted", "line 2");
            assertThat(listNetValues("hidden")).containsExactly(700, 400, 5);
        }
        JsonNode report = cluster.runForJson(
                "readings import", writeFile(header + "h,@1,900,700,import,1\nh,@1,900,300,export,1\n"));
        assertThat(report.get("repeated_count").asInt()).isEqualTo(2);
    }

    @Test
    void comparesAndShowsTheReadingsOfAMovedHomeInTheRegionThatSettlesThem() throws IOException {
        cluster.runForJson(
                "device import",
                writeFile("device_id,region,device_type,rated_kw,home_id\nd3,north,battery,5,moved\n"));
        registerMeters("v,moved,a");
        cluster.runForJson("readings import", writeReadings("v,@0,900,1000"));
        cluster.runForJson("device move d3 --to south");

        var output = cluster.runCli("readings import", writeReadings("v,@0,900,400"));

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("0 counted", "1 conflicted", "in region north");
        assertThat(listNetValues("moved")).containsExactly(1000);
    }

    @Test
    void skipsAndListsDailyTotals() throws IOException {
        registerMeters("daily,daily,a\nonly-daily,only-daily,a");

        var output = cluster.runCli("readings import", writeReadings("daily,@0,86400,96", "daily,@0,900,1"));
        assertThat(output.exitStatus()).isEqualTo(ExitStatus.SUCCESS);
        assertThat(output.out()).contains("Skipped: ", "line 2", "86400 s");
        assertThat(listNetValues("daily")).containsExactly(1);

        output = cluster.runCli("readings import", writeReadings("daily,@0,900,1", "only-daily,@0,86400,96"));
        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("line 3: the meter has only totals");
    }

    /** Files have random shares of the blocks, in random formats and orders. Each block has earlier revisions and duplicates. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void storesTheNewestRevisionOfShuffledSplitAndDuplicatedFiles(int seed) throws IOException {
        var files = new RevisedMeterFiles(seed, start.minus(Duration.ofDays(4)));
        registerMeters(files.listMeterIds().stream().map("%s,%<s,a"::formatted).collect(Collectors.joining("\n")));

        for (RevisedMeterFiles.Upload upload : files.createUploads()) {
            var output = cluster.runCli("readings import --json " + upload.options(), writeFile(upload.text()));
            assertThat(output.exitStatus())
                    .as("%s: %s%s", upload.options(), output.out(), output.err())
                    .isEqualTo(
                            upload.hiddenCount() > 0 || upload.hidesValue() ? ExitStatus.FAILURE : ExitStatus.SUCCESS);
            JsonNode report = Mappers.JSON.readTree(output.out());
            assertThat(report.get("conflict_count").asInt()).as("%s", report).isEqualTo(upload.hiddenCount());
            assertThat(Stream.of("counted_count", "repeated_count", "conflict_count", "missing_count")
                            .mapToInt(name -> report.get(name).asInt())
                            .sum())
                    .as("%s: %s", upload.options(), report)
                    .isEqualTo(upload.readingCount());
        }

        for (String meterId : files.listMeterIds()) {
            Map<Long, Integer> stored = new HashMap<>();
            cluster.runForJson("readings show --home " + meterId + " --start " + start.minus(Duration.ofDays(6)))
                    .get("readings")
                    .forEach(row -> stored.put(
                            Instant.parse(row.get("interval_start").asText()).getEpochSecond(),
                            row.get("net_wh").asInt()));
            assertThat(stored).as(meterId).isNotEmpty().isEqualTo(files.computeNetWattHours(meterId));
        }
    }

    /** The second meter gets the same files, but its corrections have no empty cells. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsSumsOfWholeCellsAndChangesThemOnlyAsReported(int seed) throws IOException {
        for (int index = 0; index < Integer.getInteger("premises.hourCount", 10); index++) {
            String id = "hour-%d-%d".formatted(seed, index);
            registerMeters("%s,%<s,a\n%<s-twin,%<s-twin,a".formatted(id));
            var hour = new RevisedHour(1000L * seed + index, start);
            for (int fileIndex = 0; fileIndex < RevisedHour.FILE_COUNT; fileIndex++) {
                RevisedHour.Upload upload = hour.createUpload();
                String command =
                        upload.isCorrection() ? "readings correct --json --reason misread" : "readings import --json";
                var output = cluster.runCli(
                        command,
                        writeFile(RevisedHour.HEADER + hour.formatRows(id, upload, /* hasEmptyCells= */ true)));
                cluster.runCli(
                        command,
                        writeFile(RevisedHour.HEADER + hour.formatRows(id + "-twin", upload, !upload.isCorrection())));

                JsonNode readings =
                        cluster.runForJson("readings show --home " + id).get("readings");
                hour.checkUpload(upload, Mappers.JSON.readTree(output.out()), readings);
                assertThat(readings.findValues("net_wh").stream().map(JsonNode::asInt))
                        .as("%s after %s", id, upload)
                        .containsExactlyElementsOf(listNetValues(id + "-twin"));
            }
        }
    }

    /** Each file has rows of QUARTER,SECONDS,DIRECTION,WH,QUALITY,REVISION. The last one is sent by {@code action}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            erased    | 0,900,import,5,A,0;1,900,import,6,A,0                        | correct | 0,900,import,7,A,0;1,900,export,,A,0 | 0 | [7, 6]
            revived   | 0,900,export,50,A,1;0,900,net,6,A,2                          | correct | 0,900,import,7,A,0;0,900,export,,A,0 | 1 | [6]
            displaced | 0,900,import,,missing,1;0,900,export,,missing,1;0,900,net,6,A,2 | correct | 0,900,import,7,A,0                | 1 | [6]
            unfilled  | 0,900,import,5,A,0                                           | correct | 1,900,import,,A,0;1,900,export,0,A,0 | 1 | [5]
            divided   | 0,3600,import,4000,A,1;0,3600,export,0,A,1                   | correct | 1,900,import,100,A,0                 | 1 | [4000]
            split     | 0,3600,import,4000,A,1;0,3600,export,0,A,1                   | import  | 1,900,import,100,A,2                 | 1 | []
            hidden    | 0,900,import,4,A,1;0,900,export,,A,1                         | import  | 0,900,import,5,A,2                   | 1 | []
            hiding    | 0,900,import,5,A,2                                           | import  | 0,900,import,4,A,1;0,900,export,,A,1 | 1 | []
            """)
    void combinesTheChannelsOfTwoFiles(
            String name, String storedRows, String action, String rows, int exitStatus, String expectedValues)
            throws IOException {
        String id = "combined-" + name;
        registerMeters("%s,%<s,a".formatted(id));
        String prefix = RevisedHour.HEADER + id + ",@";
        cluster.runForJson("readings import", writeFile(prefix + storedRows.replace(";", "\n" + id + ",@")));

        var output = cluster.runCli(
                "readings " + action + (action.equals("correct") ? " --reason misread" : ""),
                writeFile(prefix + rows.replace(";", "\n" + id + ",@")));

        assertThat(listNetValues(id)).hasToString(expectedValues);
        assertThat(output.exitStatus()).as(output.out()).isEqualTo(exitStatus);
    }

    /** The file exceeds what the center groups at once. */
    @Test
    void correctsNetEnergyFromALargeFileWithAllImportsBeforeAllExports() throws IOException {
        int meterCount = 50_000;
        registerMeters(IntStream.range(0, meterCount)
                .mapToObj("large-%d,large-%<d,a"::formatted)
                .collect(Collectors.joining("\n")));
        Function<String, String> createRows = values -> IntStream.range(0, meterCount)
                .mapToObj(meter -> "large-" + meter + "," + start + ",900," + values + "\n")
                .collect(Collectors.joining());
        cluster.runForJson(
                "readings import",
                writeFile(RevisedHour.HEADER + createRows.apply("export,50,A,1") + createRows.apply("net,6,A,2")));

        JsonNode report = cluster.runForJson(
                "readings correct --reason misread",
                writeFile(RevisedHour.HEADER + createRows.apply("import,9,A,0") + createRows.apply("export,2,A,0")));

        assertThat(report.get("counted_count").asInt()).isEqualTo(2 * meterCount);
        assertThat(listNetValues("large-0")).containsExactly(7);
    }

    /** The file exceeds what the center groups at once. */
    @Test
    void fillsAGapFromALargeRevisionWithAllImportsBeforeAllExports() throws IOException {
        int meterCount = 60_000;
        registerMeters(IntStream.range(0, meterCount)
                .mapToObj("gap-%d,gap-%<d,a"::formatted)
                .collect(Collectors.joining("\n")));
        Function<String, String> createRows = values -> IntStream.range(0, meterCount)
                .mapToObj(meter -> "gap-" + meter + "," + start + ",900," + values + "\n")
                .collect(Collectors.joining());
        cluster.runForJson(
                "readings import",
                writeFile(RevisedHour.HEADER
                        + createRows.apply("import,,missing,1")
                        + createRows.apply("export,,missing,1")));

        JsonNode report = cluster.runForJson(
                "readings import",
                writeFile(RevisedHour.HEADER + createRows.apply("import,9,A,2") + createRows.apply("export,2,A,2")));

        assertThat(report.get("counted_count").asInt()).isEqualTo(2 * meterCount);
        assertThat(listNetValues("gap-0")).containsExactly(7);
        assertThat(listNetValues("gap-" + (meterCount - 1))).containsExactly(7);
    }

    @Test
    @ExpectedToFail(
            value = "The hourly export counts although its import does not, so the hour is missing",
            withExceptions = AssertionError.class)
    void keepsACorrectedQuarterHourAfterAnHourlyRevisionOfBothDirections() throws IOException {
        registerMeters("corrected-quarter,corrected-quarter,a");
        Function<String, String> createRow = values -> "corrected-quarter," + start + "," + values + "\n";
        cluster.runForJson(
                "readings import",
                writeFile(RevisedHour.HEADER
                        + createRow.apply("900,import,100,A,1")
                        + createRow.apply("900,export,0,A,1")));
        cluster.runForJson(
                "readings correct --reason misread",
                writeFile(RevisedHour.HEADER + createRow.apply("900,import,700,A,0")));

        cluster.runCli(
                "readings import",
                writeFile(RevisedHour.HEADER
                        + createRow.apply("3600,import,440,A,2")
                        + createRow.apply("3600,export,0,A,2")));

        assertThat(listNetValues("corrected-quarter")).containsExactly(700);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("premises.seedCount", 5));
    }

    @Test
    void refusesANewMeterWithoutAStartInAHomeThatHasOne() throws IOException {
        String header = "meter_id,home_id,account_id\n";
        registerMeters("n1,renewed,old");

        for (String row : List.of("n2,renewed,new", "n2,renewed,old", "n1,renewed,old\nn2,renewed,old")) {
            var output = cluster.runCli("meter import", writeFile(header + row + "\n"));
            assertThat(output.exitStatus()).as(row).isEqualTo(ExitStatus.INVALID_INPUT);
            assertThat(output.err()).contains("meter_id='n1'", "Add a start column");
        }
        registerMeters("n1,renewed,old,,2026-06-30\nn2,renewed,new,2026-07-01");
        cluster.runForJson("meter import", writeFile(header + "n1,renewed,old\n"));
        assertThat(listPeriods("renewed")).containsExactly("n1 old  07-01", "n2 new 07-01 ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | a,2026-01-01,2026-07-09;b,2026-07-10 | a 01-01 07-10;b 07-10
            2 | b,2026-07-10;a,2026-01-01            | a 01-01 07-10;b 07-10
            3 | a,2026-01-01,2026-07-10;b,2026-07-10 | a 01-01 07-10;b 07-10
            4 | a,2026-01-01,2026-07-09              | a 01-01 07-10;b 07-10
            5 | a,2026-01-01,2026-06-30;b,2026-07-10 | a 01-01 07-01;b 07-10
            6 | a,2026-01-01;c,2026-07-10            | a 01-01 07-10;c 07-10
            7 | a,2026-01-01,2026-07-01              | a 01-01 07-01;b 07-01
            8 | a,2026-01-01                         | a 01-01 07-01;b 07-01
            9 | c,2026-08-01                         | a 01-01 07-01;b 07-01 08-01;c 08-01
            """)
    void correctsTheDateOfAMove(int number, String rows, String expectedPeriods) throws IOException {
        String id = "move-" + number;
        registerMeters("%s,%<s,a,2026-01-01,2026-06-30\n%<s,%<s,b,2026-07-01".formatted(id));
        Path file = writeFile("meter_id,home_id,account_id,start,end\n"
                + (rows + "\n").replace(';', '\n').replaceAll("(?m)^(?=.)", id + "," + id + ","));

        JsonNode report = cluster.runForJson("meter import", file);

        assertThat(listPeriods(id).stream()
                        .map(period -> period.substring(id.length()).strip())
                        .collect(Collectors.joining(";")))
                .isEqualTo(expectedPeriods);
        assertThat(report.path("detail").asText().contains("past time")).isEqualTo(number != 7 && number != 8);
        assertThat(cluster.runForJson("meter import", file).get("updated_count").asInt())
                .isZero();
    }

    @Test
    void reportsAStartThatDoesNotTakeEffect() throws IOException {
        registerMeters("late,late,a,2026-01-01\nlate,late,b,2026-07-01");

        var output = cluster.runCli(
                "meter import", writeFile("meter_id,home_id,account_id,start\nlate,late,b,2026-07-10\n"));

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.FAILURE);
        assertThat(output.out()).contains("line 2", "keeps this home and account from 2026-07-01");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 1", "1 0", "0,1", "1,0"})
    void reportsAnExchangeOfMetersWithEqualDatesUntilItHasATime(String order) throws IOException {
        String id = "exchange" + order.replace(" ", "and").replace(",", "then");
        List<String> rows = List.of(
                "%s-old,%<s,a,2026-01-01,2026-07-01\n".formatted(id), "%s-new,%<s,a,2026-07-01,\n".formatted(id));
        List<Integer> exitStatuses = new ArrayList<>();
        for (String indexes : Splitter.on(',').split(order)) {
            String text = Splitter.on(' ')
                    .splitToStream(indexes)
                    .map(index -> rows.get(Integer.parseInt(index)))
                    .collect(Collectors.joining());
            exitStatuses.add(cluster.runCli("meter import", writeFile("meter_id,home_id,account_id,start,end\n" + text))
                    .exitStatus());
        }
        assertThat(exitStatuses).containsOnlyOnce(ExitStatus.FAILURE).endsWith(ExitStatus.FAILURE);

        registerMeters(String.join("", rows).replace("2026-07-01", "2026-07-01 10:15"));
        assertThat(cluster.runForJson("meter list --home " + id).findValuesAsText("start"))
                .containsExactly("2026-01-01T06:00:00Z", "2026-07-01T15:15:00Z");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0071,0072,73", "0071,72,0073", "71,0072,0073"})
    void refusesAnIdentifierThatLostItsLeadingZeros(String row) throws IOException {
        registerMeters("0071,0072,0073,2026-01-01");

        var output = cluster.runCli(
                "meter import", writeFile("meter_id,home_id,account_id,start\n" + row + ",2026-01-01\n"));

        assertThat(output.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
        assertThat(output.err()).contains("line 2", "may be the registered '007");
    }

    /** Describes each period as METER ACCOUNT START END, with the month and day of each bound. */
    private List<String> listPeriods(String homeId) throws IOException {
        return cluster.runForJson("meter list --home " + homeId).findParents("meter_id").stream()
                .map(period -> Stream.of("meter_id", "account_id", "start", "end")
                        .map(name -> period.path(name).asText("").replaceAll("^\\d{4}-|T.*Z$", ""))
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private List<Integer> listNetValues(String homeAndOptions) throws IOException {
        return Lists.transform(
                cluster.runForJson("readings show --home " + homeAndOptions)
                        .get("readings")
                        .findValues("net_wh"),
                JsonNode::asInt);
    }

    private void registerMeters(String rows) throws IOException {
        cluster.runForJson("meter import", writeFile("meter_id,home_id,account_id,start,end\n" + rows + "\n"));
    }

    private Path writeReadings(String... rows) throws IOException {
        return writeFile(HEADER + String.join("\n", rows) + "\n");
    }

    /** Replaces each at sign and number by the start of that quarter of an hour. */
    private Path writeFile(String content) throws IOException {
        return Files.writeString(
                directory.resolve("input.csv"),
                Pattern.compile("@(-?\\d+)")
                        .matcher(content)
                        .replaceAll(match -> start.plusSeconds(900 * Long.parseLong(match.group(1)))
                                .toString()));
    }
}
