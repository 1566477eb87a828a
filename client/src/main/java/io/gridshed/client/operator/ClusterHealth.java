package io.gridshed.client.operator;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regions as one center node sees them, at most a few seconds old. */
public record ClusterHealth(String nodeId, @Nullable String centerLeaderId, List<Region> regions) {
    public enum CellState {
        READY,
        /** Cut off from the center, or without a quorum. */
        UNREACHABLE,
        /** The cell answers and is about to get its epoch. */
        STARTING,
        /** The cell is not the one that the center registered. */
        NEEDS_REBUILD,
        REBUILDING,
        /** The cell lacks entries that it had confirmed. */
        CELL_ROLLED_BACK,
        /** The center lacks changes that it had delivered to the cell. */
        CENTER_ROLLED_BACK
    }

    /**
     * One region. Its counts are from {@code lastContact}, and absent if it has never answered. A region of several cells has their sums, the
     * state of the one that most needs attention, and no epoch.
     *
     * @param detail why the region is not ready, or which cell is too large
     * @param cell present in the elements of {@code cells}
     * @param cells empty if the region has one cell
     * @param pendingChangeCount registry changes that the region has yet to confirm
     * @param pendingEventIds events whose newest revision the region has yet to confirm
     */
    public record Region(
            String region,
            ZoneId timeZone,
            CellState state,
            @Nullable String detail,
            @Nullable Instant lastContact,
            @Nullable Long epoch,
            @Nullable Integer deviceCount,
            @Nullable Integer onlineCount,
            @Nullable Integer exemptCount,
            @Nullable Integer optedOutCount,
            int pendingChangeCount,
            List<String> pendingEventIds,
            @Nullable String cell,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Region> cells) {
        /** Returns the name of the cell that an element of {@link #listCells} describes. */
        @JsonIgnore
        public String getCellName() {
            return requireNonNullElse(cell, region);
        }
    }

    public List<Region> listCells() {
        return regions.stream()
                .flatMap(region -> region.cells().isEmpty() ? Stream.of(region) : region.cells().stream())
                .toList();
    }
}
