package io.gridshed.cellstate.selection;

import io.gridshed.proto.cell.DevicePool;
import io.gridshed.proto.dispatch.EventDesign;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Everything that a compact round is derived from. The round fixes all of it, by naming the table's log index and the
 * event's previous round, so its proposer and every replica compute with equal values.
 *
 * @param design the event's design after its previous round
 * @param selected the devices that the event had ever selected by then
 * @param assigned the devices that it held just after that round, including those that have left since
 */
public record RoundBasis(CandidateTable table, EventDesign design, RoaringBitmap selected, RoaringBitmap assigned) {
    /** Returns the strata that a round finds: none if it replaces the design. */
    StratumCodes decodeStrata(boolean isDesignReplaced) {
        return isDesignReplaced ? new StratumCodes() : StratumCodes.fromDesign(design);
    }

    /** Returns a new bitmap of the table's candidates that are in none of {@code strata}. */
    RoaringBitmap findNewCandidates(StratumCodes strata) {
        RoaringBitmap candidates = table.findCandidates();
        candidates.andNot(strata.getCandidates());
        return candidates;
    }

    /** Returns a new bitmap of the {@code surveyed} devices that can be held out. */
    RoaringBitmap findUnused(RoaringBitmap surveyed) {
        return RoaringBitmap.andNot(surveyed, table.sets().used());
    }

    /**
     * Returns a new bitmap of the reporting {@code candidates} in {@code pool}. The pools are disjoint.
     *
     * @param holdout the event's own, including that of the round's survey
     */
    RoaringBitmap findPool(DevicePool pool, RoaringBitmap candidates, Holdout holdout) {
        DeviceSets sets = table.sets();
        RoaringBitmap devices = RoaringBitmap.and(candidates, table.presence().reportingDevices());
        List<RoaringBitmap> excluded = switch (pool) {
            case DEVICE_POOL_UNUSED -> List.of(selected, sets.used(), holdout.minimumDevices(), sets.minimumHoldout());
            case DEVICE_POOL_RESERVE -> {
                devices.and(RoaringBitmap.or(holdout.minimumDevices(), sets.minimumHoldout()));
                yield List.of(selected, sets.used(), holdout.emergencyDevices(), sets.emergencyHoldout());
            }
            case DEVICE_POOL_RELEASED_BY_OTHERS -> {
                devices.and(sets.used());
                yield List.of(selected, sets.assigned());
            }
            case DEVICE_POOL_ASSIGNED_TO_OTHERS -> {
                devices.and(RoaringBitmap.and(sets.used(), sets.assigned()));
                yield List.of(selected);
            }
            case DEVICE_POOL_RELEASED -> {
                devices.and(selected);
                yield List.of(assigned);
            }
            case DEVICE_POOL_ASSIGNED -> {
                devices.and(assigned);
                yield List.of();
            }
            case UNRECOGNIZED -> throw new IllegalArgumentException("A range has an unknown pool");
        };
        excluded.forEach(set -> devices.andNot(set));
        return devices;
    }
}
