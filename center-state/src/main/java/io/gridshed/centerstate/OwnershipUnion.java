package io.gridshed.centerstate;

import com.google.common.collect.Lists;
import io.gridshed.proto.cell.OwnershipList;
import io.gridshed.proto.cell.OwnershipPeriod;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;

/** Computes the final list of one device for {@link ProvisionalOwnership}. Lists that already agree stay as they are. */
public final class OwnershipUnion {
    /** One period, as its own region records it. */
    private record ClaimedPeriod(OwnershipPeriod period, long endMillis) {}

    private OwnershipUnion() {}

    /** @param cellCopies by region. The center's periods stand in for those of a region that has none. */
    public static OwnershipList mergeLists(OwnershipPeriods center, SortedMap<String, OwnershipPeriods> cellCopies) {
        List<ClaimedPeriod> claims = new ArrayList<>();
        cellCopies.forEach((region, copy) -> claims.addAll(listClaims(copy.withLocalName(region), region)));
        for (String region : center.listRegions()) {
            if (claims.stream().noneMatch(claim -> claim.period.getRegion().equals(region))) {
                claims.addAll(listClaims(center, region));
            }
        }
        claims.sort(Comparator.comparingLong(ClaimedPeriod::endMillis)
                .thenComparingLong(claim -> claim.period.getStartMillis())
                .thenComparingLong(claim -> claim.period.getEpoch()));
        if (claims.isEmpty()
                || !claims.getLast()
                        .period
                        .getRegion()
                        .equals(center.getLastPeriod().getRegion())) {
            claims.add(new ClaimedPeriod(center.getLastPeriod(), center.getEndMillis()));
        }
        OwnershipList.Builder merged = center.list().toBuilder().clearPeriods();
        long startMillis = center.getEndMillis();
        for (ClaimedPeriod claim : claims.reversed()) {
            // An empty period stays empty: its device may have obeyed the previous owner until the next one began.
            if (claim.period.getStartMillis() < claim.endMillis) {
                startMillis = Math.min(startMillis, claim.period.getStartMillis());
            }
            merged.addPeriods(0, claim.period.toBuilder().setStartMillis(startMillis));
        }
        merged.getPeriodsBuilder(0).clearStartMillis();
        // Only the center has the epochs of migrated periods.
        if (Lists.transform(merged.getPeriodsList(), OwnershipPeriod::getRegion)
                .equals(Lists.transform(center.list().getPeriodsList(), OwnershipPeriod::getRegion))) {
            for (int index = 0; index < merged.getPeriodsCount(); index++) {
                merged.getPeriodsBuilder(index)
                        .setEpoch(center.list().getPeriods(index).getEpoch());
            }
        }
        return merged.build();
    }

    /** Omits the period with which a cell records a device that it has never owned. */
    private static List<ClaimedPeriod> listClaims(OwnershipPeriods periods, String region) {
        List<OwnershipPeriod> all = periods.list().getPeriodsList();
        return IntStream.range(0, all.size())
                .mapToObj(index -> new ClaimedPeriod(
                        all.get(index),
                        index + 1 < all.size() ? all.get(index + 1).getStartMillis() : periods.getEndMillis()))
                .filter(claim -> claim.period.getRegion().equals(region) && claim.endMillis > 0)
                .toList();
    }
}
