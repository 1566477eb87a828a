package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import java.util.List;
import java.util.function.Supplier;

/** Reads whichever {@link DeviceTableV4} is current, so that callers may keep it across a snapshot restore. */
public final class DeviceTableViewV4 implements DeviceRegistryV4 {

    private final Supplier<DeviceTableV4> table;

    public DeviceTableViewV4(Supplier<DeviceTableV4> table) {
        this.table = table;
    }

    @Override
    public int getDeviceCount() {
        return table.get().getPublishedCount();
    }

    @Override
    public int findDeviceIndex(String deviceId) {
        int deviceIndex = table.get().getDeviceIds().findIndex(deviceId);
        return deviceIndex < getDeviceCount() ? deviceIndex : DeviceIdTableV4.NOT_FOUND;
    }

    @Override
    public String getDeviceId(int deviceIndex) {
        return table.get().getDeviceIds().getId(deviceIndex);
    }

    @Override
    public boolean isOwned(int deviceIndex) {
        return getValue(DeviceFieldV4.IS_OWNED, deviceIndex) != 0;
    }

    @Override
    public long getLastAdoptionMillis(int deviceIndex) {
        Ownership ownership = table.get().findOwnership(deviceIndex).orElse(null);
        return ownership == null ? 0 : ownership.getBoundaryMillis((ownership.getBoundaryMillisCount() - 1) / 2 * 2);
    }

    @Override
    public long getAdoptionMillis(int deviceIndex, long timeMillis) {
        List<Long> passed = table.get().findOwnership(deviceIndex).stream()
                .flatMap(ownership -> ownership.getBoundaryMillisList().stream())
                .filter(boundaryMillis -> boundaryMillis <= timeMillis)
                .toList();
        return passed.size() % 2 == 1 ? passed.getLast() : 0;
    }

    @Override
    public List<Handover> listHandovers(int deviceIndex) {
        return table.get()
                .findOwnership(deviceIndex)
                .map(Ownership::getHandoversList)
                .orElse(List.of());
    }

    @Override
    public DeviceTypeV4 getDeviceType(int deviceIndex) {
        return DeviceTypeV4.ALL.get(getValue(DeviceFieldV4.DEVICE_TYPE, deviceIndex));
    }

    @Override
    public int getRatedWatts(int deviceIndex) {
        return getValue(DeviceFieldV4.RATED_WATTS, deviceIndex);
    }

    @Override
    public MeteringKindV4 getMeteringKind(int deviceIndex) {
        return MeteringKindV4.ALL.get(getValue(DeviceFieldV4.METERING_KIND, deviceIndex));
    }

    public int getRefreshSeconds(int deviceIndex) {
        return getValue(DeviceFieldV4.REFRESH_SECONDS, deviceIndex);
    }

    public boolean isMeterRangeKnown(int deviceIndex) {
        return getValue(DeviceFieldV4.IS_METER_RANGE_KNOWN, deviceIndex) != 0;
    }

    @Override
    public String getHomeId(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.HOME, deviceIndex);
    }

    public String getSubstation(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.SUBSTATION, deviceIndex);
    }

    public String getFeeder(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.FEEDER, deviceIndex);
    }

    @Override
    public String getProgram(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.PROGRAM, deviceIndex);
    }

    @Override
    public int getKeyGeneration(int deviceIndex) {
        return getValue(DeviceFieldV4.KEY_GENERATION, deviceIndex);
    }

    @Override
    public int getOptOutCounter(int deviceIndex) {
        return getValue(DeviceFieldV4.OPT_OUT_COUNTER, deviceIndex);
    }

    @Override
    public int getSeasonEventCount(int deviceIndex) {
        return getValue(DeviceFieldV4.SEASON_EVENT_COUNT, deviceIndex);
    }

    @Override
    public long getLastReleaseMillis(int deviceIndex) {
        return Integer.toUnsignedLong(getValue(DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex)) * 1000;
    }

    @Override
    public DeviceRecord getDeviceRecord(int deviceIndex) {
        ComfortLimitV4 comfortLimit = ComfortLimitV4.fromPackedInt(getValue(DeviceFieldV4.COMFORT_LIMIT, deviceIndex));
        return DeviceRecord.newBuilder()
                .setDeviceId(getDeviceId(deviceIndex))
                .setDeviceType(getValue(DeviceFieldV4.DEVICE_TYPE, deviceIndex))
                .setRatedWatts(getRatedWatts(deviceIndex))
                .setHomeId(getHomeId(deviceIndex))
                .setSubstation(getSubstation(deviceIndex))
                .setFeeder(getFeeder(deviceIndex))
                .setProgram(getProgram(deviceIndex))
                .setComfortMinimumTenths(comfortLimit.minimumTenths())
                .setComfortMaximumTenths(comfortLimit.maximumTenths())
                .setKeyGeneration(getKeyGeneration(deviceIndex))
                .setMeteringKind(getValue(DeviceFieldV4.METERING_KIND, deviceIndex))
                .setRefreshSeconds(getRefreshSeconds(deviceIndex))
                .setMeterExportLimitWatts(getValue(DeviceFieldV4.METER_EXPORT_LIMIT_WATTS, deviceIndex))
                .setIsMeterRangeKnown(isMeterRangeKnown(deviceIndex))
                .setMeterImportLimitWatts(getValue(DeviceFieldV4.METER_IMPORT_LIMIT_WATTS, deviceIndex))
                .build();
    }

    private int getValue(DeviceFieldV4 field, int deviceIndex) {
        return table.get().getValue(field, deviceIndex);
    }
}
