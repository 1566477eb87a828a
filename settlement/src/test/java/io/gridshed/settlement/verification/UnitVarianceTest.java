package io.gridshed.settlement.verification;

import static io.gridshed.settlement.verification.BaselineMethod.CONTROL_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.settlement.results.ResultTotals;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placebo events on units whose devices have a common load, and are spread over the device indexes. */
class UnitVarianceTest {
    private static final int SEED_COUNT = 200;

    @ParameterizedTest
    @CsvSource({"40,10,60,1", "12,4,10,1", "100,50,3,3"})
    void coversZeroInAbout95PercentOfTheEvents(int unitCount, int controlUnitCount, int unitSize, int stratumCount) {
        long coveredCount = IntStream.range(0, SEED_COUNT)
                .mapToObj(seed -> computeTotals(seed, unitCount, controlUnitCount, unitSize, stratumCount))
                .filter(totals -> totals.shedLowWh() <= 0 && totals.shedHighWh() >= 0)
                .count();

        assertThat(coveredCount).isBetween(182L, 198L);
    }

    @Test
    void hasTheDegreesOfFreedomOfTheControlUnits() {
        assertThat(computeTotals(1, 40, 10, 60, 1).degreesOfFreedom()).isEqualTo(9);
        assertThat(computeTotals(1, 40, 10, 60, 3).degreesOfFreedom()).isEqualTo(9);
    }

    @Test
    void statesNoMarginForASingleControlUnit() {
        ResultTotals totals = computeTotals(1, 3, 1, 10, 1);

        assertThat(totals.degreesOfFreedom()).isZero();
        assertThat(totals.coverage().noMarginDeviceCount()).isEqualTo(20);
        assertThat(totals.coverage().noMarginShedWh()).isEqualTo(totals.shedWh());
    }

    private static ResultTotals computeTotals(
            int seed, int unitCount, int controlUnitCount, int unitSize, int stratumCount) {
        var random = new Random(seed);
        double[] commonWh = DoubleStream.generate(() -> random.nextGaussian(2000, 300))
                .limit(unitCount)
                .toArray();
        var readings = new HourlyReadings("2026-08-14T16:00", 1);
        readings.firstOffset = 0;
        readings.lastOffset = 0;
        for (int member = 0; member < unitSize; member++) {
            readings.stratum = member % stratumCount;
            for (int unit = 0; unit < unitCount; unit++) {
                int energyWh = (int) random.nextGaussian(commonWh[unit], 100);
                readings.unit = new UnitSpan(unit, unit + (unitSize - 1) * unitCount);
                readings.addDevice("thermostat", unit >= controlUnitCount, (_, _) -> energyWh);
            }
        }
        return readings.computeTotals(CONTROL_GROUP);
    }
}
