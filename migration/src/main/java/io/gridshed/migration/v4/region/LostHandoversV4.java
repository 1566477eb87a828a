package io.gridshed.migration.v4.region;

import com.google.common.collect.Iterables;
import io.gridshed.migration.v4.proto.RegionModelV4.Handover;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.LogGap;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.Ownership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Replaces the handovers of releases that a lost log held. The destination may have taken over the interval of such a move, so this
 * region cedes it unless one of its remaining events, or an earlier owner, can pay for it.
 */
final class LostHandoversV4 {
    private record Claim(RoaringBitmap devices, long endMillis) {}

    private final long gapStartMillis;
    private final List<Claim> claims;

    LostHandoversV4(RegionDataV4 data) {
        gapStartMillis = Iterables.getLast(data.header.getLogGapsList(), LogGap.getDefaultInstance())
                .getStartMillis();
        claims = data.events.getEvents().stream()
                .filter(event -> !event.selectedDevices().isEmpty())
                .map(event -> new Claim(event.selectedDevices(), new CommandTimesV4(event).getEndMillis()))
                .filter(claim -> claim.endMillis > gapStartMillis - HandoversV4.MAX_INTERVAL_MILLIS)
                .toList();
    }

    /** Returns {@code ownership} with a handover for each release since the start of the last log gap. */
    Ownership addReleases(Ownership ownership) {
        List<Handover> handovers = new ArrayList<>(ownership.getHandoversList());
        List<Long> boundaries = ownership.getBoundaryMillisList();
        for (int index = 1; index < boundaries.size(); index += 2) {
            long adoptionMillis = boundaries.get(index - 1);
            long releaseMillis = boundaries.get(index);
            // A handover is found by its time, so one at the time of an adoption would be taken for that adoption's.
            if (releaseMillis < gapStartMillis
                    || boundaries.indexOf(releaseMillis) != boundaries.lastIndexOf(releaseMillis)
                    || handovers.stream().anyMatch(handover -> handover.getTransferMillis() == releaseMillis)) {
                continue;
            }
            long claimEndMillis = claims.stream()
                    .filter(claim -> claim.devices.contains(ownership.getDeviceIndex()))
                    .mapToLong(Claim::endMillis)
                    .reduce(adoptionMillis == 0 ? 0 : adoptionMillis + ReadingMarkersV4.MAX_LEASE_MILLIS, Math::max);
            handovers.add(Handover.newBuilder()
                    .setTransferMillis(releaseMillis)
                    .setClaimEndMillis(claimEndMillis)
                    .setNextClaimMillis(Long.MAX_VALUE)
                    .build());
        }
        if (handovers.size() == ownership.getHandoversCount()) {
            return ownership;
        }
        handovers.sort(Comparator.comparingLong(Handover::getTransferMillis));
        return ownership.toBuilder().clearHandovers().addAllHandovers(handovers).build();
    }
}
