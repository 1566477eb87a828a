package io.gridshed.cell.readings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.settlement.readings.LongRow;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which values count where rows of different lengths overlap. A row is written as {@code START..END=ENERGY}, in minutes. */
class OverlappingGridsTest {
    /** Two minutes before the end of a storage partition, so that the rows span two. */
    private static final long ORIGIN_MILLIS = InMemoryCluster.START_MILLIS - 122 * 60_000L;

    private static final int MINUTE_COUNT = 6;

    private record Row(int start, int end, int wattHours) {}

    private PaymentHistory history;
    private InMemoryCell cell;
    private String deviceId;
    private int correctionCount;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        history = new PaymentHistory(directory, Long.MAX_VALUE);
        cell = history.cluster.getCell("north");
        deviceId = history.enrollDevice("north").deviceId;
    }

    @AfterEach
    void closeCluster() {
        history.close();
    }

    @Test
    void countsTheFinestCompleteSeriesInEveryOrder() {
        assertEveryOrderGives(
                "0..1=1 1..2=2 2..4=7",
                new Row(0, 4, 10),
                new Row(0, 2, 3),
                new Row(2, 4, 7),
                new Row(0, 1, 1),
                new Row(1, 2, 2));
    }

    @Test
    void countsARowInsteadOfAnIncompleteSeriesInEveryOrder() {
        assertEveryOrderGives("0..4=10", new Row(0, 4, 10), new Row(0, 2, 3), new Row(2, 3, 1));
    }

    @Test
    void flagsASeriesThatContradictsARowInEveryOrder() {
        assertEveryOrderGives("0..2=3! 2..3=1!", new Row(0, 3, 10), new Row(0, 2, 3), new Row(2, 3, 1));
    }

    @Test
    void keepsReadingsThatEqualARowThroughASnapshot() throws IOException {
        List.of(new Row(0, 2, 0), new Row(0, 1, 0), new Row(1, 2, 0), new Row(2, 3, 5), new Row(2, 4, 5))
                .forEach(this::importRow);
        cell.restartFromSnapshot();

        assertThat(describeValues()).isEqualTo("0..1=0 1..2=0 2..4=5");
    }

    @Test
    void keepsTheFirstOfTwoRowsThatDisagreeOrCross() {
        assertThat(importRow(new Row(0, 4, 10)).getCountedCount()).isOne();

        assertThat(importRow(new Row(0, 4, 10)).getRepeatedCount()).isOne();
        assertThat(importRow(new Row(3, 6, 10)).getProblems(0)).contains("overlaps a part");
        assertThat(importRow(new Row(0, 4, 11)).getProblems(0)).contains("conflicts with the 10 Wh");
        assertThat(describeValues()).isEqualTo("0..4=10!");
    }

    @Test
    void prefersAnActualRowToFinerEstimates() {
        for (Row row : List.of(new Row(0, 1, 1), new Row(1, 3, 2), new Row(0, 3, 3))) {
            cell.files.storeBatch(createFileRow(row, /* isEstimate= */ true)
                    .createBatch("north")
                    .build());
        }
        importRow(new Row(0, 3, 9));

        assertThat(describeValues()).isEqualTo("0..3=9");
    }

    @Test
    void appliesTheMeterRangeToTheMeanPowerOfARow() {
        assertThat(importRow(new Row(0, 4, 1700)).getImpossibleCount()).isOne();
        importRow(new Row(0, 4, 1500));

        assertThat(describeValues()).isEqualTo("0..4=1500");
    }

    @Test
    void appliesTheNewestCompleteCorrection() {
        importRow(new Row(1, 2, 1));
        correctRows(new Row(1, 2, 2), new Row(2, 3, 2));
        correctRows(new Row(1, 3, 9));
        assertThat(describeValues()).isEqualTo("1..3=9");

        assertThatThrownBy(() -> correctRows(new Row(1, 2, 3)))
                .hasMessageContaining("interval_seconds=120; correct all");
        correctRows(new Row(1, 2, 3), new Row(2, 3, 4));
        assertThat(describeValues()).isEqualTo("1..2=3 2..3=4");
    }

    private void assertEveryOrderGives(String expected, Row... rows) {
        for (List<Row> order : Collections2.permutations(List.of(rows))) {
            deviceId = history.enrollDevice("north").deviceId;
            order.forEach(this::importRow);
            assertThat(describeValues()).as("order=%s", order).isEqualTo(expected);
        }
    }

    private ReadingFileReply importRow(Row row) {
        return cell.files.storeBatch(
                createFileRow(row, /* isEstimate= */ false).createBatch("north").build());
    }

    private void correctRows(Row first, Row... others) {
        var batch = createFileRow(first, /* isEstimate= */ false).createBatch("north");
        for (Row row : others) {
            batch.mergeFrom(createFileRow(row, /* isEstimate= */ false)
                    .createBatch("north")
                    .build());
        }
        cell.files.storeBatch(batch.setCorrection(CorrectionRecord.newBuilder().setRequestId("c" + ++correctionCount))
                .build());
    }

    private FileRow createFileRow(Row row, boolean isEstimate) {
        return new FileRow(
                deviceId, ORIGIN_MILLIS + row.start * 60_000L, row.end - row.start, row.wattHours, isEstimate);
    }

    /** Marks a conflict with {@code !}. Checks that reading each minute alone gives the same values as reading all. */
    private String describeValues() {
        Set<String> singleValues = new LinkedHashSet<>();
        for (int minute = 0; minute < MINUTE_COUNT; minute++) {
            singleValues.addAll(readValues(minute, minute + 1));
        }
        assertThat(readValues(0, MINUTE_COUNT)).containsExactlyElementsOf(singleValues);
        return String.join(" ", singleValues);
    }

    private Set<String> readValues(int start, int end) {
        int deviceIndex = cell.getState().getRegistry().findDeviceIndex(deviceId);
        ReadingBlock block = cell.readings.readBlock(new ReadingQuery(
                Long.MAX_VALUE,
                deviceIndex,
                deviceIndex + 1,
                ORIGIN_MILLIS + start * 60_000L,
                ORIGIN_MILLIS + end * 60_000L));
        Set<String> values = new LinkedHashSet<>();
        for (int offset = 0; offset < end - start; offset++) {
            int flags = block.getFlags(deviceIndex, offset);
            LongRow row = block.findCountingRow(deviceIndex, offset);
            LongRow value =
                    row == null ? new LongRow(offset, 1, block.getEnergyWattHours(deviceIndex, offset), flags, 0) : row;
            if (flags != 0) {
                values.add("%d..%d=%d%s"
                        .formatted(
                                start + value.start(),
                                start + value.getEnd(),
                                value.wattHours(),
                                (flags & ReadingFlags.CONFLICT) == 0 ? "" : "!"));
            }
        }
        return values;
    }
}
