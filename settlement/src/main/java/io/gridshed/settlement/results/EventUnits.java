package io.gridshed.settlement.results;

import io.gridshed.cellstate.selection.Strata;
import io.gridshed.registry.device.RandomizationUnits;
import io.gridshed.settlement.verification.UnitSpan;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The devices that one event drew together. Thread-safe. */
final class EventUnits {
    private final RandomizationUnits units;
    private final boolean hasSharedHomes;
    private final Map<Integer, UnitSpan> groupSpansByRankKey = new ConcurrentHashMap<>();

    EventUnits(RandomizationUnits units, Strata strata) {
        this.units = units;
        hasSharedHomes = strata.hasSharedHomes();
    }

    /** Returns null for a device that was drawn by itself. */
    @Nullable
    UnitSpan findUnit(int deviceIndex) {
        if (units.isGrouped(deviceIndex)) {
            return groupSpansByRankKey.computeIfAbsent(units.getRankKey(deviceIndex), _ -> {
                RoaringBitmap members = units.findGroupDevices(deviceIndex);
                return new UnitSpan(members.first(), members.last());
            });
        }
        var members = new IntSummaryStatistics();
        if (hasSharedHomes) {
            units.getHomes().forEachMember(units.getHomes().getHomeNumber(deviceIndex), members);
        }
        return members.getCount() < 2 ? null : new UnitSpan(members.getMin(), members.getMax());
    }
}
