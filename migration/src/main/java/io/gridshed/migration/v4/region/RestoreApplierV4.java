package io.gridshed.migration.v4.region;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.DeviceIdTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.FinishRebuild;
import io.gridshed.migration.v4.proto.RegionModelV4.OwnershipHistory;
import io.gridshed.migration.v4.proto.RegionModelV4.PastEvent;
import io.gridshed.migration.v4.proto.RegionModelV4.ReleaseDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.RestoreOwnership;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.LogGap;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Shadow;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reconciles the ownership in a restored backup with the center's directory.
 *
 * <p>A device gets a number of the new epoch only once the center has named it. One that moved away after the backup
 * would otherwise hold a number above its present owner's, and ignore that owner's commands.
 */
final class RestoreApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;

    RestoreApplierV4(RegionDataV4 data, EntryContextV4 context) {
        this.data = data;
        this.context = context;
    }

    /** Makes the region own {@code records}, whatever the backup says, and releases each under the new epoch. */
    ControlResult confirmDevices(List<DeviceRecord> records, int formatVersion) {
        List<TransferRecord> returned = new ArrayList<>();
        for (DeviceRecord record : records) {
            int deviceIndex = data.registry.findDeviceIndex(record.getDeviceId());
            if (deviceIndex != DeviceIdTableV4.NOT_FOUND && !data.registry.isOwned(deviceIndex)) {
                TransferRecord transfer =
                        data.devices.findOwnership(deviceIndex).orElseThrow().getTransferRecord();
                if (formatVersion > 1 && transfer.getDevice().getKeyGeneration() != record.getKeyGeneration()) {
                    transfer = transfer.toBuilder()
                            .clearOptOutCounter()
                            .clearIsOptedOutLocally()
                            .build();
                }
                returned.add(transfer.toBuilder()
                        .setDevice(record)
                        .setTransferMillis(Math.max(context.timeMillis(), transfer.getTransferMillis()))
                        .build());
            }
        }
        var enrollment = new EnrollmentApplierV4(data, context);
        enrollment.adoptDevices(returned);
        ControlResult result = enrollment.enrollDevices(records);
        RoaringBitmap named = data.findOwnedDevices(Lists.transform(records, DeviceRecord::getDeviceId), _ -> {});
        data.shadows.commandDevices(
                BitmapsV4.filterBitmap(named, this::isUnconfirmed),
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        return result;
    }

    /** Lets the present period of ownership begin with {@code move}, which the lost cell had applied. */
    void restoreAdoption(TransferRecord move) {
        int deviceIndex = data.registry.findDeviceIndex(move.getDevice().getDeviceId());
        if (deviceIndex == DeviceIdTableV4.NOT_FOUND || !data.registry.isOwned(deviceIndex)) {
            return;
        }
        Ownership.Builder ownership = data.devices
                .findOwnership(deviceIndex)
                .map(Ownership::toBuilder)
                .orElseGet(() -> EnrollmentApplierV4.createFirstOwnership(deviceIndex));
        int lastIndex = ownership.getBoundaryMillisCount() - 1;
        long releaseMillis = lastIndex == 0 ? 0 : ownership.getBoundaryMillis(lastIndex - 1);
        LogGap gap = Iterables.getLast(data.header.getLogGapsList(), LogGap.getDefaultInstance());
        if (data.header.getIsRestored()
                && deviceIndex < gap.getDeviceCount()
                && ownership.getBoundaryMillis(lastIndex) < gap.getStartMillis()
                && gap.getStartMillis() < move.getTransferMillis()) {
            // The device left and returned after the backup, which proves the earlier period up to its own time.
            data.devices.putOwnership(ownership
                    .addBoundaryMillis(gap.getStartMillis())
                    .addBoundaryMillis(move.getTransferMillis())
                    .addSourceRegions(move.getSourceRegion())
                    .build());
        } else if (move.getTransferMillis() >= releaseMillis) {
            data.devices.putOwnership(ownership
                    .setBoundaryMillis(lastIndex, move.getTransferMillis())
                    .setSourceRegions(ownership.getSourceRegionsCount() - 1, move.getSourceRegion())
                    .build());
        }
    }

    /** Takes the center's periods of ownership, and releases each device that has left from the lost cell's commands. */
    void restoreOwnership(RestoreOwnership change) {
        Map<Long, Shadow> releasesByEpoch = new HashMap<>();
        var enrollment = new EnrollmentApplierV4(data, context);
        if (data.header.getIsRestored()) {
            releaseDevices(data.findOwnedDevices(
                    change.getHistoriesList().stream()
                            .filter(history -> history.getBoundaryMillisCount() % 2 == 0)
                            .map(history -> history.getDevice().getDeviceId())
                            .toList(),
                    _ -> {}));
        }
        var lostHandovers = new LostHandoversV4(data);
        for (OwnershipHistory history : change.getHistoriesList()) {
            String deviceId = history.getDevice().getDeviceId();
            int deviceIndex = data.registry.findDeviceIndex(deviceId);
            boolean isKnown = deviceIndex != DeviceIdTableV4.NOT_FOUND;
            boolean isOwned = isKnown && data.registry.isOwned(deviceIndex);
            if (isOwned != (history.getBoundaryMillisCount() % 2 == 1)) {
                continue;
            }
            if (!isOwned) {
                Shadow release = releasesByEpoch.computeIfAbsent(
                        history.getReleaseEpoch(),
                        epoch -> context.withEpoch(epoch)
                                .createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                                .build());
                if (isKnown && data.shadows.getShadow(deviceIndex).getEpoch() < release.getEpoch()) {
                    data.shadows.setShadow(deviceIndex, release);
                }
                deviceIndex = enrollment.redirectDevice(history.getDevice(), history.getDestinationRegion(), release);
            }
            data.devices.putOwnership(lostHandovers.addReleases(mergeHistory(deviceIndex, history)));
            data.devices.publishDevices();
        }
    }

    /** The cell's own periods hold up to the center's first move, since the center may lack earlier ones. */
    private Ownership mergeHistory(int deviceIndex, OwnershipHistory history) {
        Ownership.Builder ownership = data.devices
                .findOwnership(deviceIndex)
                .map(Ownership::toBuilder)
                .orElseGet(() -> EnrollmentApplierV4.createFirstOwnership(deviceIndex));
        List<Long> boundaries = new ArrayList<>(ownership.getBoundaryMillisList());
        boundaries.removeIf(millis -> millis >= history.getFirstMoveMillis());
        List<Long> laterBoundaries = new ArrayList<>(history.getBoundaryMillisList());
        if (boundaries.size() % 2 == 1) {
            long startMillis = boundaries.removeLast();
            LogGap gap = Iterables.getLast(data.header.getLogGapsList(), LogGap.getDefaultInstance());
            if (history.getIsFirstSource()) {
                laterBoundaries.set(0, startMillis);
            } else if (deviceIndex < gap.getDeviceCount()
                    && startMillis < gap.getStartMillis()
                    && gap.getStartMillis() < history.getFirstMoveMillis()) {
                // The device left after the backup, which proves the period up to its own time.
                boundaries.addAll(List.of(startMillis, gap.getStartMillis()));
            }
        } else if (history.getIsFirstSource() && Iterables.getLast(boundaries, 0L) > 0) {
            // No site knows when the device returned.
            laterBoundaries.set(0, history.getFirstMoveMillis());
        }
        int periodCount = boundaries.size() / 2;
        List<String> sources = new ArrayList<>(ownership.getSourceRegionsList().subList(0, periodCount));
        sources.addAll(history.getSourceRegionsList());
        if (history.getIsFirstSource()
                && periodCount < ownership.getSourceRegionsCount()
                && ownership.getBoundaryMillis(2 * periodCount) == laterBoundaries.getFirst()) {
            sources.set(periodCount, ownership.getSourceRegions(periodCount));
        }
        if (ownership.hasTransferRecord()
                && ownership.getTransferRecord().getTransferMillis() > laterBoundaries.getLast()) {
            // This cell has applied the release late. A restored center would take its time from the record.
            ownership.getTransferRecordBuilder().setTransferMillis(laterBoundaries.getLast());
        }
        return ownership
                .clearBoundaryMillis()
                .addAllBoundaryMillis(boundaries)
                .addAllBoundaryMillis(laterBoundaries)
                .clearSourceRegions()
                .addAllSourceRegions(sources)
                .build();
    }

    /** Leaves a tombstone of each event that is over and was lost before its first result, which then names the lost period. */
    void recordLostEvents(FinishRebuild request) {
        var lifecycle = new EventLifecycleV4(data, context);
        request.getPastEventsMap().values().stream()
                .map(PastEvent::getSpec)
                .filter(spec -> data.events.findEvent(spec.getEventId()).isEmpty()
                        && !request.containsListedResultVersions(spec.getEventId()))
                .sorted(Comparator.comparing(EventSpec::getEventId))
                // Without a revision, so that a restored center takes the past event instead.
                .forEachOrdered(spec -> lifecycle.cancelEvent(
                        spec.toBuilder().setIsCancelled(true).clearRevision().build(), /* isLocal= */ false));
    }

    /** Ends the ownership of the devices that the center did not name. */
    void releaseUnconfirmedDevices() {
        releaseDevices(data.devices.findOwnedDevices(this::isUnconfirmed));
    }

    /** The transfer records have epoch 0, and so outrank none. */
    private void releaseDevices(RoaringBitmap devices) {
        ReleaseDevices.Builder release = ReleaseDevices.newBuilder();
        for (int deviceIndex : devices) {
            release.addDeviceIds(data.registry.getDeviceId(deviceIndex));
        }
        new EnrollmentApplierV4(data, context.withEpoch(0)).releaseOwnership(release.build(), context.createResult());
    }

    boolean isUnconfirmed(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getEpoch() < context.epoch();
    }
}
