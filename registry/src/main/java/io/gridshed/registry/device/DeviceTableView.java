package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Ownership;
import io.gridshed.proto.cell.RosterEntry;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Reads whichever {@link DeviceTable} is current, so that callers may keep it across a snapshot restore. */
public final class DeviceTableView implements DeviceRegistry {

    private final Supplier<DeviceTable> table;

    public DeviceTableView(Supplier<DeviceTable> table) {
        this.table = table;
    }

    @Override
    public int getDeviceCount() {
        return table.get().getPublishedCount();
    }

    @Override
    public int findDeviceIndex(String deviceId) {
        int deviceIndex = table.get().getDeviceIds().findIndex(deviceId);
        return deviceIndex < getDeviceCount() ? deviceIndex : DeviceIdTable.NOT_FOUND;
    }

    @Override
    public String getDeviceId(int deviceIndex) {
        return table.get().getDeviceIds().getId(deviceIndex);
    }

    @Override
    public boolean isOwned(int deviceIndex) {
        return getValue(DeviceField.IS_OWNED, deviceIndex) != 0;
    }

    @Override
    public OwnershipPeriods getOwnershipPeriods(int deviceIndex) {
        return table.get().getOwnershipTable().getPeriods(deviceIndex, OwnershipPeriods.LOCAL_REGION);
    }

    @Override
    public long getOwnershipEndMillis(int deviceIndex) {
        if (isOwned(deviceIndex)) {
            return Long.MAX_VALUE;
        }
        OwnershipPeriods periods = getOwnershipPeriods(deviceIndex);
        long releaseMillis = table.get()
                .findOwnership(deviceIndex)
                .map(Ownership::getReleaseMillis)
                .orElse(0L);
        return periods.isClosed()
                ? periods.getEndMillis()
                : Math.max(releaseMillis, periods.getLastPeriod().getStartMillis());
    }

    @Override
    public String getDestinationRegion(int deviceIndex) {
        return table.get()
                .findOwnership(deviceIndex)
                .map(Ownership::getDestinationRegion)
                .orElse("");
    }

    @Override
    public Optional<TransferRecord> findTransferRecord(int deviceIndex) {
        return table.get()
                .findOwnership(deviceIndex)
                .filter(Ownership::hasTransferRecord)
                .map(Ownership::getTransferRecord);
    }

    @Override
    public DeviceType getDeviceType(int deviceIndex) {
        return DeviceType.ALL.get(getValue(DeviceField.DEVICE_TYPE, deviceIndex));
    }

    @Override
    public int getRatedWatts(int deviceIndex) {
        return getValue(DeviceField.RATED_WATTS, deviceIndex);
    }

    @Override
    public MeteringKind getMeteringKind(int deviceIndex) {
        return MeteringKind.ALL.get(getValue(DeviceField.METERING_KIND, deviceIndex));
    }

    @Override
    public int getRefreshSeconds(int deviceIndex) {
        return getValue(DeviceField.REFRESH_SECONDS, deviceIndex);
    }

    @Override
    public boolean isMeterRangeKnown(int deviceIndex) {
        return getValue(DeviceField.IS_METER_RANGE_KNOWN, deviceIndex) != 0;
    }

    @Override
    public MeterRange getMeterRange(int deviceIndex) {
        if (!isMeterRangeKnown(deviceIndex)) {
            return UnknownRangeLimits.DEFAULT.computeRange(getRatedWatts(deviceIndex));
        }
        return MeterRange.resolveRange(
                getDeviceType(deviceIndex),
                getRatedWatts(deviceIndex),
                getValue(DeviceField.METER_EXPORT_LIMIT_WATTS, deviceIndex),
                getValue(DeviceField.METER_IMPORT_LIMIT_WATTS, deviceIndex));
    }

    @Override
    public RandomizationUnits getUnits() {
        return new RandomizationUnits(table.get());
    }

    @Override
    public int[] getValues(DeviceField field, int[] deviceIndexes) {
        return table.get().getValues(field, deviceIndexes);
    }

    @Override
    public String getHomeId(int deviceIndex) {
        return table.get().getName(DeviceField.HOME, deviceIndex);
    }

    @Override
    public int countHomes(RoaringBitmap devices) {
        return HomeCounts.countHomes(table.get(), devices);
    }

    @Override
    public String getSubstation(int deviceIndex) {
        return table.get().getName(DeviceField.SUBSTATION, deviceIndex);
    }

    @Override
    public String getFeeder(int deviceIndex) {
        return table.get().getName(DeviceField.FEEDER, deviceIndex);
    }

    @Override
    public String getProgram(int deviceIndex) {
        return table.get().getName(DeviceField.PROGRAM, deviceIndex);
    }

    @Override
    public String getConnector(int deviceIndex) {
        return table.get().getName(DeviceField.CONNECTOR, deviceIndex);
    }

    @Override
    public List<RoaringBitmap> listVendorGroups(RoaringBitmap devices) {
        return getUnits().divideIntoGroups(devices);
    }

    @Override
    public String getVendorGroup(int deviceIndex) {
        return table.get().getName(DeviceField.VENDOR_GROUP, deviceIndex);
    }

    @Override
    public Map<String, Long> getFormerConnectors(int deviceIndex) {
        if (getValue(DeviceField.FORMER_CONNECTOR, deviceIndex) == 0) {
            return Map.of();
        }
        Map<String, Long> changeMillis = new HashMap<>();
        changeMillis.put(
                table.get().getName(DeviceField.FORMER_CONNECTOR, deviceIndex),
                getTimeMillis(DeviceField.CONNECTOR_CHANGE_SECONDS, deviceIndex));
        // The writer saves the last connector here before it overwrites the columns.
        changeMillis.putAll(table.get().getEarlierConnectors().getChangeMillis(deviceIndex));
        changeMillis.remove(getConnector(deviceIndex));
        return changeMillis;
    }

    @Override
    public boolean hasFormerConnector(int deviceIndex) {
        return getValue(DeviceField.HAS_FORMER_CONNECTOR, deviceIndex) != 0;
    }

    @Override
    public long getFormerLeaseEndMillis(int deviceIndex) {
        return getTimeMillis(DeviceField.FORMER_LEASE_END_SECONDS, deviceIndex);
    }

    @Override
    public long getGroupChangeMillis(int deviceIndex) {
        return getTimeMillis(DeviceField.GROUP_CHANGE_SECONDS, deviceIndex);
    }

    @Override
    public VendorGroups getVendorGroups() {
        return new VendorGroups(table.get());
    }

    @Override
    public ExpiryEnforcer getExpiryEnforcer(int deviceIndex) {
        return ExpiryEnforcer.ALL.get(getValue(DeviceField.EXPIRY_ENFORCER, deviceIndex));
    }

    @Override
    public byte @Nullable [] findDeliveredKey(int deviceIndex, int keyGeneration) {
        return new DeliveredKeys(table.get()).findKey(deviceIndex, keyGeneration);
    }

    @Override
    public int getKeyGeneration(int deviceIndex) {
        return getValue(DeviceField.KEY_GENERATION, deviceIndex);
    }

    @Override
    public int getOptOutCounter(int deviceIndex) {
        return getValue(DeviceField.OPT_OUT_COUNTER, deviceIndex);
    }

    @Override
    public int getSeasonEventCount(int deviceIndex) {
        return getValue(DeviceField.SEASON_EVENT_COUNT, deviceIndex);
    }

    @Override
    public long getLastCurtailmentEndMillis(int deviceIndex) {
        return table.get().getLastCurtailmentEndMillis(deviceIndex);
    }

    @Override
    public DeviceRecord getDeviceRecord(int deviceIndex) {
        ComfortLimit comfortLimit = ComfortLimit.fromPackedInt(getValue(DeviceField.COMFORT_LIMIT, deviceIndex));
        return DeviceRecord.newBuilder()
                .setDeviceId(getDeviceId(deviceIndex))
                .setDeviceType(getValue(DeviceField.DEVICE_TYPE, deviceIndex))
                .setRatedWatts(getRatedWatts(deviceIndex))
                .setHomeId(getHomeId(deviceIndex))
                .setSubstation(getSubstation(deviceIndex))
                .setFeeder(getFeeder(deviceIndex))
                .setProgram(getProgram(deviceIndex))
                .setConnector(getConnector(deviceIndex))
                .setVendorGroup(getVendorGroup(deviceIndex))
                .addAllFormerGroups(table.get().getFormerGroups().listGroups(deviceIndex))
                .setHasAmbiguousGroup(getValue(DeviceField.HAS_AMBIGUOUS_GROUP, deviceIndex) != 0)
                .setHasFormerConnector(hasFormerConnector(deviceIndex))
                .setExpiryEnforcer(getValue(DeviceField.EXPIRY_ENFORCER, deviceIndex))
                .setComfortMinimumTenths(comfortLimit.minimumTenths())
                .setComfortMaximumTenths(comfortLimit.maximumTenths())
                .setKeyGeneration(getKeyGeneration(deviceIndex))
                .setMeteringKind(getValue(DeviceField.METERING_KIND, deviceIndex))
                .setRefreshSeconds(getRefreshSeconds(deviceIndex))
                .setMeterExportLimitWatts(getValue(DeviceField.METER_EXPORT_LIMIT_WATTS, deviceIndex))
                .setExactIdMask(table.get().getValue(DeviceField.EXACT_ID_MASK, deviceIndex))
                .setIsMeterRangeKnown(isMeterRangeKnown(deviceIndex))
                .setMeterImportLimitWatts(getValue(DeviceField.METER_IMPORT_LIMIT_WATTS, deviceIndex))
                .build();
    }

    @Override
    public DeviceRecord getResultFields(int deviceIndex) {
        return DeviceRecord.newBuilder()
                .setProgram(getProgram(deviceIndex))
                .setHomeId(getHomeId(deviceIndex))
                .setFeeder(getFeeder(deviceIndex))
                .setMeteringKind(getValue(DeviceField.METERING_KIND, deviceIndex))
                .build();
    }

    @Override
    public Stream<EarlierRecord> streamEarlierRecords(int firstDeviceIndex, int endDeviceIndex) {
        return table.get().getEarlierRecords().streamRecords(firstDeviceIndex, endDeviceIndex);
    }

    @Override
    public Int2ObjectMap<DeviceRecord> readSavedRecords(String eventId, int firstDeviceIndex, int endDeviceIndex) {
        return table.get().getSavedRecords().readRecords(eventId, firstDeviceIndex, endDeviceIndex);
    }

    @Override
    public List<RosterEntry> listRosterEntries(String eventId) {
        return table.get().getRosterEntries().listEntries(eventId);
    }

    @Override
    public RoaringBitmap findLabelledDevices(EventSpec spec) {
        DeviceTable devices = table.get();
        return devices.getScopeRecords().findDevices(spec, devices);
    }

    private long getTimeMillis(DeviceField field, int deviceIndex) {
        return 1000 * Integer.toUnsignedLong(getValue(field, deviceIndex));
    }

    private int getValue(DeviceField field, int deviceIndex) {
        return table.get().getValue(field, deviceIndex);
    }
}
