package io.gridshed.dispatch;

import static io.gridshed.dispatch.PlannerFixture.RATED_WATTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.dispatch.forecast.LoadSurveyor;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** Of 400 devices at half of their rating, a quarter each are curtailed just before the first hour, or have no readings. */
class LoadSurveyorTest implements ReadingSource {
    private static final long HOUR_MILLIS = 3_600_000;

    private final PlannerFixture region = new PlannerFixture();

    @Test
    void omitsReboundsMissingReadingsAndHoursThatFewDevicesHaveUploaded() {
        region.enrollDevices(400, 1);

        assertThat(new LoadSurveyor(region.state.getRegistry(), _ -> false, this, HOUR_MILLIS)
                        .surveyHours(1, region.nowMillis, 6, ZoneOffset.UTC))
                .singleElement()
                .satisfies(loads -> assertThat(loads.getValuesList()).hasSize(5).containsOnly(0.5f));
    }

    @Override
    public int getIntervalSeconds() {
        return 3600;
    }

    @Override
    public ReadingBlock readBlock(ReadingQuery query) {
        var block = new ReadingBlock(query, getIntervalSeconds());
        for (int index = query.findNextDevice(0);
                index < query.endDeviceIndex();
                index = query.findNextDevice(index + 1)) {
            for (int offset = 0; offset < block.getIntervalCount(); offset++) {
                long hour = (query.startMillis() - region.nowMillis) / HOUR_MILLIS + offset;
                boolean isSelected = index % 4 == 0;
                if (index % 4 != 1 && (hour < 5 || index < 50)) {
                    int wattHours = isSelected && hour < 3 ? RATED_WATTS : RATED_WATTS / 2;
                    block.addReadings(index, offset, new int[] {wattHours}, 0, 1, isSelected && hour == -1 ? 60 : 0);
                }
            }
        }
        return block;
    }

    @Override
    public long getLastChangeIndex(long startMillis, long endMillis) {
        return 1;
    }
}
