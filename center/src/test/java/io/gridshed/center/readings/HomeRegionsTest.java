package io.gridshed.center.readings;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.registry.results.ResultVersionChains;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeRegionsTest {
    private final CenterState state = new CenterState(new ResultVersionChains());
    private final HomeRegions homes =
            new HomeRegions(state.getDirectory(), state.getHomeHistory(), List.of("east", "north", "south"));

    @Test
    void keepsTheRegionOfADeviceThatHasLeftTheHome() {
        importDevice("d1", "north", "h1", 100);
        importDevice("d2", "south", "h1", 100);
        importDevice("d1", "north", "h2", 1000);

        HomeRegions.Owners owners = homes.findOwners("h1");
        assertThat(owners.regions()).containsExactly("south", "north");
        assertThat(owners.isShared(900, 1000)).isTrue();
        assertThat(owners.isShared(1000, 1100)).isFalse();
    }

    @Test
    void sharesAMeterOnlyWhileADeviceOfAnotherRegionIsInTheHome() {
        importDevice("d1", "north", "h1", 100);
        importDevice("d2", "south", "h2", 100);
        importDevice("d2", "south", "h1", 1000);
        importDevice("d2", "south", "h3", 2000);

        HomeRegions.Owners owners = homes.findOwners("h1");
        assertThat(owners.isShared(0, 1000)).isFalse();
        assertThat(owners.isShared(900, 1001)).isTrue();
        assertThat(owners.isShared(2000, 3000)).isFalse();
        assertThat(homes.findOwners("h2").regions()).containsExactly("south", "east", "north");
    }

    private void importDevice(String deviceId, String region, String homeId, long timeMillis) {
        state.applyEntry(CenterEntry.newBuilder()
                .setFormatVersion(CenterState.FORMAT.currentVersion())
                .setTimeMillis(timeMillis)
                .setImportDevices(DeviceBatch.newBuilder()
                        .setRegion(region)
                        .addDevices(DeviceRecord.newBuilder()
                                .setDeviceId(deviceId)
                                .setRatedWatts(1000)
                                .setHomeId(homeId)))
                .build());
    }
}
