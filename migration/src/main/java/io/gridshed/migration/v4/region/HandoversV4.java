package io.gridshed.migration.v4.region;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.gridshed.migration.v4.device.DeviceTableV4;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** Records what {@link MovedReadingsV4} needs to know about each move. From format version 4 on. */
final class HandoversV4 {
    /** A reading interval divides an hour, so none that contains a move starts this long before it. */
    static final long MAX_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

    private HandoversV4() {}

    /** Returns the source's claims on devices that leave at {@code timeMillis}, without {@code transfer_millis}. */
    static Map<Integer, Handover.Builder> collectClaims(RegionDataV4 data, RoaringBitmap leaving, long timeMillis) {
        Map<Integer, Handover.Builder> claims = new HashMap<>();
        long minEndMillis = timeMillis - MAX_INTERVAL_MILLIS;
        // The interval of the device's adoption, and those that this region forwards, may be paid by an earlier owner.
        leaving.forEach((int deviceIndex) -> claims.put(
                deviceIndex,
                Handover.newBuilder()
                        .setClaimEndMillis(Math.max(
                                getInheritedClaimEndMillis(data, deviceIndex),
                                MovedReadingsV4.getLeaseEndMillis(data.registry, deviceIndex, Long.MAX_VALUE)))
                        .setNextClaimMillis(Long.MAX_VALUE)));
        for (RegionEventV4 event : data.events.getEvents()) {
            if (!RoaringBitmap.intersects(leaving, event.selectedDevices())) {
                continue;
            }
            var times = new CommandTimesV4(event);
            // A result pays for the window only, not for the lead or the restore window around it.
            long endMillis = times.getEndMillis();
            if (endMillis <= minEndMillis) {
                continue;
            }
            for (AssignmentChangeV4 change : event.changes()) {
                // A device that missed a postponement begins at the time that it was given.
                long beginMillis =
                        Math.min(times.getBeginMillis(change), Math.max(change.timeMillis(), change.notBeforeMillis()));
                for (int deviceIndex : RoaringBitmap.and(leaving, change.addedDevices())) {
                    long leaseEndMillis =
                            data.registry.getLastReleaseMillis(deviceIndex) + ReadingMarkersV4.MAX_LEASE_MILLIS;
                    addClaim(
                            requireNonNull(claims.get(deviceIndex)),
                            Math.max(beginMillis, times.getStartMillis()),
                            Math.min(endMillis, leaseEndMillis),
                            timeMillis);
                }
            }
        }
        return claims;
    }

    /** Returns a time, no later than the last adoption, such that no earlier owner claims an interval that starts from it on. */
    private static long getInheritedClaimEndMillis(RegionDataV4 data, int deviceIndex) {
        long adoptionMillis = data.registry.getLastAdoptionMillis(deviceIndex);
        Handover adoption = Iterables.getLast(data.registry.listHandovers(deviceIndex), Handover.getDefaultInstance());
        return adoption.getTransferMillis() == adoptionMillis
                        && adoption.getNextClaimMillis() >= adoptionMillis + MAX_INTERVAL_MILLIS
                ? Math.min(adoptionMillis, adoption.getClaimEndMillis())
                : adoptionMillis;
    }

    private static void addClaim(Handover.Builder claim, long beginMillis, long endMillis, long timeMillis) {
        if (beginMillis >= endMillis) {
            return;
        }
        if (beginMillis <= timeMillis) {
            claim.setClaimEndMillis(Math.max(claim.getClaimEndMillis(), endMillis));
        } else {
            claim.setNextClaimMillis(Math.min(claim.getNextClaimMillis(), beginMillis));
        }
    }

    /** Returns the destination's handover. A claim that the source made for another time, or not at all, covers every interval. */
    static Handover recordAdoption(RegionDataV4 data, TransferRecord record, long adoptionMillis) {
        long leaseEndMillis = getLeaseEndMillis(record);
        if (leaseEndMillis > data.header.getAdoptedLeaseEndMillis()) {
            data.header = data.header.toBuilder()
                    .setAdoptedLeaseEndMillis(leaseEndMillis)
                    .build();
        }
        Handover.Builder handover = record.getHandover().getTransferMillis() == adoptionMillis
                ? record.getHandover().toBuilder()
                : Handover.newBuilder().setTransferMillis(adoptionMillis);
        return handover.setLeaseEndMillis(leaseEndMillis).build();
    }

    /** Returns the time after which the device of {@code record} obeys none of its source's curtailments, or 0 if it had none. */
    private static long getLeaseEndMillis(TransferRecord record) {
        long endMillis = record.getLastReleaseMillis() == 0
                ? 0
                : record.getLastReleaseMillis() + ReadingMarkersV4.MAX_LEASE_MILLIS;
        return record.hasReleaseConfirmedMillis() ? Math.min(endMillis, record.getReleaseConfirmedMillis()) : endMillis;
    }

    private static boolean isLeasedAt(Ownership ownership, long timeMillis) {
        return ownership.getHandoversCount() > 0
                && ownership.getHandoversList().getLast().getLeaseEndMillis() > timeMillis;
    }

    /** Ends the former region's lease of owned devices that had confirmed a command of this region by {@code timeMillis}. */
    static void endLeases(DeviceTableV4 devices, RoaringBitmap confirmed, long timeMillis) {
        confirmed.forEach((int deviceIndex) -> devices.findOwnership(deviceIndex)
                .filter(ownership -> isLeasedAt(ownership, timeMillis))
                .map(Ownership::toBuilder)
                .ifPresent(ownership -> {
                    ownership
                            .getHandoversBuilder(ownership.getHandoversCount() - 1)
                            .setLeaseEndMillis(timeMillis);
                    devices.putOwnership(ownership.build());
                }));
    }
}
