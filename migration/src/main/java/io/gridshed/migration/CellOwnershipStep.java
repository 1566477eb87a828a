package io.gridshed.migration;

import io.gridshed.cellstate.ControlTiming;
import io.gridshed.migration.v4.proto.RegionModelV4;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionSnapshotV4;
import io.gridshed.migration.v4.region.AssignmentChangeV4;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.OwnershipGroup;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.readings.ReadingGrid;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns a cell's boundaries and handovers into ownership periods. An adopted period starts with the first interval that the released
 * rules let this region keep. The source of that move cannot compute the same time, so its period ends no later, and the center later
 * extends it.
 */
record CellOwnershipStep(ReadingGrid grid) implements MigrationStep<RegionStateMachineV4, SnapshotPart> {
    @Override
    public void convertState(RegionStateMachineV4 released, List<SnapshotPart> parts) {
        Map<OwnershipList, RoaringBitmap> devicesByList = new LinkedHashMap<>();
        for (ListIterator<SnapshotPart> iterator = parts.listIterator(); iterator.hasNext(); ) {
            SnapshotPart part = iterator.next();
            if (!part.hasOwnership()) {
                continue;
            }
            RegionSnapshotV4.Ownership ownership = released.getDevices()
                    .findOwnership(part.getOwnership().getDeviceIndex())
                    .orElseThrow();
            devicesByList
                    .computeIfAbsent(convertOwnership(released, ownership), _ -> new RoaringBitmap())
                    .add(ownership.getDeviceIndex());
            if (ownership.hasTransferRecord()) {
                // The center may not have received the record yet.
                SnapshotPart.Builder answered = part.toBuilder();
                answered.getOwnershipBuilder()
                        .getTransferRecordBuilder()
                        .setTransferMillis(computeEndMillis(ownership.getTransferRecord()));
                iterator.set(answered.build());
            }
        }
        parts.addAll(encodeGroups(devicesByList));
    }

    static List<SnapshotPart> encodeGroups(Map<OwnershipList, RoaringBitmap> devicesByList) {
        return devicesByList.entrySet().stream()
                .map(group -> SnapshotPart.newBuilder()
                        .setOwnershipGroup(OwnershipGroup.newBuilder()
                                .setList(group.getKey())
                                .setDevices(Bitmaps.encodeBitmap(group.getValue())))
                        .build())
                .toList();
    }

    /** Returns the end of the source's period for a release that no region has adopted yet. */
    long computeEndMillis(RegionModelV4.TransferRecord record) {
        long leaseEndMillis = Math.min(
                record.getLastReleaseMillis() + ControlTiming.MAX_LEASE.toMillis(),
                record.hasReleaseConfirmedMillis() ? record.getReleaseConfirmedMillis() : Long.MAX_VALUE);
        return roundUp(Math.max(record.getTransferMillis(), leaseEndMillis));
    }

    long roundUp(long timeMillis) {
        return grid.getStartMillis(grid.getInterval(timeMillis - 1) + 1);
    }

    private long roundDown(long timeMillis) {
        return grid.getStartMillis(grid.getInterval(timeMillis));
    }

    /** Works backward, since a later period takes precedence over the end of an earlier one. */
    private OwnershipList convertOwnership(RegionStateMachineV4 released, RegionSnapshotV4.Ownership ownership) {
        List<Long> boundaries = ownership.getBoundaryMillisList();
        OwnershipList.Builder list = OwnershipList.newBuilder();
        long limitMillis = Long.MAX_VALUE;
        if (boundaries.size() % 2 == 0) {
            limitMillis = convertRelease(ownership, boundaries.getLast());
            list.setEndMillis(limitMillis);
        }
        for (int period = (boundaries.size() - 1) / 2; period >= 0; period--) {
            long adoptionMillis = boundaries.get(2 * period);
            limitMillis = Math.min(limitMillis, convertAdoption(released, ownership, adoptionMillis));
            list.addPeriods(
                    0,
                    OwnershipPeriod.newBuilder()
                            .setRegion(OwnershipPeriods.LOCAL_REGION)
                            .setStartMillis(limitMillis));
            long releaseMillis = period == 0 ? 0 : boundaries.get(2 * period - 1);
            if (releaseMillis < adoptionMillis) {
                limitMillis = Math.min(limitMillis, convertRelease(ownership, releaseMillis));
                list.addPeriods(
                        0,
                        OwnershipPeriod.newBuilder()
                                .setRegion(ownership.getSourceRegions(period))
                                .setStartMillis(limitMillis));
            }
        }
        return list.build();
    }

    private long convertRelease(RegionSnapshotV4.Ownership ownership, long releaseMillis) {
        return isCeded(findHandover(ownership, releaseMillis)) ? roundDown(releaseMillis) : roundUp(releaseMillis);
    }

    private long convertAdoption(
            RegionStateMachineV4 released, RegionSnapshotV4.Ownership ownership, long adoptionMillis) {
        Handover handover = findHandover(ownership, adoptionMillis);
        long latestMillis = roundUp(Math.max(adoptionMillis, handover.getLeaseEndMillis()));
        long selectionMillis = released.getEvents().stream()
                .filter(event -> event.selectedDevices().contains(ownership.getDeviceIndex()))
                .flatMap(event -> event.changes().stream())
                .filter(change -> change.timeMillis() >= adoptionMillis
                        && change.addedDevices().contains(ownership.getDeviceIndex()))
                .mapToLong(AssignmentChangeV4::timeMillis)
                .reduce(latestMillis, Math::min);
        return Math.max(convertRelease(ownership, adoptionMillis), roundDown(selectionMillis));
    }

    /** Returns whether the source pays nothing for the interval of the move. */
    private boolean isCeded(Handover handover) {
        return handover.getTransferMillis() > 0
                && handover.getClaimEndMillis() <= roundDown(handover.getTransferMillis())
                && handover.getNextClaimMillis() >= roundUp(handover.getTransferMillis());
    }

    private static Handover findHandover(RegionSnapshotV4.Ownership ownership, long transferMillis) {
        return ownership.getHandoversList().reversed().stream()
                .filter(handover -> handover.getTransferMillis() == transferMillis)
                .findFirst()
                .orElse(Handover.getDefaultInstance());
    }
}
