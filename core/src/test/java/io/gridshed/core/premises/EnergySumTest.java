package io.gridshed.core.premises;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
