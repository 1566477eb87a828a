package io.gridshed.core.region;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.gridshed.core.device.DeviceField;
import io.gridshed.core.region.proto.EventCharge;
import io.gridshed.core.region.proto.EventDates;
import io.gridshed.core.region.proto.Ownership;
import io.gridshed.core.region.proto.TransferRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Carries the program usage of devices from one region to the next, in their transfer records. */
record UsageTransfer(RegionData data, EntryContext context) {
    /** Adds the usage of devices that have just left all events to their records, by device index. */
    void exportUsage(RoaringBitmap devices, Map<Integer, TransferRecord.Builder> records) {
        ListMultimap<Integer, EventCharge> charges = new UsageApplier(data, context).listCharges(devices);
        SeasonCounter.collectBegins(data.devices, data.events, devices).forEach((deviceIndex, begins) -> {
            TransferRecord.Builder record = requireNonNull(records.get(deviceIndex));
            EventDates dates = EventDateLists.encodeDates(begins);
            long startMillis = data.programs.getSeasonStartMillis(data.registry.getProgram(deviceIndex));
            if (EventDateLists.countEventsSince(dates, startMillis) >= data.registry.getSeasonEventCount(deviceIndex)) {
                record.setEventDates(dates);
            }
            record.addAllEventCharges(charges.get(deviceIndex))
                    .setSeasonEventCount(data.registry.getSeasonEventCount(deviceIndex))
                    .setRestDelaySeconds(data.devices.getValue(DeviceField.REST_DELAY_SECONDS, deviceIndex))
                    .setLastReleaseMillis(data.registry.getLastReleaseMillis(deviceIndex));
        });
    }

    /** Takes over the usage of adopted devices, and discards the records with which they last left this region. */
    void importUsage(Map<Integer, TransferRecord> records) {
        Map<Integer, List<EventCharge>> departedCharges = new HashMap<>();
        records.forEach((deviceIndex, record) -> {
            List<EventCharge> charges = data.devices
                    .findOwnership(deviceIndex)
                    .orElse(Ownership.getDefaultInstance())
                    .getTransferRecord()
                    .getEventChargesList();
            departedCharges.put(deviceIndex, charges);
            data.devices.setValue(
                    DeviceField.SEASON_EVENT_COUNT,
                    deviceIndex,
                    SeasonCounter.countAdoptedEvents(
                            record,
                            data.programs.getSeasonStartMillis(
                                    record.getDevice().getProgram())));
            // Another region may have waived the charge with which the device left, and with it that release.
            charges.stream()
                    .filter(EventCharge::hasPreviousReleaseMillis)
                    .mapToLong(EventCharge::getPreviousReleaseMillis)
                    .min()
                    .ifPresent(releaseMillis -> data.devices.setValue(
                            DeviceField.LAST_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000)));
            data.devices.recordRelease(deviceIndex, record.getLastReleaseMillis());
            data.devices.setValue(DeviceField.REST_DELAY_SECONDS, deviceIndex, record.getRestDelaySeconds());
            Ownership.Builder ownership = Ownership.newBuilder().setDeviceIndex(deviceIndex);
            if (record.hasEventDates()) {
                ownership.setEventDates(record.getEventDates());
            }
            data.devices.putOwnership(ownership.build());
        });
        new AdoptedUsageApplier(data, context)
                .adoptCharges(Maps.transformValues(records, TransferRecord::getEventChargesList), departedCharges);
    }
}
