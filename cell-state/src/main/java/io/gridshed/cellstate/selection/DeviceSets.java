package io.gridshed.cellstate.selection;

import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * How devices stand toward a new event. The bitmaps must not be modified.
 *
 * @param eligible acceptable to an event of the whole region, or {@code used}
 * @param used with a curtailment period of an unfinished event
 * @param assigned held by an unfinished event
 * @param minimumHoldout in the minimum holdout of a running event
 * @param emergencyHoldout in the part of such a holdout that no event may select
 */
public record DeviceSets(
        RoaringBitmap eligible,
        RoaringBitmap used,
        RoaringBitmap assigned,
        RoaringBitmap minimumHoldout,
        RoaringBitmap emergencyHoldout) {
    private static final int SET_COUNT = 5;

    public static DeviceSets createEmpty() {
        return fromList(
                IntStream.range(0, SET_COUNT).mapToObj(_ -> new RoaringBitmap()).toList());
    }

    /** The inverse of {@link #toList}. */
    public static DeviceSets fromList(List<RoaringBitmap> sets) {
        return new DeviceSets(sets.get(0), sets.get(1), sets.get(2), sets.get(3), sets.get(4));
    }

    /** Snapshots store the sets in this order. */
    public List<RoaringBitmap> toList() {
        return List.of(eligible, used, assigned, minimumHoldout, emergencyHoldout);
    }

    /** Returns these sets, with {@code replacement} instead of their part in {@code range}. */
    public DeviceSets replaceRange(RoaringBitmap range, DeviceSets replacement) {
        return fromList(IntStream.range(0, SET_COUNT)
                .mapToObj(i -> RoaringBitmap.or(
                        RoaringBitmap.andNot(toList().get(i), range),
                        replacement.toList().get(i)))
                .toList());
    }

    /** Returns a new bitmap of the devices that {@link #replaceRange} would add to a set or remove from one. */
    public RoaringBitmap findDifferences(RoaringBitmap range, DeviceSets replacement) {
        return RoaringBitmap.or(IntStream.range(0, SET_COUNT)
                .mapToObj(i -> RoaringBitmap.xor(
                        RoaringBitmap.and(toList().get(i), range),
                        replacement.toList().get(i)))
                .iterator());
    }
}
