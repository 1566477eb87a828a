package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.protocol.credential.DeviceKeyDeriver;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates between the regions that operators name and the cells that logs, state machines and RPCs name. A request expands its
 * regions here before the commit, and a view groups its cells here after the read. Immutable.
 *
 * <p>A region of one cell has that cell's name. A region that has grown from one cell shares its name with its first cell.
 */
public final class CellMap {
    /** A cell with more devices still works, but misses the targets for reach time and results. */
    public static final int MAX_CELL_DEVICE_COUNT = 2_500_000;

    private static final int LETTER_COUNT = 26;

    private final ImmutableMap<String, String> regionByCell;
    private final ImmutableListMultimap<String, String> cellsByRegion;

    public CellMap(List<CellConfig> cells) {
        regionByCell = cells.stream().collect(ImmutableMap.toImmutableMap(CellConfig::name, CellConfig::region));
        cellsByRegion = regionByCell.asMultimap().inverse().entries().stream()
                .collect(ImmutableListMultimap.toImmutableListMultimap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the map in which each of {@code regions} is one cell. */
    public static CellMap ofSingleCells(List<String> regions) {
        return new CellMap(createCells(regions, Map.of()));
    }

    /** Returns the cells of new regions. A region that {@code cellCounts} lacks gets one. */
    public static List<CellConfig> createCells(List<String> regions, Map<String, Integer> cellCounts) {
        cellCounts.forEach((region, cellCount) -> {
            checkArgument(
                    regions.contains(region), "a cell count names region=%s, which is not one of %s", region, regions);
            checkArgument(
                    cellCount >= 1 && cellCount <= DeviceKeyDeriver.MAX_REGION_COUNT,
                    "region %s: the cell count %s must be from 1 to %s",
                    region,
                    cellCount,
                    DeviceKeyDeriver.MAX_REGION_COUNT);
        });
        return regions.stream()
                .flatMap(region -> cellCounts.getOrDefault(region, 1) == 1
                        ? Stream.of(new CellConfig(region, region))
                        : IntStream.range(0, cellCounts.getOrDefault(region, 1))
                                .mapToObj(index -> new CellConfig(formatCellName(region, index), region)))
                .toList();
    }

    /** Returns the first default name for a further cell of {@code region} that no cell or region has. */
    public String proposeCellName(String region) {
        return IntStream.iterate(listCells(region).size(), index -> index + 1)
                .mapToObj(index -> formatCellName(region, index))
                .filter(name -> !regionByCell.containsKey(name) && !cellsByRegion.containsKey(name))
                .findFirst()
                .orElseThrow();
    }

    /** The suffixes are a to z, and then aa, ab and so on. */
    private static String formatCellName(String region, int index) {
        String prefix = index < LETTER_COUNT ? "" : Character.toString('a' + index / LETTER_COUNT - 1);
        return region + "-" + prefix + Character.toString('a' + index % LETTER_COUNT);
    }

    public List<String> listRegions() {
        return cellsByRegion.keySet().asList();
    }

    /** Returns the regions of {@code cells}, sorted and distinct. */
    public List<String> listRegions(Collection<String> cells) {
        return cells.stream().map(this::getRegion).distinct().sorted().toList();
    }

    /** Returns the regions of {@code cells} that have none of {@code otherCells}, sorted. */
    public List<String> listRegionsExcept(Collection<String> cells, Collection<String> otherCells) {
        List<String> otherRegions = listRegions(otherCells);
        return listRegions(cells).stream()
                .filter(region -> !otherRegions.contains(region))
                .toList();
    }

    /** Returns all cells, in the order of the configuration. */
    public List<String> listCells() {
        return regionByCell.keySet().asList();
    }

    /** @throws InvalidInputException if the cluster has no such region */
    public List<String> listCells(String region) {
        if (!cellsByRegion.containsKey(region)) {
            throw new InvalidInputException("unknown region '" + region + "'; expected one of " + listRegions());
        }
        return cellsByRegion.get(region);
    }

    /** @throws InvalidInputException if the cluster lacks one of {@code regions} */
    public List<String> listCells(Collection<String> regions) {
        return regions.stream().flatMap(region -> listCells(region).stream()).toList();
    }

    /** Returns the region of {@code cell}. Any other text, such as the empty string or the center's name, stands for itself. */
    public String getRegion(String cell) {
        return regionByCell.getOrDefault(cell, cell);
    }

    /** Returns whether {@code region} has several cells. */
    public boolean isSplit(String region) {
        return cellsByRegion.get(region).size() > 1;
    }

    public boolean hasSplitRegion() {
        return regionByCell.size() > cellsByRegion.keySet().size();
    }

    /** Returns {@code cell} if its region has several. The operator API names no other cell. */
    public @Nullable String findVisibleName(String cell) {
        return isSplit(getRegion(cell)) ? cell : null;
    }

    /** Returns those of {@code cells} whose region has several, sorted. */
    public List<String> listVisibleNames(Collection<String> cells) {
        return cells.stream()
                .filter(cell -> isSplit(getRegion(cell)))
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the cells that {@link #listRegions(Collection)} and {@link #listVisibleNames} have turned into the arguments. */
    public List<String> listNamedCells(Collection<String> regions, Collection<String> visibleNames) {
        return Stream.concat(regions.stream().filter(region -> !isSplit(region)), visibleNames.stream())
                .distinct()
                .sorted()
                .toList();
    }

    public <V> SortedMap<String, SortedMap<String, V>> groupByRegion(Map<String, V> valuesByCell) {
        SortedMap<String, SortedMap<String, V>> groups = new TreeMap<>();
        valuesByCell.forEach((cell, value) ->
                groups.computeIfAbsent(getRegion(cell), _ -> new TreeMap<>()).put(cell, value));
        return groups;
    }

    public <V> SortedMap<String, V> sumByRegion(Map<String, V> valuesByCell, BinaryOperator<V> add) {
        SortedMap<String, V> sums = new TreeMap<>();
        valuesByCell.forEach((cell, value) -> sums.merge(getRegion(cell), value, add));
        return sums;
    }

    /**
     * Returns {@code name} if a cell has it, for an administrator's or auditor's request about one cell.
     *
     * @throws InvalidInputException that lists the cells, if {@code name} is only that of a region
     */
    public String requireCell(String name) {
        return regionByCell.containsKey(name) ? name : resolveCell(name);
    }

    /** As {@link #resolveCell(String, String)}, for a name that may also be a cell's. */
    public String resolveCell(String name) {
        return resolveCell(name, null);
    }

    /**
     * Returns the one cell that a request addresses, for a route that cannot sum.
     *
     * @param name a region or, unless a region has that name, a cell
     * @param cell one of the cells of {@code name}, or null
     * @throws InvalidInputException that lists the cells, if {@code name} has several and {@code cell} is none of them
     */
    public String resolveCell(String name, @Nullable String cell) {
        List<String> cells =
                regionByCell.containsKey(name) && !cellsByRegion.containsKey(name) ? List.of(name) : listCells(name);
        if (cell == null && cells.size() == 1) {
            return cells.getFirst();
        }
        if (cell == null || !cells.contains(cell)) {
            throw new InvalidInputException(
                    "region=%s has cells=%s, and this request cannot sum them. Name one of them as the cell."
                            .formatted(name, cells));
        }
        return cell;
    }

    /** Names the regions of {@code cells} in a message, and the cells too where a region has several. */
    public String describeCells(Collection<String> cells) {
        List<String> visibleNames = listVisibleNames(cells);
        return "regions=" + listRegions(cells) + (visibleNames.isEmpty() ? "" : " (cells=" + visibleNames + ")");
    }
}
