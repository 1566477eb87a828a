package io.gridshed.centerstate;

import com.google.common.collect.Lists;
import io.gridshed.proto.cell.FinalOwnershipLists;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceOwnership;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * Each site migrates its moves of earlier releases by itself, and only a move's destination can compute its boundary. The center's lists
 * are provisional until it has replaced them, once, by the union of the cells' own periods.
 */
final class ProvisionalOwnership {
    private final DeviceDirectory directory;
    private final DeviceResender resender;
    private boolean isProvisional;

    ProvisionalOwnership(DeviceDirectory directory, DeviceResender resender) {
        this.directory = directory;
        this.resender = resender;
    }

    boolean isProvisional() {
        return isProvisional;
    }

    void restoreState(boolean isStoredAsProvisional) {
        isProvisional = isStoredAsProvisional;
    }

    /** Refuses the whole entry if one of its devices has moved or is moving. */
    Decision applyLists(FinalOwnershipLists entry) {
        List<Integer> indexes = entry.getLists().getDeviceIdsList().stream()
                .map(directory::findDeviceIndex)
                .toList();
        if (!isProvisional
                || indexes.stream()
                        .anyMatch(index -> directory.getOwnership(index) == DeviceOwnership.DEVICE_OWNERSHIP_RELEASING)
                || !Lists.transform(
                                indexes,
                                index -> directory.getOwnershipPeriods(index).list())
                        .equals(entry.getExpectedListsList())) {
            return Decisions.refuseAsConflict("The ownership lists have changed");
        }
        Map<String, RoaringBitmap> devicesByRegion = new TreeMap<>();
        for (int position = 0; position < indexes.size(); position++) {
            int index = indexes.get(position);
            var periods = new OwnershipPeriods(entry.getLists().getLists(position));
            directory.getOwnershipTable().putCopy(index, periods);
            periods.listRegions()
                    .forEach(region -> devicesByRegion
                            .computeIfAbsent(region, _ -> new RoaringBitmap())
                            .add(index));
        }
        devicesByRegion.forEach(resender::sendOwnershipLists);
        isProvisional = !entry.getIsLast();
        return Decision.getDefaultInstance();
    }
}
