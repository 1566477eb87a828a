package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class EarlyFinishTest {
    @Test
    void showsTheFinishOfAControlledReturnAsTheHardEnd() {
        CellFixture region = CellFixture.createRegion(1, 4);
        region.deliverEvent(CellFixture.createSpec("A", 1)
                .setStartMillis(START_MILLIS)
                .setEndMillis(START_MILLIS + 60_000)
                .setRestoreWindowMillis(600_000));
        region.addDevices("A", 0);
        region.advanceTo(START_MILLIS + 70_000);
        assertThat(region.getEvent("A").getLastHardEndMillis()).isEqualTo(START_MILLIS + 660_000);

        region.applyRound(region.planRound("A", new RoaringBitmap(), RoaringBitmap.bitmapOf(0))
                .setIsReboundMeasurement(true));
        region.advanceTo(START_MILLIS + 71_000);

        assertThat(region.getEvent("A").wasFinishedBy(START_MILLIS + 71_000)).isTrue();
        assertThat(region.getEvent("A").getLastHardEndMillis()).isBetween(START_MILLIS + 70_000, START_MILLIS + 71_000);
    }
}
