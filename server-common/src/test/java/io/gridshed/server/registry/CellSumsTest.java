package io.gridshed.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CellSumsTest {
    private static final CellMap CELL_MAP = new CellMap(CellMap.createCells(List.of("north"), Map.of("north", 3)));
    private static final Set<String> ALL_CELLS = Set.copyOf(CELL_MAP.listCells());

    @Test
    void addsSamplingErrorsInQuadratureAndUnobservedShedLinearly() {
        RegionEventStatus region = sumCells(
                describeCell("north-a", measureShed(10_000_000, 300_000, 100_000)),
                describeCell("north-b", measureShed(20_000_000, 400_000, 200_000)),
                describeCell("north-c", null));

        assertThat(region.measuredMw()).isEqualTo(30);
        assertThat(region.marginMw()).isEqualTo(1.28);
        assertThat(region.unobservedMw()).isEqualTo(0.3);
        assertThat(region.selectedCount()).isEqualTo(200);
        assertThat(region.cells()).map(RegionEventStatus::cell).containsExactly("north-a", "north-b", "north-c");
        assertThat(region.cells()).map(RegionEventStatus::region).containsOnly("north");
    }

    @Test
    void reportsNoShedForARegionWhileOneCellIsMissingOrUnmeasured() {
        RegionEventStatus measured = describeCell("north-a", measureShed(10_000_000, 300_000, 0));
        RegionEventStatus idle = describeCell("north-c", null);

        RegionEventStatus partial = sumCells(measured, idle);

        assertThat(partial.measuredMw()).isNull();
        assertThat(partial.marginMw()).isNull();
        assertThat(partial.missingCells()).containsExactly("north-b");
        assertThat(sumCells(measured, describeCell("north-b", RoundMeasurement.newBuilder()), idle)
                        .measuredMw())
                .isNull();
    }

    @Test
    void keepsARegionActiveWhileOneCellRuns() {
        var cancelled = createStatus().setIsCancelledLocally(true).setCancelMillis(1);
        cancelled.getSpecBuilder().setIsCancelled(true);

        RegionEventStatus region = sumCells(
                RegionViews.describeEvent("north-a", cancelled.build()),
                describeCell("north-b", null),
                RegionViews.describeEvent("north-c", cancelled.build()));

        assertThat(region.state()).isEqualTo(EventState.ACTIVE);
        assertThat(region.isCancelledLocally()).isFalse();
    }

    private static RegionEventStatus sumCells(RegionEventStatus... cells) {
        return Iterables.getOnlyElement(CellSums.sumStatuses(List.of(cells), ALL_CELLS, CELL_MAP));
    }

    private static RoundMeasurement.Builder measureShed(
            double watts, double standardErrorWatts, double unobservedWatts) {
        return RoundMeasurement.newBuilder()
                .setShedWatts(watts)
                .setStandardErrorWatts(standardErrorWatts)
                .setUnobservedWatts(unobservedWatts);
    }

    /** @param measurement null for a cell that has selected no device */
    private static RegionEventStatus describeCell(String cell, RoundMeasurement.Builder measurement) {
        var status = createStatus();
        return RegionViews.describeEvent(
                cell,
                (measurement == null ? status : status.setSelectedCount(100).setCurrentMeasurement(measurement))
                        .build());
    }

    private static io.gridshed.server.cell.proto.RegionEventStatus.Builder createStatus() {
        return io.gridshed.server.cell.proto.RegionEventStatus.newBuilder()
                .setSpec(EventSpec.newBuilder().setEndMillis(60_000))
                .setRegionTimeMillis(30_000);
    }
}
