package io.gridshed.core.dispatch;

import io.gridshed.core.dispatch.proto.EventDesign;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.protocol.message.DeviceType;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The candidates of an event by stratum, decoded from its design. Thread-safe; the bitmaps must not be modified. */
public final class Strata {
    private final EventDesign design;
    private final RoaringBitmap candidates;
    private final List<RoaringBitmap> members;

    private Strata(EventDesign design, RoaringBitmap candidates, List<RoaringBitmap> members) {
        this.design = design;
        this.candidates = candidates;
        this.members = members;
    }

    public static Strata fromDesign(EventDesign design) {
        List<RoaringBitmap> planes = design.getStratumBitPlanesList().stream()
                .map(Bitmaps::decodeBitmap)
                .toList();
        var candidates = new RoaringBitmap();
        planes.forEach(candidates::or);
        var members = new ArrayList<RoaringBitmap>();
        for (int code = 1; code <= design.getStrataCount(); code++) {
            RoaringBitmap stratum = candidates.clone();
            for (int bit = 0; bit < planes.size(); bit++) {
                if ((code >> bit & 1) == 1) {
                    stratum.and(planes.get(bit));
                } else {
                    stratum.andNot(planes.get(bit));
                }
            }
            members.add(stratum);
        }
        return new Strata(design, candidates, members);
    }

    public int getStratumCount() {
        return members.size();
    }

    /** Returns the members of all strata. */
    public RoaringBitmap getCandidates() {
        return candidates;
    }

    public RoaringBitmap getMembers(int stratumIndex) {
        return members.get(stratumIndex);
    }

    boolean isRecentlyUsed(int stratumIndex) {
        return design.getStrata(stratumIndex).getIsRecentlyUsed();
    }

    public DeviceType getDeviceType(int stratumIndex) {
        return DeviceType.valueOf(design.getStrata(stratumIndex).getDeviceType());
    }
}
