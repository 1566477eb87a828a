package io.gridshed.center.markets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.registry.device.OwnershipPeriods;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MeterRegionsTest {
    private static final ImmutableRangeSet<Long> ALL_TIMES = ImmutableRangeSet.of(Range.atLeast(0L));

    @Test
    void followsTheMoveOfAHome() {
        var list = OwnershipPeriods.createFirstPeriod("north").list().toBuilder();
        list.addPeriodsBuilder().setRegion("south").setStartMillis(1000);
        var regions = new MeterRegions(Set.of("north", "south"));

        regions.addDevice(ALL_TIMES, new OwnershipPeriods(list.build()));

        assertThat(regions.listExcludedTimes("south"))
                .extracting(TimeRange::getStartMillis, TimeRange::getEndMillis)
                .containsExactly(tuple(0L, 1000L));
        assertThat(regions.listExcludedTimes("north"))
                .extracting(TimeRange::getStartMillis, TimeRange::getEndMillis)
                .containsExactly(tuple(1000L, Long.MAX_VALUE));
        assertThat(regions.isSplit(Range.closedOpen(0L, 2000L))).isFalse();
    }

    @Test
    void selectsTheFirstDeviceInARegionOfTheEvent() {
        var regions = new MeterRegions(Set.of("south", "west"));

        for (String region : new String[] {"north", "south", "west"}) {
            regions.addDevice(ALL_TIMES, OwnershipPeriods.createFirstPeriod(region));
        }

        assertThat(regions.listExcludedTimes("south")).isEmpty();
        assertThat(regions.listExcludedTimes("west"))
                .extracting(TimeRange::getStartMillis, TimeRange::getEndMillis)
                .containsExactly(tuple(0L, Long.MAX_VALUE));
        assertThat(regions.isSplit(Range.closedOpen(0L, 2000L))).isTrue();
    }
}
