package io.gridshed.cellstate;

import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Applies exemptions and opt-outs, and releases the devices concerned in the same entry. */
final class RestrictionApplier {
    private final CellData data;
    private final EntryContext context;

    RestrictionApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** @param isHomeCurrent false for a device whose stored home may be one that it has left */
    ControlResult addRestriction(Restriction restriction, IntPredicate isHomeCurrent) {
        ControlResult.Builder result = context.createResult();
        RoaringBitmap devices = data.findOwnedDevices(restriction.getDeviceIdsList(), result::addSkippedDeviceIds);
        devices.or(Bitmaps.filterBitmap(
                data.devices.findDevicesByName(DeviceField.HOME, restriction.getHomeIdsList()), isHomeCurrent));
        Optional<Restriction> active = data.restrictions.addRestriction(restriction, devices);
        if (active.isPresent()) {
            result.setAddedCount(devices.getCardinality());
            releaseDevices(active.get(), devices);
        }
        return result.build();
    }

    /** Keeps the opt-outs of an event that can still command a device here, whatever the center has recorded. */
    void endOptOuts(String eventId) {
        if (data.events.getUnfinishedEvents().stream()
                .noneMatch(tracked -> tracked.event().getEventId().equals(eventId))) {
            data.restrictions.endOptOuts(eventId);
        }
    }

    ControlResult applyLocalOptOuts(LocalOptOutEntry entry) {
        var optedOut = new RoaringBitmap();
        var uncounted = new RoaringBitmap();
        for (int position = 0; position < entry.getDeviceIndexesCount(); position++) {
            if (isNewerOptOut(entry, position) && entry.getIsOptedOut(position)) {
                optedOut.add(entry.getDeviceIndexes(position));
                if (entry.getCounters(position) == 0) {
                    uncounted.add(entry.getDeviceIndexes(position));
                }
            }
        }
        // A gateway withholds curtailments until it reads the device's counter, so the release is written first.
        RoaringBitmap released =
                data.events.releaseFromAllEvents(optedOut, AssignmentCause.ASSIGNMENT_CAUSE_OPT_OUT, context);
        if (!data.version.isVersion5()
                && !data.getHeader().getIsRebuilding()
                && !data.getHeader().getIsRestored()) {
            // A status that has this sequence number is newer than the opt-out, which nothing else shows without a
            // counter.
            data.shadows.renewShadows(
                    RoaringBitmap.andNot(uncounted, released),
                    shadow -> context.numberAsRenewal(shadow.toBuilder()).build());
        }
        for (int position = 0; position < entry.getDeviceIndexesCount(); position++) {
            if (isNewerOptOut(entry, position)) {
                int deviceIndex = entry.getDeviceIndexes(position);
                data.devices.setValue(
                        DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex, entry.getIsOptedOut(position) ? 1 : 0);
                data.devices.setValue(DeviceField.OPT_OUT_COUNTER, deviceIndex, entry.getCounters(position));
            }
        }
        return context.createResult()
                .setReleasedCount(released.getCardinality())
                .build();
    }

    /** Forgets the opt-out state of each device whose key {@code records} replace, since a new unit counts from 0. */
    void resetLocalOptOuts(List<DeviceRecord> records) {
        for (DeviceRecord record : records) {
            int deviceIndex = record.getKeyGeneration() == 0 || !OptOutReports.isBoundToKey(record, data.version)
                    ? DeviceIdTable.NOT_FOUND
                    : data.registry.findDeviceIndex(record.getDeviceId());
            if (deviceIndex != DeviceIdTable.NOT_FOUND
                    && Integer.compareUnsigned(record.getKeyGeneration(), data.registry.getKeyGeneration(deviceIndex))
                            > 0) {
                data.devices.setValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex, 0);
                data.devices.setValue(DeviceField.OPT_OUT_COUNTER, deviceIndex, 0);
            }
        }
    }

    private boolean isNewerOptOut(LocalOptOutEntry entry, int position) {
        int deviceIndex = entry.getDeviceIndexes(position);
        return data.registry.isOwned(deviceIndex)
                && (entry.getKeyGenerationsCount() == 0
                        || entry.getKeyGenerations(position) == data.registry.getKeyGeneration(deviceIndex))
                && OptOutReports.isNewer(
                        entry.getCounters(position),
                        entry.getIsOptedOut(position),
                        data.registry.getOptOutCounter(deviceIndex),
                        data.devices.getValue(DeviceField.IS_OPTED_OUT_LOCALLY, deviceIndex) != 0);
    }

    private void releaseDevices(Restriction restriction, RoaringBitmap devices) {
        AssignmentCause cause = restriction.getKind() == RestrictionKind.RESTRICTION_KIND_EXEMPTION
                ? AssignmentCause.ASSIGNMENT_CAUSE_EXEMPTION
                : AssignmentCause.ASSIGNMENT_CAUSE_OPT_OUT;
        if (restriction.getEventId().isEmpty()) {
            data.events.releaseFromAllEvents(devices, cause, context);
        } else {
            data.events
                    .findEvent(restriction.getEventId())
                    .ifPresent(tracked -> data.events.stageRelease(tracked.event(), devices, cause, context));
        }
    }
}
