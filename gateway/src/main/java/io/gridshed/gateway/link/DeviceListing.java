package io.gridshed.gateway.link;

import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.region.ControlTiming;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.ProfilePage;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.protocol.message.MeteringKind;
import java.time.Duration;

/** Lists the devices that a connector serves, and those to which it still owes a release or the upload of earlier readings. */
record DeviceListing(DeviceRegistry registry, ControlReplica control) {
    private static final int MAX_PAGE_SIZE = 2000;
    private static final int MAX_SCANNED_DEVICE_COUNT = 1 << 15;

    /** A vendor may publish a removed device's usage this late. */
    private static final Duration MAX_READING_DELAY = Duration.ofDays(2);

    ProfilePage.Builder listDevices(String connectorName, int position) {
        int deviceCount = registry.getDeviceCount();
        int deviceIndex = Math.clamp(position, 0, deviceCount);
        int endIndex = Math.min(deviceCount, deviceIndex + MAX_SCANNED_DEVICE_COUNT);
        ProfilePage.Builder page = ProfilePage.newBuilder();
        for (;
                deviceIndex < endIndex && page.getProfilesCount() + page.getDepartedProfilesCount() < MAX_PAGE_SIZE;
                deviceIndex++) {
            if (!registry.getConnector(deviceIndex).equals(connectorName)) {
                long leaseEndMillis = registry.getFormerLeaseEndMillis(deviceIndex);
                if (leaseEndMillis != 0
                        && registry.getFormerConnector(deviceIndex).equals(connectorName)) {
                    addDeparture(page, deviceIndex, leaseEndMillis, /* hasReadings= */ false);
                }
            } else if (registry.isOwned(deviceIndex)) {
                page.addProfiles(createProfile(deviceIndex));
            } else if (registry.getOwnershipPeriods(deviceIndex).isClosed()) {
                addDeparture(
                        page,
                        deviceIndex,
                        registry.getOwnershipEndMillis(deviceIndex),
                        registry.getDestinationRegion(deviceIndex).isEmpty());
            } else {
                addDeparture(
                        page,
                        deviceIndex,
                        registry.getOwnershipEndMillis(deviceIndex) + ControlTiming.MAX_LEASE.toMillis(),
                        /* hasReadings= */ false);
            }
        }
        return page.setNextPosition(deviceIndex).setIsLast(deviceIndex == deviceCount);
    }

    LinkProfile.Builder createProfile(int deviceIndex) {
        DeviceRecord record = registry.getDeviceRecord(deviceIndex);
        return LinkProfile.newBuilder()
                .setDeviceId(record.getDeviceId())
                .setDeviceType(registry.getDeviceType(deviceIndex).getExternalName())
                .setRatedW(record.getRatedWatts())
                .setMetering(registry.getMeteringKind(deviceIndex).getExternalName())
                .setRefreshS(record.getRefreshSeconds())
                .setVendorGroup(record.getVendorGroup())
                .setKeyGeneration(record.getKeyGeneration())
                .setHasComfortLimit(record.getComfortMinimumTenths() != 0 || record.getComfortMaximumTenths() != 0);
    }

    /** @param hasReadings false if another region or connector takes the device's earlier readings */
    private void addDeparture(ProfilePage.Builder page, int deviceIndex, long departureMillis, boolean hasReadings) {
        long untilMillis = departureMillis + (hasReadings ? MAX_READING_DELAY.toMillis() : 0);
        if (departureMillis > 0 && (!control.isClockValid() || control.getRegionTimeMillis() < untilMillis)) {
            LinkProfile.Builder profile = createProfile(deviceIndex).setDepartureMs(departureMillis);
            page.addDepartedProfiles(hasReadings ? profile : profile.setMetering(MeteringKind.NONE.getExternalName()));
        }
    }
}
