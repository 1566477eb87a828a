package io.gridshed.gateway.link;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.ProfilePage;
import io.gridshed.gateway.shard.ControlReplica;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.registry.device.DeviceRegistry;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Lists the devices that a connector serves, and those to which it still owes a release or the upload of earlier readings. */
record DeviceListing(DeviceRegistry registry, ControlReplica control) {
    private static final int MAX_PAGE_SIZE = 2000;
    private static final int MAX_SCANNED_DEVICE_COUNT = 1 << 15;

    /** A vendor may publish a departed device's usage this late. */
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
                Long changeMillis = findConnectorChangeMillis(deviceIndex, connectorName);
                if (changeMillis != null) {
                    addDeparture(page, deviceIndex, getFormerDepartureMillis(deviceIndex, changeMillis), changeMillis);
                }
            } else if (registry.isOwned(deviceIndex)) {
                page.addProfiles(createProfile(deviceIndex));
            } else if (registry.getOwnershipPeriods(deviceIndex).isClosed()) {
                addDeparture(
                        page,
                        deviceIndex,
                        registry.getOwnershipEndMillis(deviceIndex),
                        registry.getDestinationRegion(deviceIndex).isEmpty()
                                ? registry.getOwnershipEndMillis(deviceIndex)
                                : 0);
            } else {
                addDeparture(
                        page,
                        deviceIndex,
                        registry.getOwnershipEndMillis(deviceIndex) + ControlTiming.MAX_LEASE.toMillis(),
                        /* readingsEndMillis= */ 0);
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

    /** Returns when the device left {@code connectorName} for another connector, or null unless it is still listed to it. */
    @Nullable
    Long findConnectorChangeMillis(int deviceIndex, String connectorName) {
        Long changeMillis = registry.getFormerConnectors(deviceIndex).get(connectorName);
        return changeMillis != null && isListed(getFormerDepartureMillis(deviceIndex, changeMillis), changeMillis)
                ? changeMillis
                : null;
    }

    private long getFormerDepartureMillis(int deviceIndex, long changeMillis) {
        return Math.max(registry.getFormerLeaseEndMillis(deviceIndex), changeMillis);
    }

    private boolean isListed(long departureMillis, long readingsEndMillis) {
        return departureMillis > 0
                && (!control.isClockValid()
                        || control.getRegionTimeMillis()
                                < Math.max(departureMillis, readingsEndMillis + MAX_READING_DELAY.toMillis()));
    }

    /** @param readingsEndMillis 0 if another region takes the device's earlier readings */
    private void addDeparture(ProfilePage.Builder page, int deviceIndex, long departureMillis, long readingsEndMillis) {
        if (isListed(departureMillis, readingsEndMillis)) {
            page.addDepartedProfiles(
                    createProfile(deviceIndex).setDepartureMs(departureMillis).setReadingsEndMs(readingsEndMillis));
        }
    }
}
