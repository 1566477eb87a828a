package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The devices that a region owns or once owned, by {@code deviceIndex}.
 *
 * <p>Indexes are dense and never reused; a device that returns gets its old index. Any thread may read, without locks.
 * Each getter is atomic by itself. An absent name is the empty string.
 */
public interface DeviceRegistryV4 {
    /** Returns the number of indexes in use, those of released devices included. It never decreases. */
    int getDeviceCount();

    /** Returns the device's index, or {@link DeviceIdTableV4#NOT_FOUND}. */
    int findDeviceIndex(String deviceId);

    String getDeviceId(int deviceIndex);

    /** Returns false for a device that was moved away or removed. */
    boolean isOwned(int deviceIndex);

    /**
     * Returns whether a reading whose interval starts at {@code timeMillis} belongs to this region. The region of a
     * device's first enrollment owns all of its earlier history.
     */
    boolean isOwnedAt(int deviceIndex, long timeMillis);

    /** Returns the time of this region's last adoption of the device, or 0 if it never adopted it. */
    long getLastAdoptionMillis(int deviceIndex);

    /** Returns the adoption with which the ownership at {@code timeMillis} began, or 0 if there is none. */
    long getAdoptionMillis(int deviceIndex, long timeMillis);

    /** Returns this region's releases and adoptions of the device, oldest first. It lacks those of earlier format versions and of a lost log. */
    List<Handover> listHandovers(int deviceIndex);

    /** Returns when the region released the device, or {@link Long#MAX_VALUE} while it owns it. */
    long getOwnershipEndMillis(int deviceIndex);

    /**
     * Returns the region from which this one first adopted the device after {@code timeMillis}, or the empty string if
     * there was no later adoption or this region owned the device then. That region either was the owner at {@code
     * timeMillis} or names an earlier one.
     */
    String getFormerRegion(int deviceIndex, long timeMillis);

    /** Returns the time of the adoption to which {@link #getFormerRegion} refers, or 0 if there is none. */
    long getNextAdoptionMillis(int deviceIndex, long timeMillis);

    /** Returns each region from which this one has adopted the device, oldest first. */
    List<String> listFormerRegions(int deviceIndex);

    /** Returns the region to which the device moved, or the empty string if it is owned or was removed. */
    String getDestinationRegion(int deviceIndex);

    DeviceTypeV4 getDeviceType(int deviceIndex);

    int getRatedWatts(int deviceIndex);

    MeteringKindV4 getMeteringKind(int deviceIndex);

    /** Returns the age that the device's reported power may reach, or 0 if it is current in every sync. */
    int getRefreshSeconds(int deviceIndex);

    /** Returns false for a device that was enrolled before devices had ranges, and has been given none since. */
    boolean isMeterRangeKnown(int deviceIndex);

    MeterRangeV4 getMeterRange(int deviceIndex);

    String getHomeId(int deviceIndex);

    /** See {@link HomeCountsV4#countHomes}. */
    int countHomes(RoaringBitmap devices);

    String getSubstation(int deviceIndex);

    String getFeeder(int deviceIndex);

    String getProgram(int deviceIndex);

    int getKeyGeneration(int deviceIndex);

    /** Returns the highest opt-out counter committed for the device, or 0. */
    int getOptOutCounter(int deviceIndex);

    /** Returns the number of events that selected the device in its program's present season. */
    int getSeasonEventCount(int deviceIndex);

    /** Returns when an event last released the device, rounded up to a second, or 0 if none did. */
    long getLastReleaseMillis(int deviceIndex);

    DeviceRecord getDeviceRecord(int deviceIndex);

    /** Returns the home, feeder and metering with which the event curtailed the device, or else its present ones. */
    DeviceRecord getCurtailedRecord(String eventId, int deviceIndex);

    /** Returns the devices, owned or not, that had the event's feeders, or else its substations, when it began. */
    RoaringBitmap findLabelledDevices(EventSpec spec);
}
