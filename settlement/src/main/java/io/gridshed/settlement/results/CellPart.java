package io.gridshed.settlement.results;

import org.jspecify.annotations.Nullable;

/** One cell's part of an event's result. It is the whole of its region's only if {@link #cell} is null. */
public interface CellPart {
    /** Returns the region that operators name. */
    String region();

    /** Returns null if the region had only one cell, which then has its name. */
    @Nullable
    String cell();

    /** Returns the site that signs and stores this part. */
    default String resolveCell() {
        String cell = cell();
        return cell == null ? region() : cell;
    }

    /** Returns {@code north}, or {@code north/north-b} for one of several cells. */
    default String formatQualifiedName() {
        return formatQualifiedName(region(), cell());
    }

    static String formatQualifiedName(String region, @Nullable String cell) {
        return cell == null ? region : region + "/" + cell;
    }

    /** Returns {@code region=north}, or {@code cell=north-b} for one of several cells. */
    default String describeSite() {
        return cell() == null ? "region=" + region() : "cell=" + cell();
    }
}
