package io.gridshed.cli.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cli.results.CommandOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test vectors of journal/verification-accuracy.md, and the handling of readings files. */
class BaselineComputeTest {
    private static final String HEADER = "device_id,interval_start,interval_seconds,energy_wh";

    @TempDir
    private Path directory;

    private final List<String> lines = new ArrayList<>();
    private String header = HEADER;
    private ZoneId zone = ZoneId.of("America/Chicago");
    private LocalDate eventDate = LocalDate.of(2026, 8, 14);
    private String endTime = "19:00";

    @ParameterizedTest
    @CsvSource({
        "average_10, 1 2 3 4 7 8 9 10 11 14, 2007",
        "caiso_10_in_10, 1 2 3 4 7 8 9 10 11 14, 2648",
        "caiso_5_in_10, 8 9 10 11 14, 3300",
        "pjm_4_of_5, 2 3 4 7, 3300",
        "nyiso_5_of_10, 9 10 11 14 15, 2825",
        "nyiso_5_of_10_unadjusted, 9 10 11 14 15, 2154",
        "ercot_8_of_10, 2 3 4 7 8 9 10 11, 3300"
    })
    void matchesTheVectorOfEachMethod(String method, String selectedDays, String shedWh) throws IOException {
        addStandardDevice("home");

        assertThat(computeRow(method))
                .containsEntry("selected_days", selectedDays)
                .containsEntry("shed_wh", shedWh);
    }

    @Test
    void skipsAnEarlierEventDay() throws IOException {
        addStandardDevice("home");

        assertThat(computeRow("average_10", "--event-days", "2026-08-13"))
                .containsEntry("selected_days", "2 3 4 7 8 9 10 11 14 15")
                .containsEntry("shed_wh", "2049");
    }

    @Test
    void creditsNothingForAMissingOrEmptyReading() throws IOException {
        addStandardDevice("home");
        lines.removeIf(line -> line.contains("2026-08-14T16:00"));
        Map<String, String> row = computeRow("average_10");
        lines.add("home,2026-08-14T16:00-05:00,3600,");

        assertThat(row).containsEntry("shed_wh", "1338").containsEntry("missing_interval_count", "1");
        assertThat(computeRow("average_10")).isEqualTo(row);
    }

    @Test
    void scalesTheProfileByTheControlGroup() throws IOException {
        addStandardDevice("home");
        addDevice("control", (daysAgo, _) -> daysAgo > 0 ? 2000 : 3000);

        assertThat(computeRow("control_group", "--control-ids", "control", "--minimum-control-count", "1"))
                .containsEntry("shed_wh", "3610");
    }

    @Test
    void takesNoRatioFromOneControlByDefault() throws IOException {
        addStandardDevice("home");
        addDevice("control", (daysAgo, _) -> daysAgo > 0 ? 2000 : 3000);

        assertThat(computeRow("control_group", "--control-ids", "control")).containsEntry("shed_wh", "5007");
    }

    @Test
    void keepsNegativeShed() throws IOException {
        addDevice("home", (daysAgo, _) -> daysAgo > 0 ? 1000 + 10 * daysAgo : 2000);

        assertThat(computeRow("caiso_5_in_10")).containsEntry("shed_wh", "-1363");
    }

    @Test
    void skipsADayOf25Hours() throws IOException {
        eventDate = LocalDate.of(2026, 11, 7);
        addStandardDevice("home");

        assertThat(computeRow("average_10"))
                .containsEntry("selected_days", "7 13 14 20")
                .containsEntry("shed_wh", "2205");
    }

    /** The event day reads 45 per hour, so over 4 hours the baseline is the shed plus 180. */
    @ParameterizedTest
    @CsvSource({"pjm_4_of_5, 170", "caiso_10_in_10, 158"})
    void matchesThePublishedMarketExample(String method, int unadjustedBaseline) throws IOException {
        endTime = "20:00";
        addDevice("home", (daysAgo, _) -> 45 - countWeekdays(daysAgo));
        assertThat(computeRow(method)).containsEntry("shed_wh", "0");

        lines.removeIf(line -> line.contains("2026-08-14T13:00"));
        assertThat(computeRow(method))
                .containsEntry("shed_wh", String.valueOf(unadjustedBaseline - 180))
                .containsEntry("flags", "unadjusted");
    }

    @Test
    void acceptsAGridThatIsOffsetFromUtc() throws IOException {
        zone = ZoneId.of("Asia/Kolkata");
        addStandardDevice("home");

        assertThat(computeRow("caiso_10_in_10")).containsEntry("shed_wh", "2648");
    }

    @Test
    void ignoresOrderRepetitionAndSpreadsheetFormatting() throws IOException {
        addStandardDevice("home");
        Map<String, String> cleanRow = computeRow("pjm_4_of_5");
        lines.addAll(List.copyOf(lines));
        Collections.shuffle(lines, new Random(1));
        lines.replaceAll(line -> line.replace(',', ';').replace('T', ' ').replace("-05:00", ":00") + "\r");
        header = "\uFEFFMeter export\r\n\r\nDevice ID;Interval Start;Interval Seconds;Energy Wh\r";

        assertThat(computeRow("pjm_4_of_5")).isEqualTo(cleanRow);
    }

    @Test
    void keepsTheFirstOfTwoConflictingValues() throws IOException {
        addStandardDevice("home");
        lines.add("home,2026-08-14T21:00:00Z,3600,0");

        assertThat(computeRow("average_10"))
                .containsEntry("shed_wh", "2007")
                .containsEntry("flags", "conflicting_readings");
    }

    @Test
    void writesAFormulaAsText() throws IOException {
        addStandardDevice("=1+1");

        assertThat(computeRow("average_10")).containsEntry("device_id", "'=1+1");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "home,2026-08-14T16:30-05:00,3600,1 | is not on the grid",
                "home,2026-08-14T16:00-05:00,900,1 | a file must have one interval length",
                "home,2026-08-14T16:00-05:00,3600,1.5 kWh | is not a number",
                "home,2026-08-14T16:00-05:00,3600,9999999999 | is out of range",
                "home,2026-11-01 01:00,3600,1 | occurs twice"
            })
    void namesTheLineAndCauseOfAnInvalidRow(String line, String cause) throws IOException {
        addStandardDevice("home");
        lines.add(1, line);

        CommandOutput output = runCompute("average_10");

        assertThat(output.exitStatus()).isEqualTo(2);
        assertThat(output.err()).contains("readings.csv, line 3", cause);
        assertThat(output.out()).isEmpty();
    }

    @Test
    void refusesAControlGroupWithoutKnownControls() throws IOException {
        addStandardDevice("home");

        assertThat(runCompute("control_group").err()).contains("needs --control-ids");
        assertThat(runCompute("control_group", "--control-ids", "typo").err()).contains("'typo', which has no row");
    }

    private int countWeekdays(int daysAgo) {
        return (int) eventDate
                .minusDays(daysAgo)
                .datesUntil(eventDate)
                .filter(date -> date.getDayOfWeek().compareTo(DayOfWeek.SATURDAY) < 0)
                .count();
    }

    private void addStandardDevice(String deviceId) {
        addDevice(
                deviceId, (daysAgo, hour) -> daysAgo > 0 ? 1000 + 10 * daysAgo : hour >= 16 && hour < 19 ? 400 : 1500);
    }

    private void addDevice(String deviceId, IntBinaryOperator load) {
        ZonedDateTime end = eventDate.plusDays(1).atStartOfDay(zone);
        for (var time = eventDate.minusDays(45).atStartOfDay(zone); time.isBefore(end); time = time.plusHours(1)) {
            int daysAgo = (int) ChronoUnit.DAYS.between(time.toLocalDate(), eventDate);
            lines.add(deviceId + "," + time.toOffsetDateTime() + ",3600," + load.applyAsInt(daysAgo, time.getHour()));
        }
    }

    private Map<String, String> computeRow(String method, String... options) throws IOException {
        List<Map<String, String>> rows =
                CommandOutput.parseCsv(runCompute(method, options).getSuccessfulOutput());
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }

    private CommandOutput runCompute(String method, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("readings.csv"), header + "\n" + String.join("\n", lines));
        List<Object> arguments =
                new ArrayList<>(List.of("baseline", "compute", "--readings", file, "--time-zone", zone));
        arguments.addAll(
                List.of("--method", method, "--start", eventDate + "T16:00", "--end", eventDate + "T" + endTime));
        arguments.addAll(List.of(options));
        return CommandOutput.runCommand(arguments.toArray());
    }
}
