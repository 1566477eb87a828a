package io.gridshed.migration.v4.selection;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.proto.DispatchV4.EventDesign;
import io.gridshed.migration.v4.proto.DispatchV4.HoldoutDesign;
import org.roaringbitmap.RoaringBitmap;

/**
 * The candidates that stay controls while an event runs. The bitmaps must not be modified.
 *
 * @param minimumDevices only an emergency may select these
 * @param emergencyDevices the subset that no event may select
 */
public record HoldoutV4(RoaringBitmap minimumDevices, RoaringBitmap emergencyDevices) {

    /** Returns the union of the holdouts of all surveys of {@code design}. */
    public static HoldoutV4 fromDesign(EventDesign design) {
        return design.getLateSurveysList().stream()
                .map(survey -> decodeHoldout(survey.getHoldout()))
                .reduce(decodeHoldout(design.getHoldout()), HoldoutV4::combineWith);
    }

    public HoldoutV4 combineWith(HoldoutV4 other) {
        return new HoldoutV4(
                RoaringBitmap.or(minimumDevices, other.minimumDevices),
                RoaringBitmap.or(emergencyDevices, other.emergencyDevices));
    }

    public HoldoutDesign toDesign(long key) {
        return HoldoutDesign.newBuilder()
                .setKey(key)
                .setMinimumDevices(BitmapsV4.encodeBitmap(minimumDevices))
                .setEmergencyDevices(BitmapsV4.encodeBitmap(emergencyDevices))
                .build();
    }

    /** Returns the symmetric difference of each set with the corresponding argument. */
    HoldoutV4 toggleDevices(RoaringBitmap minimum, RoaringBitmap emergency) {
        return new HoldoutV4(
                RoaringBitmap.xor(minimumDevices, minimum), RoaringBitmap.xor(emergencyDevices, emergency));
    }

    private static HoldoutV4 decodeHoldout(HoldoutDesign design) {
        return new HoldoutV4(
                BitmapsV4.decodeBitmap(design.getMinimumDevices()),
                BitmapsV4.decodeBitmap(design.getEmergencyDevices()));
    }
}
