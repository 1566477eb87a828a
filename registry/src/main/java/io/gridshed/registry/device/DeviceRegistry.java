package io.gridshed.registry.device;

import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EarlierRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RosterEntry;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that a region owns or once owned, by {@code deviceIndex}.
 *
 * <p>Indexes are dense and never reused; a device that returns gets its old index. Any thread may read, without locks.
 * Each getter is atomic by itself. An absent name is the empty string.
 */
public interface DeviceRegistry {
    /** Returns the number of indexes in use, those of released devices included. It never decreases. */
    int getDeviceCount();

    /** Returns the device's index, or {@link DeviceIdTable#NOT_FOUND}. */
    int findDeviceIndex(String deviceId);

    String getDeviceId(int deviceIndex);

    /** Returns false for a device that was moved away or removed. */
    boolean isOwned(int deviceIndex);

    /** Returns this cell's copy of the device's periods. The last one is this region's. */
    OwnershipPeriods getOwnershipPeriods(int deviceIndex);

    /** Returns whether a reading whose interval starts at {@code timeMillis} belongs to this region. */
    default boolean isOwnedAt(int deviceIndex, long timeMillis) {
        return getOwnershipPeriods(deviceIndex)
                .findOwner(timeMillis)
                .filter(OwnershipPeriods.LOCAL_REGION::equals)
                .isPresent();
    }

    /** Returns the start of this region's last period, before which it selects the device for no event. */
    default long getOwnershipStartMillis(int deviceIndex) {
        return getOwnershipPeriods(deviceIndex).getLastPeriod().getStartMillis();
    }

    /** Returns the end of this region's last period: {@link Long#MAX_VALUE} until the release, and then a lower bound until the end is committed. */
    long getOwnershipEndMillis(int deviceIndex);

    /** Returns whether all intervals from {@code firstStartMillis} to {@code lastStartMillis}, which have begun, are finally this region's. */
    default boolean mayStoreReadings(int deviceIndex, long firstStartMillis, long lastStartMillis) {
        return lastStartMillis < getOwnershipEndMillis(deviceIndex)
                && isOwnedAt(deviceIndex, firstStartMillis)
                && lastStartMillis < getOwnershipPeriods(deviceIndex).getNextChangeMillis(firstStartMillis);
    }

    /** Returns each other region that had the device before this one, oldest first. */
    default List<String> listFormerRegions(int deviceIndex) {
        return getOwnershipPeriods(deviceIndex).listRegions().stream()
                .filter(region -> !region.equals(OwnershipPeriods.LOCAL_REGION))
                .toList();
    }

    /** Returns the region to which the device moved, or the empty string if it is owned or was removed. */
    String getDestinationRegion(int deviceIndex);

    /** Returns the record with which the device has left, unless it is owned. */
    Optional<TransferRecord> findTransferRecord(int deviceIndex);

    DeviceType getDeviceType(int deviceIndex);

    int getRatedWatts(int deviceIndex);

    MeteringKind getMeteringKind(int deviceIndex);

    /** Returns the age that the device's reported power may reach, or 0 if it is current in every sync. */
    int getRefreshSeconds(int deviceIndex);

    /** Returns false for a device that was enrolled before devices had ranges, and has been given none since. */
    boolean isMeterRangeKnown(int deviceIndex);

    MeterRange getMeterRange(int deviceIndex);

    String getHomeId(int deviceIndex);

    RandomizationUnits getUnits();

    /** See {@link DeviceTable#getValues}. */
    int[] getValues(DeviceField field, int[] deviceIndexes);

    /** See {@link HomeCounts#countHomes}. */
    int countHomes(RoaringBitmap devices);

    String getSubstation(int deviceIndex);

    String getFeeder(int deviceIndex);

    String getProgram(int deviceIndex);

    /** Returns the name of the connector through which the device is reached. */
    String getConnector(int deviceIndex);

    String getVendorGroup(int deviceIndex);

    /** Returns the connectors for equipment that the device has left, each with the time of that change, or 0 if another region owned it. */
    Map<String, Long> getFormerConnectors(int deviceIndex);

    /** Returns whether the center has seen the device leave a connector for equipment, even if this cell has not. */
    boolean hasFormerConnector(int deviceIndex);

    /** Returns until when the equipment may hold a curtailment from a former connector. No other connector can confirm its release. */
    long getFormerLeaseEndMillis(int deviceIndex);

    /** Returns when this region last learned that the device has joined or left a vendor's group, or 0. */
    long getGroupChangeMillis(int deviceIndex);

    VendorGroups getVendorGroups();

    /** Returns the members among {@code devices} of each vendor's group, in an order that is the same on every node. */
    List<RoaringBitmap> listVendorGroups(RoaringBitmap devices);

    ExpiryEnforcer getExpiryEnforcer(int deviceIndex);

    int getKeyGeneration(int deviceIndex);

    /** Returns the device's key if it is among the {@link DeliveredKeys}, and {@code keyGeneration} is the present one. */
    byte @Nullable [] findDeliveredKey(int deviceIndex, int keyGeneration);

    /** Returns the highest opt-out counter committed for the device, or 0. */
    int getOptOutCounter(int deviceIndex);

    /** Returns the number of events that selected the device in its program's present season. */
    int getSeasonEventCount(int deviceIndex);

    /** Returns the latest end of the device's closed and imported curtailment periods, rounded up to a second, or 0. */
    long getLastCurtailmentEndMillis(int deviceIndex);

    DeviceRecord getDeviceRecord(int deviceIndex);

    /** Returns the present values of {@link EarlierRecords#selectResultFields}. */
    DeviceRecord getResultFields(int deviceIndex);

    /** Streams the replaced values of those fields, by device and then in log order. {@code endDeviceIndex} is exclusive. */
    Stream<EarlierRecord> streamEarlierRecords(int firstDeviceIndex, int endDeviceIndex);

    /** Returns, by device index, at least the event's {@link SavedRecords} in that range. */
    Int2ObjectMap<DeviceRecord> readSavedRecords(String eventId, int firstDeviceIndex, int endDeviceIndex);

    /** Returns the event's roster in log order. */
    List<RosterEntry> listRosterEntries(String eventId);

    /** Returns the devices, owned or not, that had the event's feeders, or else its substations, when it began. */
    RoaringBitmap findLabelledDevices(EventSpec spec);
}
