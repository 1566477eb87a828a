package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Reads whichever {@link DeviceTableV4} is current, so that callers may keep it across a snapshot restore. */
public final class DeviceTableViewV4 implements DeviceRegistryV4 {
    private static final int NO_PERIOD = -1;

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
    public boolean isOwnedAt(int deviceIndex, long timeMillis) {
        Ownership ownership = table.get().findOwnership(deviceIndex).orElse(null);
        if (ownership == null) {
            return isOwned(deviceIndex);
        }
        boolean isOwned = false;
        for (long boundaryMillis : ownership.getBoundaryMillisList()) {
            isOwned ^= boundaryMillis <= timeMillis;
        }
        return isOwned;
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
    public long getOwnershipEndMillis(int deviceIndex) {
        if (isOwned(deviceIndex)) {
            return Long.MAX_VALUE;
        }
        return table.get()
                .findOwnership(deviceIndex)
                .map(ownership -> ownership.getBoundaryMillisList().getLast())
                .orElse(0L);
    }

    @Override
    public String getFormerRegion(int deviceIndex, long timeMillis) {
        Ownership ownership = table.get().findOwnership(deviceIndex).orElse(Ownership.getDefaultInstance());
        int period = findNextPeriod(ownership, timeMillis);
        return period == NO_PERIOD ? "" : ownership.getSourceRegions(period);
    }

    @Override
    public List<String> listFormerRegions(int deviceIndex) {
        return table.get().findOwnership(deviceIndex).stream()
                .flatMap(ownership -> ownership.getSourceRegionsList().stream())
                .filter(region -> !region.isEmpty())
                .distinct()
                .toList();
    }

    @Override
    public long getNextAdoptionMillis(int deviceIndex, long timeMillis) {
        Ownership ownership = table.get().findOwnership(deviceIndex).orElse(Ownership.getDefaultInstance());
        int period = findNextPeriod(ownership, timeMillis);
        return period == NO_PERIOD ? 0 : ownership.getBoundaryMillis(2 * period);
    }

    @Override
    public String getDestinationRegion(int deviceIndex) {
        return table.get()
                .findOwnership(deviceIndex)
                .map(Ownership::getDestinationRegion)
                .orElse("");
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

    @Override
    public int getRefreshSeconds(int deviceIndex) {
        return getValue(DeviceFieldV4.REFRESH_SECONDS, deviceIndex);
    }

    @Override
    public boolean isMeterRangeKnown(int deviceIndex) {
        return getValue(DeviceFieldV4.IS_METER_RANGE_KNOWN, deviceIndex) != 0;
    }

    @Override
    public MeterRangeV4 getMeterRange(int deviceIndex) {
        if (!isMeterRangeKnown(deviceIndex)) {
            return UnknownRangeLimitsV4.DEFAULT.computeRange(getRatedWatts(deviceIndex));
        }
        return MeterRangeV4.resolveRange(
                getDeviceType(deviceIndex),
                getRatedWatts(deviceIndex),
                getValue(DeviceFieldV4.METER_EXPORT_LIMIT_WATTS, deviceIndex),
                getValue(DeviceFieldV4.METER_IMPORT_LIMIT_WATTS, deviceIndex));
    }

    @Override
    public String getHomeId(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.HOME, deviceIndex);
    }

    @Override
    public int countHomes(RoaringBitmap devices) {
        return HomeCountsV4.countHomes(table.get(), devices);
    }

    @Override
    public String getSubstation(int deviceIndex) {
        return table.get().getName(DeviceFieldV4.SUBSTATION, deviceIndex);
    }

    @Override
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

    @Override
    public DeviceRecord getCurtailedRecord(String eventId, int deviceIndex) {
        // The writer saves the earlier record before it changes the columns, so they are read first.
        DeviceRecord present = DeviceRecord.newBuilder()
                .setHomeId(getHomeId(deviceIndex))
                .setFeeder(getFeeder(deviceIndex))
                .setMeteringKind(getValue(DeviceFieldV4.METERING_KIND, deviceIndex))
                .build();
        return table.get()
                .getCurtailedRecords()
                .findRecord(eventId, deviceIndex)
                .orElse(present);
    }

    @Override
    public RoaringBitmap findLabelledDevices(EventSpec spec) {
        DeviceTableV4 devices = table.get();
        return devices.getScopeRecords().findDevices(spec, devices);
    }

    private int getValue(DeviceFieldV4 field, int deviceIndex) {
        return table.get().getValue(field, deviceIndex);
    }

    /** Returns the first period of ownership after {@code timeMillis}, unless that time is within a period. */
    private static int findNextPeriod(Ownership ownership, long timeMillis) {
        long passedCount = ownership.getBoundaryMillisList().stream()
                .filter(boundaryMillis -> boundaryMillis <= timeMillis)
                .count();
        return passedCount % 2 == 0 && passedCount / 2 < ownership.getSourceRegionsCount()
                ? (int) (passedCount / 2)
                : NO_PERIOD;
    }
}
