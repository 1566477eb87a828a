package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.centerstate.CellShares.RegionLoad;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class CellSharesTest {
    @Property(seed = "1", tries = 200)
    void sharesSumToTarget(
            @ForAll @LongRange(max = 100_000_000_000L) long targetWatts,
            @ForAll @DoubleRange(max = 1e10) double northWatts,
            @ForAll @DoubleRange(max = 1e10) double southWatts) {
        Map<String, Long> shares =
                CellShares.splitTarget(targetWatts, Map.of("north", northWatts, "south", southWatts, "west", 0.0));

        assertThat(shares.values()).allMatch(share -> share >= 0);
        assertThat(shares.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(targetWatts);
    }

    @Test
    void movesShareFromShortRegionButNotFromCutOffRegion() {
        var loads = Map.of(
                "north", new RegionLoad(1000, 500, 500, 0, true),
                "south", new RegionLoad(1000, 3500, 3500, 0, true),
                "east", new RegionLoad(700, 0, 0, 0, false));

        assertThat(CellShares.rebalanceShares(loads))
                .contains(new TreeMap<>(Map.of("north", 475L, "south", 1525L, "east", 700L)));
    }

    @Test
    void keepsSharesWhileEveryRegionHasHeadroomOrNoneHas() {
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(1000, 1100, 1100, 0, true),
                        "south",
                        new RegionLoad(1000, 9000, 9000, 0, true))))
                .isEmpty();
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(1000, 100, 100, 0, true),
                        "south",
                        new RegionLoad(1000, 900, 900, 0, true))))
                .isEmpty();
        assertThat(CellShares.rebalanceShares(Map.of("north", new RegionLoad(1000, 100, 100, 0, false))))
                .isEmpty();
    }

    @Test
    void movesShareThatARegionCannotHoldToTheEnd() {
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(1000, 5000, 600, 0, true),
                        "south",
                        new RegionLoad(1000, 5000, 3000, 0, true))))
                .contains(new TreeMap<>(Map.of("north", 570L, "south", 1430L)));
    }

    @Test
    void followsPresentCapacityIfNoRegionLastsToTheEnd() {
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(1000, 500, 0, 0, true),
                        "south",
                        new RegionLoad(1000, 3500, 0, 0, true))))
                .contains(new TreeMap<>(Map.of("north", 250L, "south", 1750L)));
    }

    @Test
    void movesNoShareForAnUnmeasuredPlan() {
        EventSpec spec = EventSpec.newBuilder().setTargetWatts(1000).build();
        RoundMeasurement measurement =
                RoundMeasurement.newBuilder().setCapacityWatts(5000).build();
        EventPlan.Builder plan = EventPlan.newBuilder().setExpectedCapacityWatts(600);
        var south = new RegionLoad(1000, 5000, 3000, 0, true);

        assertThat(CellShares.rebalanceShares(Map.of(
                        "north", RegionLoad.fromRound(1000, spec, measurement, plan.build(), true), "south", south)))
                .isPresent();
        plan.setUnmeasuredFraction(0.9);
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north", RegionLoad.fromRound(1000, spec, measurement, plan.build(), true), "south", south)))
                .isEmpty();
    }

    @Test
    void ignoresTheNoiseOfTightPlans() {
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(1000, 5000, 970, 0, true),
                        "south",
                        new RegionLoad(1000, 5000, 1030, 0, true))))
                .isEmpty();
    }

    @Test
    void takesShareFromRegionWithoutSpareDevicesOnlyOnce() {
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(6000, 6000, 6000, 0, true),
                        "south",
                        new RegionLoad(15_000, 25_000, 25_000, 0, true))))
                .contains(new TreeMap<>(Map.of("north", 5700L, "south", 15_300L)));
        assertThat(CellShares.rebalanceShares(Map.of(
                        "north",
                        new RegionLoad(5700, 5700, 6000, 300, true),
                        "south",
                        new RegionLoad(15_300, 25_000, 25_000, 0, true))))
                .isEmpty();
    }
}
