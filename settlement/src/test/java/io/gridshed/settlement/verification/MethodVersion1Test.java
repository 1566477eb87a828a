package io.gridshed.settlement.verification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.RowCodec;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Published results must stay reproducible. The expected values are the output of commit 36f9b54. */
class MethodVersion1Test {
    /** The readings have exports, gaps and 0 to 15 days of history, which reaches every fallback and the floor. */
    @ParameterizedTest
    @CsvSource({
        "CONTROL_GROUP, 1, bbfdc490c00c37d5 -12347 46045",
        "CONTROL_GROUP, 150, 88c795c1a14dae34 -14969 34465",
        "CAISO_5_IN_10, 150, 9ff4eec3283f4b5d 5401 5401",
        "PJM_4_OF_5, 150, 935b3bbe32e3f574 4686 4686",
        "NYISO_5_OF_10, 150, 5e6591d26ba1d411 2412 2412"
    })
    void reproducesTheReleasedRowsAndInterval(BaselineMethod method, int minimumControlCount, String expectedSummary) {
        var friday = new HourlyReadings("2026-08-14T16:00", 3);
        friday.usesFirstMethodVersion = true;
        friday.minimumControlCount = minimumControlCount;
        var random = new Random(1);
        for (int index = 0; index < 200; index++) {
            int historyDayCount = index % 16;
            int meanWh = random.nextInt(2500) - 500;
            friday.addDevice(
                    index % 7 == 0 ? Participant.BATTERY_TYPE : "thermostat",
                    index % 3 == 0,
                    (daysAgo, _) ->
                            daysAgo > historyDayCount || random.nextInt(50) == 0 ? null : meanWh + random.nextInt(400));
        }

        List<ResultRow> rows = friday.computeResult(method).rows();
        ResultTotals totals = friday.computeTotals(method);

        String rowsHash = Hashing.sha256()
                .hashString(rows.stream().map(RowCodec::hashRow).toList().toString(), UTF_8)
                .toString();
        String summary = rowsHash.substring(0, 16) + " " + totals.shedLowWh() + " " + totals.shedHighWh();
        assertThat(summary).isEqualTo(expectedSummary);
    }
}
