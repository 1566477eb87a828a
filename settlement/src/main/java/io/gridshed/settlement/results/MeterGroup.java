package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.InputShape;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Members of a market resource that the verifier measures as one meter. */
record MeterGroup(InputShape shape, RoaringBitmap devices) {
    List<MeterGroup> splitInHalves() {
        RoaringBitmap firstHalf = devices.limit(devices.getCardinality() / 2);
        return List.of(
                new MeterGroup(shape, firstHalf), new MeterGroup(shape, RoaringBitmap.andNot(devices, firstHalf)));
    }
}
