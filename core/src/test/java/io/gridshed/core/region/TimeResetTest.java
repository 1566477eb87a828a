package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.START_MILLIS;
import static io.gridshed.core.region.RegionFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.region.proto.Program;
import io.gridshed.core.region.proto.ResetTimeEntry;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class TimeResetTest {
    private static final long REST_MILLIS = Duration.ofHours(12).toMillis();
    private static final long RESET_MILLIS =
            START_MILLIS + Duration.ofMinutes(10).toMillis();

    private final RegionFixture region = RegionFixture.createRegion(1, 2);

    @Test
    void countsTheRestOfADeviceThatWasReleasedAtAWrongTimeFromTheReset() {
        region.applyChange(change ->
                change.setPutProgram(Program.newBuilder().setName("standard").setMinRestMillis(REST_MILLIS)));
        region.startEvent("E1", 0, 1);
        region.releaseDevices("E1", 1);
        region.advanceBy(Duration.ofDays(365));

        region.nowMillis = RESET_MILLIS;
        region.applyEntry(
                entry -> entry.setResetTime(ResetTimeEntry.newBuilder().setPrincipal("administrator")));

        assertThat(findEligibleDevices(START_MILLIS + REST_MILLIS)).containsExactly(1);
        assertThat(findEligibleDevices(RESET_MILLIS + REST_MILLIS)).containsExactly(0, 1);
    }

    private RoaringBitmap findEligibleDevices(long timeMillis) {
        return region.state.findEligibleDevices(createSpec("E2", 1).build(), timeMillis);
    }
}
