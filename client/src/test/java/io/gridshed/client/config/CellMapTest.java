package io.gridshed.client.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellMapTest {
    /** The region north has grown from one cell, and so shares its name with that cell. */
    private static final CellMap GROWN = new CellMap(List.of(
            new CellConfig("north", "north"), new CellConfig("south", "south"), new CellConfig("north-b", "north")));

    private static final RegionConfig NORTH = new RegionConfig("north", ZoneOffset.UTC, List.of());
    private static final RegionConfig SOUTH = new RegionConfig("south", ZoneOffset.UTC, List.of());

    @Test
    void namesNewCellsAfterTheirRegion() {
        var cellMap = new CellMap(CellMap.createCells(List.of("north", "south"), Map.of("north", 28)));

        assertThat(cellMap.listCells())
                .startsWith("north-a", "north-b")
                .endsWith("north-z", "north-aa", "north-ab", "south");
        assertThat(cellMap.proposeCellName("south")).isEqualTo("south-b");
        assertThat(GROWN.proposeCellName("north")).isEqualTo("north-c");
    }

    @Test
    void resolvesNoRegionOfSeveralCellsToOneOfThem() {
        assertThatThrownBy(() -> GROWN.resolveCell("north")).hasMessageContaining("cells=[north, north-b]");
        assertThatThrownBy(() -> GROWN.resolveCell("north", "south")).hasMessageContaining("cells=[north, north-b]");
        assertThatThrownBy(() -> GROWN.listCells("north-b")).hasMessageContaining("unknown region 'north-b'");
        assertThat(GROWN.resolveCell("north", "north")).isEqualTo("north");
        assertThat(GROWN.resolveCell("north-b")).isEqualTo("north-b");
        assertThat(GROWN.resolveCell("south")).isEqualTo("south");
    }

    @Test
    void listsARegionAsEffectiveOnlyOnceEveryCellConcernedIs() {
        assertThat(groupResponse(List.of("north", "south"), List.of("north-b"), List.of()))
                .returns(List.of("south"), OperationResponse::effectiveRegions)
                .returns(List.of("north"), OperationResponse::pendingRegions)
                .returns(List.of("north", "south"), response -> response.listEffectiveCells(GROWN))
                .returns(List.of("north-b"), response -> response.listPendingCells(GROWN));
        assertThat(groupResponse(List.of("north-b"), List.of(), List.of("north")))
                .returns(List.of(), OperationResponse::effectiveRegions)
                .returns(List.of("north"), OperationResponse::refusedRegions)
                .returns(List.of("north"), OperationResponse::refusedCells);
        assertThat(groupResponse(List.of("north-b"), List.of(), List.of()).effectiveRegions())
                .containsExactly("north");
    }

    @Test
    void writesCellsOnlyIfARegionHasSeveral() throws IOException {
        ClusterConfig single = createConfig(CellMap.createCells(List.of("north", "south"), Map.of()));
        ClusterConfig split = createConfig(CellMap.createCells(List.of("north", "south"), Map.of("north", 2)));

        assertThat(Mappers.YAML.writeValueAsString(List.of(single, single.getTopology())))
                .doesNotContain("cells");
        assertThat(Mappers.YAML.readValue(Mappers.YAML.writeValueAsString(split), ClusterConfig.class))
                .isEqualTo(split);
        assertThat(split.getCellIndex("south")).isEqualTo(2);
        assertThat(split.getRegionOfCell("north-b")).isEqualTo(NORTH);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            north-a=north south=south              | region north has cells=[north-a], but needs
            north=north                            | region south has cells=[], but needs
            north=north south=south west=west      | cell west: region=west is not listed
            a=north south=north b=south c=south    | cell south of region=north has the name of another region
            a=north a=north south=south            | is listed twice
            """)
    void refusesInconsistentCells(String cells, String expectedMessage) {
        List<CellConfig> parsed = Splitter.on(' ')
                .splitToStream(cells)
                .map(cell ->
                        new CellConfig(cell.substring(0, cell.indexOf('=')), cell.substring(cell.indexOf('=') + 1)))
                .toList();

        assertThatThrownBy(() -> createConfig(parsed)).hasMessageContaining(expectedMessage);
    }

    private static OperationResponse groupResponse(List<String> effective, List<String> pending, List<String> refused) {
        return new OperationResponse(Outcome.PENDING, "key", null, null, null, effective, pending, refused)
                .groupByRegion(GROWN);
    }

    private static ClusterConfig createConfig(List<CellConfig> cells) {
        List<NodeConfig> nodes = Stream.concat(
                        Stream.of(ClusterConfig.CENTER), cells.stream().map(CellConfig::name))
                .map(site -> new NodeConfig(site + "-1", site, NodeConfig.Role.VOTER, site, site, site, 7400))
                .toList();
        return new ClusterConfig(
                ClusterConfig.FORMAT_VERSION, 300, List.of(NORTH, SOUTH), cells, nodes, Map.of(), List.of(), 0);
    }
}
