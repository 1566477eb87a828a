package io.gridshed.cli.readings;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.gridshed.cli.common.ExitStatus;
import io.gridshed.cli.operator.InProcessCluster;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.readings.HomeSeries;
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
import org.junit.jupiter.params.provider.ValueSource;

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
        InProcessCluster.Output refusal =
                cluster.runCli("readings import", writeReadings("p,@1,900,1", "p,@2,86400,1"));
        assertThat(refusal.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
        assertThat(refusal.err()).contains("line 3", "86400 s");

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
