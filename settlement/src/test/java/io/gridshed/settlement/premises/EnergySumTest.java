package io.gridshed.settlement.premises;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EnergySumTest {
    private static final int HOUR_STATUS = ValueStatus.createStatus(ValueStatus.ACTUAL, 0, 4);
    private static final int QUARTER_STATUS = ValueStatus.createStatus(ValueStatus.ACTUAL, 1, 1);

    @Test
    void keepsAPartlyRevisedHourOnlyIfAnEarlierReleaseStoredAllOfIt() {
        assertThat(listImports(QUARTER_STATUS)).containsExactly(3100L);
        assertThat(listImports(ValueStatus.markOneRevision(QUARTER_STATUS, /* isSum= */ false)))
                .isEmpty();
    }

    @Test
    void findsTheSameRowsAtSelectedOffsetsAsInTheWholeRange() {
        int intervalCount = 200;
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            RegisterValues register = RegisterValues.collectSeries(0, _ -> new SeriesValues(1000, intervalCount));
            var offsets = new BitSet();
            for (int revision = 1; revision <= 30; revision++) {
                long startInterval = 990L + random.nextInt(intervalCount + 10);
                int count = 1 + random.nextInt(ValueStatus.MAX_INTERVAL_COUNT);
                int status = ValueStatus.markOneRevision(
                        ValueStatus.createStatus(1 + random.nextInt(3), startInterval, count), /* isSum= */ false);
                long rank = SeriesValues.computeRank(status, revision, /* isCorrection= */ false, revision);
                register.getSeries(Channel.fromSeriesCode(random.nextInt(Channel.COUNT)))
                        .addRun(startInterval, new int[count], count, status, rank, revision);
                offsets.set(random.nextInt(intervalCount));
            }
            var sum = new EnergySum(1000, intervalCount);
            sum.addRegister(register);
            var expected = new BitSet();
            for (EnergySum.Row row : sum.listRows()) {
                int startOffset = register.getOffset(row.firstInterval());
                expected.set(startOffset, startOffset + row.intervalCount());
            }
            expected.and(offsets);

            assertThat(register.findRowOffsets(offsets)).as("seed=%d", seed).isEqualTo(expected);
        }
    }

    private static List<Long> listImports(int revisedStatus) {
        RegisterValues register = RegisterValues.collectSeries(0, _ -> new SeriesValues(0, 4));
        long rank = SeriesValues.computeRank(HOUR_STATUS, 1, /* isCorrection= */ false, 1);
        register.imported().addRun(0, new int[] {1000, 1000, 1000, 1000}, 4, HOUR_STATUS, rank, 1);
        register.exported().addRun(0, new int[4], 4, HOUR_STATUS, rank, 1);
        long revisedRank = SeriesValues.computeRank(revisedStatus, 2, /* isCorrection= */ false, 2);
        register.imported().addValue(1, 100, revisedStatus, revisedRank, 2);
        var sum = new EnergySum(0, 4);
        sum.addRegister(register);
        return sum.listRows().stream().map(EnergySum.Row::importWattHours).toList();
    }
}
