package io.gridshed.core.region;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.EventSpec;
import io.gridshed.core.region.proto.FinishRebuild;
import io.gridshed.core.region.proto.LogGap;
import io.gridshed.core.region.proto.Ownership;
import io.gridshed.core.region.proto.OwnershipHistory;
import io.gridshed.core.region.proto.PastEvent;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.RestoreOwnership;
import io.gridshed.core.region.proto.Shadow;
import io.gridshed.core.region.proto.ShadowKind;
import io.gridshed.core.region.proto.TransferRecord;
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
final class RestoreApplier {
    private final RegionData data;
    private final EntryContext context;

    RestoreApplier(RegionData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** Makes the region own {@code records}, whatever the backup says, and releases each under the new epoch. */
    ControlResult confirmDevices(List<DeviceRecord> records) {
        List<TransferRecord> returned = new ArrayList<>();
        for (DeviceRecord record : records) {
            int deviceIndex = data.registry.findDeviceIndex(record.getDeviceId());
            if (deviceIndex != DeviceIdTable.NOT_FOUND && !data.registry.isOwned(deviceIndex)) {
                TransferRecord transfer =
                        data.devices.findOwnership(deviceIndex).orElseThrow().getTransferRecord();
                if (transfer.getDevice().getKeyGeneration() != record.getKeyGeneration()) {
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
        var enrollment = new EnrollmentApplier(data, context);
        enrollment.adoptDevices(returned);
        ControlResult result = enrollment.enrollDevices(records);
        RoaringBitmap named = data.findOwnedDevices(Lists.transform(records, DeviceRecord::getDeviceId), _ -> {});
        data.shadows.commandDevices(
                Bitmaps.filterBitmap(named, this::isUnconfirmed),
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        return result;
    }

    /** Lets the present period of ownership begin with {@code move}, which the lost cell had applied. */
    void restoreAdoption(TransferRecord move) {
        int deviceIndex = data.registry.findDeviceIndex(move.getDevice().getDeviceId());
        if (deviceIndex == DeviceIdTable.NOT_FOUND || !data.registry.isOwned(deviceIndex)) {
            return;
        }
        Ownership.Builder ownership = data.devices
                .findOwnership(deviceIndex)
                .map(Ownership::toBuilder)
                .orElseGet(() -> EnrollmentApplier.createFirstOwnership(deviceIndex));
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
        var enrollment = new EnrollmentApplier(data, context);
        if (data.header.getIsRestored()) {
            releaseDevices(data.findOwnedDevices(
                    change.getHistoriesList().stream()
                            .filter(history -> history.getBoundaryMillisCount() % 2 == 0)
                            .map(history -> history.getDevice().getDeviceId())
                            .toList(),
                    _ -> {}));
        }
        var lostHandovers = new LostHandovers(data);
        for (OwnershipHistory history : change.getHistoriesList()) {
            String deviceId = history.getDevice().getDeviceId();
            int deviceIndex = data.registry.findDeviceIndex(deviceId);
            boolean isKnown = deviceIndex != DeviceIdTable.NOT_FOUND;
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
                .orElseGet(() -> EnrollmentApplier.createFirstOwnership(deviceIndex));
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
        var lifecycle = new EventLifecycle(data, context);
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
        new EnrollmentApplier(data, context.withEpoch(0)).releaseOwnership(release.build(), context.createResult());
    }

    boolean isUnconfirmed(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getEpoch() < context.epoch();
    }
}
