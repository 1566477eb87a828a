package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.proto.cell.RoundEntry;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Each home has three devices of random types, which are spread over the device indexes. */
class SharedHomeTest {
    private static final int HOME_COUNT = 10_000;
    private static final int DEVICE_COUNT = 3 * HOME_COUNT;

    /** A charging battery would shed twice its rating. */
    private static final int[] LOAD_TYPES = {0, 1, 3};

    private final PlannerFixture region = new PlannerFixture();

    @Test
    void selectsAndHoldsOutWholeHomesInASmallEntry() {
        enrollHomes();
        region.advanceRound(DEVICE_COUNT);
        region.deliverSpec(region.createSpec("E1", 9000, 50));
        RoundEntry entry = region.compactRound(region.planRound("E1"));
        region.applyRound(entry);

        assertThat(entry.getAddedDevices().size()).isLessThan(20);
        assertThat(entry.getSerializedSize()).isLessThan(2500);
        assertThat(region.getStrata("E1").getBlockCount()).isEqualTo(4);
        assertThat(countWholeHomes(getSelectedDevices())).isCloseTo(3000, withinPercentage(1));
        assertThat(countWholeHomes(region.getStrata("E1").getMinimumHoldout())).isBetween(200, 260);
    }

    @Test
    void keepsTheHoldoutOfHomesWhoseOtherDevicesJoinLater() {
        enrollHomes();
        region.advanceRound(HOME_COUNT);
        region.dispatchEvent(region.createSpec("E1", DEVICE_COUNT, 50));
        Set<Integer> heldOutHomes = findHomes(region.getStrata("E1").getMinimumHoldout());
        for (int round = 0; round < 10; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.runRound("E1");
        }

        assertThat(findHomes(getSelectedDevices())).doesNotContainAnyElementsOf(heldOutHomes);
        assertThat(countWholeHomes(getSelectedDevices())).isEqualTo(HOME_COUNT - heldOutHomes.size());
    }

    @Test
    void countsNoUnselectedDeviceOfATreatedHomeAsAControl() {
        region.enrollDevices(DEVICE_COUNT, (device, index) -> device.setHomeId("h" + index % HOME_COUNT));
        region.advanceRound(HOME_COUNT);
        region.dispatchEvent(region.createSpec("E1", 3000, 50));
        for (int round = 0; round < 2; round++) {
            region.advanceRound(DEVICE_COUNT);
            region.runRound("E1");
        }

        assertThat(region.planRound("E1").getMeasurement().getControlCount())
                .isEqualTo(DEVICE_COUNT - 3 * findHomes(getSelectedDevices()).size());
    }

    @Test
    void drawsTheDevicesOfAPlaceholderHomeSeparately() {
        region.enrollDevices(1000, (device, _) -> device.setHomeId("unknown"));
        region.advanceRound(1000);

        assertThat(region.dispatchEvent(region.createSpec("E1", 100, 50))).isEqualTo(100);
    }

    @Test
    void widensTheLiveMarginIfTheDevicesOfAHomeRunTogether() {
        assertThat(measureStandardError(index -> index % HOME_COUNT) / measureStandardError(index -> index))
                .isCloseTo(Math.sqrt(3), withinPercentage(10));
    }

    /** Devices with an equal {@code getLoadSeed} run at the same time. */
    private static double measureStandardError(IntUnaryOperator getLoadSeed) {
        var region = new PlannerFixture();
        region.enrollDevices(DEVICE_COUNT, (device, index) -> device.setHomeId("h" + index % HOME_COUNT));
        region.advanceRound(DEVICE_COUNT);
        region.dispatchEvent(region.createSpec("E1", 9000, 50));
        region.advanceRound(0);
        for (int index = 0; index < DEVICE_COUNT; index++) {
            boolean isRunning =
                    !region.isCurtailed(index) && new SplittableRandom(getLoadSeed.applyAsInt(index)).nextBoolean();
            region.reportPower(index, isRunning ? PlannerFixture.RATED_WATTS : 0);
        }
        return region.planRound("E1").getMeasurement().getStandardErrorWatts();
    }

    private void enrollHomes() {
        var random = new SplittableRandom(1);
        region.enrollDevices(
                DEVICE_COUNT,
                (device, index) -> device.setHomeId("h" + index % HOME_COUNT)
                        .setDeviceType(LOAD_TYPES[random.nextInt(LOAD_TYPES.length)]));
    }

    private RoaringBitmap getSelectedDevices() {
        return region.getEvent("E1").selectedDevices();
    }

    private static Set<Integer> findHomes(RoaringBitmap devices) {
        return devices.stream().mapToObj(index -> index % HOME_COUNT).collect(Collectors.toSet());
    }

    private static int countWholeHomes(RoaringBitmap devices) {
        int homeCount = findHomes(devices).size();
        assertThat(devices.getCardinality()).isEqualTo(3 * homeCount);
        return homeCount;
    }
}
