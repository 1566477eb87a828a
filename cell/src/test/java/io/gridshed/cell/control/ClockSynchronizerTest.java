package io.gridshed.cell.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.config.CellMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockSynchronizerTest {
    @Test
    void comparesWithOneCellOfEachOtherRegion() {
        var cellMap =
                new CellMap(CellMap.createCells(List.of("north", "south", "west"), Map.of("north", 3, "south", 2)));

        assertThat(ClockSynchronizer.listReferenceSites(cellMap, "north-a"))
                .containsExactly("center", "south-a", "west");
        assertThat(ClockSynchronizer.listReferenceSites(cellMap, "north-b"))
                .containsExactly("center", "south-b", "west");
        assertThat(ClockSynchronizer.listReferenceSites(cellMap, "west"))
                .containsExactly("center", "north-c", "south-b");
    }

    @Test
    void comparesWithABoundedNumberOfRegions() {
        CellMap cellMap = CellMap.ofSingleCells(
                IntStream.range(0, 16).mapToObj(index -> "r" + index).toList());

        assertThat(ClockSynchronizer.listReferenceSites(cellMap, "r13"))
                .containsExactly("center", "r14", "r15", "r0", "r1", "r2");
    }
}
