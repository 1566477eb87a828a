package io.gridshed.centerstate;

import static io.gridshed.protocol.credential.DeviceKeyDeriver.MAX_REGION_COUNT;

import com.google.common.collect.Sets;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.RotateKeys;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.StateVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/** Gives devices new keys, also removed ones, whose former regions still take their earlier readings. */
record KeyRotation(
        DeviceDirectory directory,
        Outbox outbox,
        DeviceTransfers transfers,
        FormerCells formerRegions,
        StateVersion version) {
    Decision rotateKeys(String requestId, RotateKeys request) {
        List<String> deviceIds = request.getDeviceIdsList();
        Optional<Decision> refusal = transfers.checkOwned(deviceIds.stream()
                .filter(deviceId -> version.isVersion5() || !isRemoved(deviceId))
                .toList());
        if (refusal.isPresent()) {
            return refusal.get();
        }
        Map<String, List<String>> idsByRegion = transfers.groupByRegion(deviceIds);
        idsByRegion.forEach((region, regionIds) -> {
            RoaringBitmap indexes = directory.findDevices(regionIds);
            int regionIndex = request.getRegionsList().indexOf(region);
            for (int index : indexes) {
                int nextGeneration = (directory.getKeyGeneration(index) / MAX_REGION_COUNT + 1) * MAX_REGION_COUNT;
                directory.incrementKeyGeneration(
                        index,
                        regionIndex < 0
                                ? request.getMinKeyGeneration()
                                : Math.max(request.getMinKeyGeneration(), nextGeneration) + regionIndex);
            }
            RoaringBitmap removed = Bitmaps.filterBitmap(indexes, directory::isRemoved);
            removed.stream().forEach(transfers::forgetLocalOptOut);
            outbox.addEnrollment(region, requestId, RoaringBitmap.andNot(indexes, removed));
            formerRegions.sendRedirects(region, requestId, removed);
        });
        return Decisions.acceptForRegions(Sets.union(
                idsByRegion.keySet(), formerRegions.updateFormerRegions(requestId, directory.findDevices(deviceIds))));
    }

    private boolean isRemoved(String deviceId) {
        int index = directory.findDeviceIndex(deviceId);
        return index != DeviceIdTable.NOT_FOUND && directory.isRemoved(index);
    }
}
