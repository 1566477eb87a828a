package io.gridshed.cellstate;

import com.google.common.collect.Lists;
import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.ReleaseDevices;
import io.gridshed.proto.cell.RestoreDepartures;
import io.gridshed.proto.cell.Shadow;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.format.Bitmaps;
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
    private final CellData data;
    private final EntryContext context;

    RestoreApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    /** Makes the region own {@code records}, whatever the backup says, and releases each under the new epoch. */
    ControlResult confirmDevices(List<DeviceRecord> records) {
        AdoptDevices.Builder returned = AdoptDevices.newBuilder();
        for (DeviceRecord record : records) {
            int deviceIndex = data.registry.findDeviceIndex(record.getDeviceId());
            if (deviceIndex != DeviceIdTable.NOT_FOUND && !data.registry.isOwned(deviceIndex)) {
                TransferRecord transfer =
                        data.devices.findOwnership(deviceIndex).orElseThrow().getTransferRecord();
                if (transfer.getDevice().getKeyGeneration() != record.getKeyGeneration()
                        && OptOutReports.isBoundToKey(record, data.version)) {
                    transfer = transfer.toBuilder()
                            .clearOptOutCounter()
                            .clearIsOptedOutLocally()
                            .build();
                }
                // The center sends the periods before the rebuild ends.
                returned.addRecords(
                        transfer.toBuilder().setDevice(record).setOwnership(OwnershipPeriods.ALWAYS_LOCAL.list()));
            }
        }
        new OwnershipApplier(data, context).adoptDevices(returned.build());
        ControlResult result = new EnrollmentApplier(data, context).enrollDevices(records);
        RoaringBitmap named = data.findOwnedDevices(Lists.transform(records, DeviceRecord::getDeviceId), _ -> {});
        data.shadows.commandDevices(
                Bitmaps.filterBitmap(named, this::isUnconfirmed),
                context.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        return result;
    }

    /** Releases each device that has left from the lost cell's commands, and records where it is. */
    void restoreDepartures(RestoreDepartures change) {
        if (data.getHeader().getIsRestored()) {
            releaseDevices(data.findOwnedDevices(
                    Lists.transform(
                            change.getDeparturesList(),
                            departure -> departure.getDevice().getDeviceId()),
                    _ -> {}));
        }
        Map<Long, Shadow> releasesByEpoch = new HashMap<>();
        var ownership = new OwnershipApplier(data, context);
        for (RestoreDepartures.Departure departure : change.getDeparturesList()) {
            Shadow release = releasesByEpoch.computeIfAbsent(
                    departure.getReleaseEpoch(),
                    epoch -> context.withEpoch(epoch)
                            .createShadow(ShadowKind.SHADOW_KIND_RELEASE)
                            .build());
            int deviceIndex =
                    data.registry.findDeviceIndex(departure.getDevice().getDeviceId());
            if (deviceIndex != DeviceIdTable.NOT_FOUND
                    && !data.registry.isOwned(deviceIndex)
                    && data.shadows.getShadow(deviceIndex).getEpoch() < release.getEpoch()) {
                data.shadows.setShadow(deviceIndex, release);
            }
            ownership.redirectDevice(departure.getDevice(), departure.getDestinationRegion(), release);
        }
        data.devices.publishDevices();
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
        new OwnershipApplier(data, context.withEpoch(0)).releaseOwnership(release.build(), context.createResult());
    }

    boolean isUnconfirmed(int deviceIndex) {
        return data.shadows.getShadow(deviceIndex).getEpoch() < context.epoch();
    }
}
