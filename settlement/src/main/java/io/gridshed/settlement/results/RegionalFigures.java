package io.gridshed.settlement.results;

import io.gridshed.settlement.verification.VerificationParameters;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one method computes for one cell's share of an event. */
public sealed interface RegionalFigures extends CellPart permits RegionalManifest, RegionalView {

    VerificationParameters parameters();

    ResultTotals totals();

    /** Returns null in method version 1. */
    @Nullable
    IntervalSeries intervals();

    /** Returns null unless the totals lack a part of the event. */
    @Nullable
    LostPeriod lostPeriod();

    /**
     * Groups {@code parts} by region. The cells of {@code incompleteRegions} stay apart, under their {@linkplain #formatQualifiedName
     * qualified names}, so that their sum cannot pass for the region's.
     */
    static SortedMap<String, List<RegionalFigures>> groupByRegion(
            List<? extends RegionalFigures> parts, List<String> incompleteRegions) {
        return parts.stream()
                .collect(Collectors.groupingBy(
                        part -> part.getGroupName(incompleteRegions), TreeMap::new, Collectors.toList()));
    }

    /** Returns the key of this part in {@link #groupByRegion}. */
    default String getGroupName(List<String> incompleteRegions) {
        return incompleteRegions.contains(region()) ? formatQualifiedName() : region();
    }

    /** Returns the totals of each region that lacks no cell, or null if each of {@code parts} is a whole region's. */
    static @Nullable SortedMap<String, ResultTotals> sumRegions(
            List<? extends RegionalFigures> parts, List<String> incompleteRegions) {
        if (parts.stream().allMatch(part -> part.cell() == null)) {
            return null;
        }
        SortedMap<String, ResultTotals> totalsByRegion = new TreeMap<>();
        groupByRegion(
                        parts.stream()
                                .filter(part -> !incompleteRegions.contains(part.region()))
                                .toList(),
                        List.of())
                .forEach((region, cells) -> totalsByRegion.put(region, sumTotals(cells)));
        return totalsByRegion;
    }

    static ResultTotals sumTotals(List<? extends RegionalFigures> parts) {
        return parts.size() == 1
                ? parts.getFirst().totals()
                : ResultTotals.sumTotals(
                        parts.stream().map(RegionalFigures::totals).toList());
    }
}
