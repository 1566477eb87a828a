package io.gridshed.core.results;

import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.device.RandomizationUnits;
import io.gridshed.core.dispatch.Strata;
import io.gridshed.core.verification.Participant;
import org.roaringbitmap.RoaringBitmap;

/** The homes that an event's treated rows name. Their other devices are no controls, even if they were never selected. Immutable. */
final class TreatedHomes {
    private final DeviceIdTable homeIds = new DeviceIdTable();
    private final RandomizationUnits units;
    private final Strata strata;

    TreatedHomes(DeviceRegistry registry, Strata strata, ParticipantRecords records, RoaringBitmap treated) {
        this.strata = strata;
        units = registry.getUnits();
        // The events of releases up to f5ea7f3c drew each device by itself, and keep their controls.
        if (!strata.hasSharedHomes() && !records.hasChangesBeforeBegin(strata.getCandidates())) {
            return;
        }
        records.forEachRecord(treated, (record, deviceIndex) -> {
            if (!record.getHomeId().isEmpty() && !units.isGrouped(deviceIndex)) {
                homeIds.addId(record.getHomeId());
            }
        });
    }

    /** Returns false for a device that was drawn with its vendor's group, or singly in a large site. */
    boolean containsDevice(Participant device) {
        int deviceIndex = device.deviceIndex();
        return !device.homeId().isEmpty()
                && homeIds.findIndex(device.homeId()) != DeviceIdTable.NOT_FOUND
                && (strata.isOfSharedHomes(device.stratum() % strata.getStratumCount())
                        || !(units.isGrouped(deviceIndex) || units.getHomes().isInLargeSite(deviceIndex)));
    }
}
