package io.gridshed.migration.v4.region;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceFieldV4;
import io.gridshed.migration.v4.device.DeviceIdTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EventCharge;
import io.gridshed.migration.v4.proto.RegionModelV4.EventDates;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionModelV4.RedirectDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.ReleaseDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import io.gridshed.migration.v4.region.RestrictionStoreV4.ActiveRestriction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Changes which devices the region owns: enrollment, update, release and adoption. */
final class EnrollmentApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;
    private final RecordWriterV4 recordWriter;

    EnrollmentApplierV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
        recordWriter = new RecordWriterV4(data, context);
    }

    ControlResult enrollDevices(List<DeviceRecord> records) {
        ControlResult.Builder result = context.createResult();
        Shadow enrollment =
                context.createShadow(ShadowKind.SHADOW_KIND_ENROLLMENT).build();
        int firstNewIndex = data.registry.getDeviceCount();
        Map<Integer, DeviceRecord> updates = new LinkedHashMap<>();
        Map<String, RoaringBitmap> joinedByProgram = new LinkedHashMap<>();
        var reassigned = new RoaringBitmap();
        for (DeviceRecord record : records) {
            int previousCount = data.devices.getDeviceIds().getCount();
            int deviceIndex = data.devices.getDeviceIds().addId(record.getDeviceId());
            if (deviceIndex == previousCount) {
                data.devices.setRecord(deviceIndex, record);
                data.devices.setValue(DeviceFieldV4.IS_OWNED, deviceIndex, 1);
                data.shadows.setShadow(deviceIndex, enrollment);
            } else if (!data.registry.isOwned(deviceIndex)) {
                result.addSkippedDeviceIds(record.getDeviceId());
            } else {
                DeviceRecord stored = data.registry.getDeviceRecord(deviceIndex);
                if (!stored.equals(record)) {
                    updates.put(deviceIndex, record);
                    if (context.formatVersion() >= 4 && !stored.getProgram().equals(record.getProgram())) {
                        joinedByProgram
                                .computeIfAbsent(record.getProgram(), _ -> new RoaringBitmap())
                                .add(deviceIndex);
                    }
                    if (!getCommandFields(stored).equals(getCommandFields(record))) {
                        reassigned.add(deviceIndex);
                    }
                }
            }
        }
        RoaringBitmap releasedIntoProgram = BitmapsV4.filterBitmap(
                RoaringBitmap.or(joinedByProgram.values().iterator()),
                deviceIndex -> EligibilityV4.isAssigned(data.shadows.getShadow(deviceIndex)));
        // Curtailments are derived from the columns, so the release must be visible before they change.
        data.events.releaseFromAllEvents(reassigned, AssignmentCause.ASSIGNMENT_CAUSE_REGISTRY_CHANGE, context);
        updates.forEach(recordWriter::setRecord);
        RestPeriodsV4.awaitConfirmations(data.devices, data.programs.filterDevicesWithRest(releasedIntoProgram));
        joinedByProgram.forEach(data.programs::recountMembers);
        int deviceCount = data.devices.getDeviceIds().getCount();
        reassigned.add((long) firstNewIndex, (long) deviceCount);
        data.restrictions.coverDevices(reassigned, data.registry);
        data.devices.publishDevices();
        return result.setAddedCount(deviceCount - firstNewIndex)
                .setUpdatedCount(updates.size())
                .build();
    }

    /** Ends the ownership of the devices. Each keeps a numbered release, which its last contact with this region delivers. */
    void releaseOwnership(ReleaseDevices release, ControlResult.Builder result) {
        RoaringBitmap leaving = data.findOwnedDevices(release.getDeviceIdsList(), result::addSkippedDeviceIds);
        data.events.releaseFromAllEvents(leaving, AssignmentCause.ASSIGNMENT_CAUSE_REGISTRY_CHANGE, context);
        Map<Integer, List<Restriction>> restrictionsByDevice = new HashMap<>();
        for (ActiveRestriction active :
                data.restrictions.streamRestrictions(leaving).toList()) {
            Restriction summary = active.getSummary();
            RoaringBitmap.and(active.devices(), leaving)
                    .forEach((int deviceIndex) -> restrictionsByDevice
                            .computeIfAbsent(deviceIndex, _ -> new ArrayList<>())
                            .add(summary));
        }
        ListMultimap<Integer, EventCharge> charges = context.formatVersion() < 4
                ? ImmutableListMultimap.of()
                : new UsageApplierV4(data, context).listCharges(leaving);
        Map<Integer, Map<Integer, Long>> begins = context.formatVersion() < 4
                ? Map.of()
                : SeasonCounterV4.collectBegins(data.devices, data.events, leaving);
        Map<Integer, Handover.Builder> claims =
                context.formatVersion() < 4 ? Map.of() : HandoversV4.collectClaims(data, leaving, context.timeMillis());
        leaving.forEach((int deviceIndex) -> {
            Ownership.Builder ownership = data.devices
                    .findOwnership(deviceIndex)
                    .map(Ownership::toBuilder)
                    .orElseGet(() -> createFirstOwnership(deviceIndex));
            // The previous owner's clock may be ahead of this region's.
            long transferMillis = Math.max(
                    context.timeMillis(), ownership.getBoundaryMillisList().getLast());
            TransferRecord.Builder record = createTransferRecord(deviceIndex, transferMillis, begins.get(deviceIndex));
            Handover.Builder handover = claims.get(deviceIndex);
            if (handover != null) {
                record.setHandover(handover.setTransferMillis(transferMillis));
                ownership.addHandovers(handover);
            }
            data.devices.putOwnership(ownership
                    .addBoundaryMillis(transferMillis)
                    .setDestinationRegion(release.getDestinationRegion())
                    .clearEventDates()
                    .setTransferRecord(record.addAllEventCharges(charges.get(deviceIndex))
                            .addAllRestrictions(restrictionsByDevice.getOrDefault(deviceIndex, List.of())))
                    .build());
            data.devices.setValue(DeviceFieldV4.IS_OWNED, deviceIndex, 0);
        });
        data.restrictions.removeDevices(leaving);
        result.setReleasedCount(leaving.getCardinality());
    }

    /** Records where devices that this region does not own are. None gets a sequence number of this region's epoch. */
    void redirectDevices(RedirectDevices redirects) {
        Shadow unnumbered = context.withEpoch(0)
                .createShadow(ShadowKind.SHADOW_KIND_ENROLLMENT)
                .build();
        for (int position = 0; position < redirects.getDevicesCount(); position++) {
            redirectDevice(redirects.getDevices(position), redirects.getDestinationRegions(position), unnumbered);
        }
        data.devices.publishDevices();
    }

    /** Returns the device's index. A new device gets {@code firstShadow}, and an owned one is left as it is. */
    int redirectDevice(DeviceRecord record, String destination, Shadow firstShadow) {
        int previousCount = data.devices.getDeviceIds().getCount();
        int deviceIndex = data.devices.getDeviceIds().addId(record.getDeviceId());
        if (deviceIndex == previousCount) {
            data.shadows.setShadow(deviceIndex, firstShadow);
        } else if (data.registry.isOwned(deviceIndex)) {
            return deviceIndex;
        }
        recordWriter.setRecord(deviceIndex, record);
        // A cell with no record of the device has one empty period of ownership.
        data.devices.putOwnership(data.devices
                .findOwnership(deviceIndex)
                .map(Ownership::toBuilder)
                .orElseGet(() -> createFirstOwnership(deviceIndex).addBoundaryMillis(0))
                .setDestinationRegion(destination)
                .setRemovalEpoch(destination.isEmpty() ? data.header.getFenceEpoch() : 0)
                .build());
        return deviceIndex;
    }

    /** Adds the stored record of each released device, so that a repeated request gets the same answer. */
    void addTransferRecords(ReleaseDevices release, ControlResult.Builder result) {
        for (String deviceId : release.getDeviceIdsList()) {
            int deviceIndex = data.registry.findDeviceIndex(deviceId);
            if (deviceIndex != DeviceIdTableV4.NOT_FOUND) {
                data.devices
                        .findOwnership(deviceIndex)
                        .filter(Ownership::hasTransferRecord)
                        .ifPresent(ownership -> result.addTransferRecords(ownership.getTransferRecord()));
            }
        }
    }

    /** The context's epoch must be above that of every record. A device that is already owned is left as it is. */
    ControlResult adoptDevices(List<TransferRecord> records) {
        var adopted = new RoaringBitmap();
        Map<Restriction, RoaringBitmap> devicesByRestriction = new LinkedHashMap<>();
        Map<Integer, List<EventCharge>> charges = new HashMap<>();
        Map<Integer, List<EventCharge>> departedCharges = new HashMap<>();
        for (TransferRecord record : records) {
            int deviceIndex =
                    data.devices.getDeviceIds().addId(record.getDevice().getDeviceId());
            if (!data.registry.isOwned(deviceIndex) && adopted.checkedAdd(deviceIndex)) {
                data.devices
                        .findOwnership(deviceIndex)
                        .ifPresent(ownership -> departedCharges.put(
                                deviceIndex, ownership.getTransferRecord().getEventChargesList()));
                storeTransferRecord(deviceIndex, record);
                charges.put(deviceIndex, record.getEventChargesList());
                for (Restriction restriction : record.getRestrictionsList()) {
                    devicesByRestriction
                            .computeIfAbsent(restriction, _ -> new RoaringBitmap())
                            .add(deviceIndex);
                }
            }
        }
        if (context.formatVersion() >= 4) {
            new AdoptedUsageApplierV4(data, context).adoptCharges(charges, departedCharges);
        }
        devicesByRestriction.forEach(data.restrictions::addRestriction);
        data.restrictions.coverDevices(adopted, data.registry);
        // Not an enrollment: a curtailment from the previous owner may still be in transit.
        data.shadows.commandDevices(
                adopted, context.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        adopted.forEach((int deviceIndex) -> data.devices.setValue(DeviceFieldV4.IS_OWNED, deviceIndex, 1));
        data.devices.publishDevices();
        return context.createResult().setAddedCount(adopted.getCardinality()).build();
    }

    static Ownership.Builder createFirstOwnership(int deviceIndex) {
        return Ownership.newBuilder()
                .setDeviceIndex(deviceIndex)
                .addBoundaryMillis(0)
                .addSourceRegions("");
    }

    private TransferRecord.Builder createTransferRecord(
            int deviceIndex, long transferMillis, @Nullable Map<Integer, Long> begins) {
        var record = TransferRecord.newBuilder();
        if (begins != null) {
            EventDates dates = EventDateListsV4.encodeDates(begins);
            long startMillis = data.programs.getSeasonStartMillis(data.registry.getProgram(deviceIndex));
            if (EventDateListsV4.countEventsSince(dates, startMillis)
                    >= data.registry.getSeasonEventCount(deviceIndex)) {
                record.setEventDates(dates);
            }
        }
        return record.setDevice(data.registry.getDeviceRecord(deviceIndex))
                .setEpoch(context.epoch())
                .setTransferMillis(transferMillis)
                .setOptOutCounter(data.registry.getOptOutCounter(deviceIndex))
                .setIsOptedOutLocally(data.devices.getValue(DeviceFieldV4.IS_OPTED_OUT_LOCALLY, deviceIndex) != 0)
                .setSeasonEventCount(data.registry.getSeasonEventCount(deviceIndex))
                .setRestDelaySeconds(data.devices.getValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex))
                .setLastReleaseMillis(data.registry.getLastReleaseMillis(deviceIndex));
    }

    private void storeTransferRecord(int deviceIndex, TransferRecord record) {
        recordWriter.setRecord(deviceIndex, record.getDevice());
        // A redirect may have brought a newer key, whose unit has its own opt-out counter.
        boolean isCurrentKey = record.getDevice().getKeyGeneration()
                == data.devices.getValue(DeviceFieldV4.KEY_GENERATION, deviceIndex);
        data.devices.setValue(
                DeviceFieldV4.IS_OPTED_OUT_LOCALLY, deviceIndex, isCurrentKey && record.getIsOptedOutLocally() ? 1 : 0);
        data.devices.setValue(DeviceFieldV4.OPT_OUT_COUNTER, deviceIndex, isCurrentKey ? record.getOptOutCounter() : 0);
        int eventCount = context.formatVersion() < 4
                ? record.getSeasonEventCount()
                : SeasonCounterV4.countAdoptedEvents(
                        record,
                        data.programs.getSeasonStartMillis(record.getDevice().getProgram()));
        data.devices.setValue(DeviceFieldV4.SEASON_EVENT_COUNT, deviceIndex, eventCount);
        Ownership previous = data.devices.findOwnership(deviceIndex).orElse(Ownership.getDefaultInstance());
        // Another region may have waived the charge with which the device left, and with it that release.
        previous.getTransferRecord().getEventChargesList().stream()
                .filter(EventCharge::hasPreviousReleaseMillis)
                .mapToLong(EventCharge::getPreviousReleaseMillis)
                .min()
                .ifPresent(releaseMillis -> data.devices.setValue(
                        DeviceFieldV4.LAST_RELEASE_SECONDS, deviceIndex, (int) Math.ceilDiv(releaseMillis, 1000)));
        data.devices.recordRelease(deviceIndex, record.getLastReleaseMillis());
        data.devices.setValue(DeviceFieldV4.REST_DELAY_SECONDS, deviceIndex, record.getRestDelaySeconds());
        // A restored center may repeat an adoption after this region has released the device again.
        long adoptionMillis =
                Math.max(record.getTransferMillis(), Iterables.getLast(previous.getBoundaryMillisList(), 0L));
        var ownership = Ownership.newBuilder().addAllHandovers(previous.getHandoversList());
        if (context.formatVersion() >= 4) {
            ownership.addHandovers(HandoversV4.recordAdoption(data, record, adoptionMillis));
        }
        if (record.hasEventDates()) {
            ownership.setEventDates(record.getEventDates());
        }
        data.devices.putOwnership(ownership
                .setDeviceIndex(deviceIndex)
                .addAllBoundaryMillis(previous.getBoundaryMillisList())
                .addAllSourceRegions(previous.getSourceRegionsList())
                .addSourceRegions(record.getSourceRegion())
                .addBoundaryMillis(adoptionMillis)
                .build());
    }

    /** Returns the fields on which a curtailment or its eligibility depends. */
    private static DeviceRecord getCommandFields(DeviceRecord record) {
        return record.toBuilder()
                .clearRatedWatts()
                .clearKeyGeneration()
                .clearRefreshSeconds()
                .clearMeterExportLimitWatts()
                .clearMeterImportLimitWatts()
                .clearIsMeterRangeKnown()
                .build();
    }
}
