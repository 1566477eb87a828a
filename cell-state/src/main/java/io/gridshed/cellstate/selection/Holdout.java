package io.gridshed.cellstate.selection;

import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.proto.dispatch.HoldoutDesign;
import io.gridshed.registry.format.Bitmaps;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates that stay controls while an event runs. The bitmaps must not be modified.
 *
 * @param minimumDevices only an emergency may select these
 * @param emergencyDevices the subset that no event may select
 */
public record Holdout(RoaringBitmap minimumDevices, RoaringBitmap emergencyDevices) {
    public static final Holdout NONE = new Holdout(new RoaringBitmap(), new RoaringBitmap());

    /** Returns the union of the holdouts of all surveys of {@code design}. */
    public static Holdout fromDesign(EventDesign design) {
        return design.getLateSurveysList().stream()
                .map(survey -> decodeHoldout(survey.getHoldout()))
                .reduce(decodeHoldout(design.getHoldout()), Holdout::combineWith);
    }

    public Holdout combineWith(Holdout other) {
        return new Holdout(
                RoaringBitmap.or(minimumDevices, other.minimumDevices),
                RoaringBitmap.or(emergencyDevices, other.emergencyDevices));
    }

    public HoldoutDesign toDesign(long key) {
        return HoldoutDesign.newBuilder()
                .setKey(key)
                .setMinimumDevices(Bitmaps.encodeBitmap(minimumDevices))
                .setEmergencyDevices(Bitmaps.encodeBitmap(emergencyDevices))
                .build();
    }

    /** Returns the symmetric difference of each set with the corresponding argument. */
    Holdout toggleDevices(RoaringBitmap minimum, RoaringBitmap emergency) {
        return new Holdout(RoaringBitmap.xor(minimumDevices, minimum), RoaringBitmap.xor(emergencyDevices, emergency));
    }

    private static Holdout decodeHoldout(HoldoutDesign design) {
        return new Holdout(
                Bitmaps.decodeBitmap(design.getMinimumDevices()), Bitmaps.decodeBitmap(design.getEmergencyDevices()));
    }
}
