package io.gridshed.migration.v4.device;

import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import java.util.List;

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

    /** Returns the time of this region's last adoption of the device, or 0 if it never adopted it. */
    long getLastAdoptionMillis(int deviceIndex);

    /** Returns the adoption with which the ownership at {@code timeMillis} began, or 0 if there is none. */
    long getAdoptionMillis(int deviceIndex, long timeMillis);

    /** Returns this region's releases and adoptions of the device, oldest first. It lacks those of earlier format versions and of a lost log. */
    List<Handover> listHandovers(int deviceIndex);

    DeviceTypeV4 getDeviceType(int deviceIndex);

    int getRatedWatts(int deviceIndex);

    MeteringKindV4 getMeteringKind(int deviceIndex);

    String getHomeId(int deviceIndex);

    String getProgram(int deviceIndex);

    int getKeyGeneration(int deviceIndex);

    /** Returns the highest opt-out counter committed for the device, or 0. */
    int getOptOutCounter(int deviceIndex);

    /** Returns the number of events that selected the device in its program's present season. */
    int getSeasonEventCount(int deviceIndex);

    /** Returns when an event last released the device, rounded up to a second, or 0 if none did. */
    long getLastReleaseMillis(int deviceIndex);

    DeviceRecord getDeviceRecord(int deviceIndex);
}
