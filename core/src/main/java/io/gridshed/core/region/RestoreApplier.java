package io.gridshed.core.region;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.DeviceRecord;
import io.gridshed.core.region.proto.LogGap;
import io.gridshed.core.region.proto.Ownership;
import io.gridshed.core.region.proto.ReleaseDevices;
import io.gridshed.core.region.proto.ShadowKind;
import io.gridshed.core.region.proto.TransferRecord;
import java.util.ArrayList;
import java.util.List;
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
    ControlResult confirmDevices(List<DeviceRecord> records, int formatVersion) {
        List<TransferRecord> returned = new ArrayList<>();
        for (DeviceRecord record : records) {
            int deviceIndex = data.registry.findDeviceIndex(record.getDeviceId());
            if (deviceIndex != DeviceIdTable.NOT_FOUND && !data.registry.isOwned(deviceIndex)) {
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

    /** Ends the ownership of the devices that the center did not name. Their transfer records have epoch 0, and so outrank none. */
    void releaseUnconfirmedDevices() {
        ReleaseDevices.Builder release = ReleaseDevices.newBuilder();
        for (int deviceIndex : data.devices.findOwnedDevices(this::isUnconfirmed)) {
            release.addDeviceIds(data.registry.getDeviceId(deviceIndex));
        }
        new EnrollmentApplier(data, context.withEpoch(0)).releaseOwnership(release.build(), context.createResult());
    }

    boolean isUnconfirmed(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getEpoch() < context.epoch();
    }
}
