package io.gridshed.center.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.readings.ReadingRows;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Device d1 moves from north to south at minute 10, and its period there ends at minute 30, after a removal. */
class ReadingFileOwnerTest {
    private static final Instant START = Instant.parse("2027-01-05T17:00:00Z");
    private static final OwnershipPeriods PERIODS = new OwnershipPeriods(OwnershipList.newBuilder()
            .addPeriods(OwnershipPeriod.newBuilder().setRegion("north"))
            .addPeriods(OwnershipPeriod.newBuilder()
                    .setRegion("south")
                    .setStartMillis(START.plusSeconds(600).toEpochMilli()))
            .setEndMillis(START.plusSeconds(1800).toEpochMilli())
            .build());

    @Test
    void sendsConsecutiveRowsToTheirOwners() throws IOException {
        ReadingFileParser.Summary summary = parseRows(/* isCorrection= */ false, 5, 0, 5, 10, 15, 20, 25);

        assertThat(summary.readingCountByRegion()).isEqualTo(Map.of("north", 2L, "south", 4L));
        assertThat(summary.unownedCount()).isZero();
    }

    @Test
    void reportsTheLinesOfRowsThatSpanAMoveOrFollowARemoval() throws IOException {
        ReadingFileParser.Summary summary = parseRows(/* isCorrection= */ false, 15, -15, 0, 15, 30);

        assertThat(summary.readingCountByRegion()).isEqualTo(Map.of("north", 1L, "south", 1L));
        assertThat(summary.unownedProblems())
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("line 3", "left region=north at 2027-01-05T17:10:00Z"),
                        problem -> assertThat(problem).contains("line 5", "was removed"));
    }

    @Test
    void refusesACorrectionWithARowThatSpansAMove() {
        assertThatThrownBy(() -> parseRows(/* isCorrection= */ true, 15, -15, 0))
                .hasMessageContaining("line 3");
    }

    private static ReadingFileParser.Summary parseRows(boolean isCorrection, int lengthMinutes, int... startMinutes)
            throws IOException {
        var file = new StringBuilder("device_id,interval_start,interval_seconds,energy_wh\n");
        for (int minutes : startMinutes) {
            file.append("d1,%s,%d,30\n".formatted(START.plusSeconds(minutes * 60L), lengthMinutes * 60));
        }
        var options = new ReadingFileParser.Options(new ReadingGrid(300), isCorrection, _ -> Optional.of(PERIODS));
        try (CsvReader reader = CsvReader.openReader(
                new ByteArrayInputStream(file.toString().getBytes(StandardCharsets.UTF_8)),
                "rows.csv",
                ReadingRows.REQUIRED_COLUMNS)) {
            return new ReadingFileParser(reader, options, OutputStream.nullOutputStream()).parseRows();
        }
    }
}
