package io.gridshed.center.devices;

import com.google.common.collect.Iterables;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the cells that must get no device yet. A cell that is cut off since before a sibling was added takes itself and the earlier
 * cells for the whole region, so its own API would acknowledge a cancel or an exemption that the new cell's devices lack.
 */
final class UnannouncedCells {
    /** A reachable cell confirms a topology well within this time, and a placement lasts for good. */
    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(5);

    private UnannouncedCells() {}

    /** Returns those of the {@code cells} of one region that have no device, and that a running one of them may not know. */
    static Set<String> findCells(CenterReplica replica, List<String> cells) {
        replica.awaitCondition(
                DELIVERY_TIMEOUT, state -> findCells(state, cells).isEmpty());
        return replica.readState(state -> findCells(state, cells));
    }

    private static Set<String> findCells(CenterState state, List<String> cells) {
        int firstOutdatedIndex = Iterables.indexOf(
                cells,
                cell -> !state.getCells().getCell(cell).getCellId().isEmpty()
                        && state.getOutbox().hasTopologyChange(cell));
        // A cell knows those before it from its own configuration.
        return firstOutdatedIndex < 0
                ? Set.of()
                : cells.stream()
                        .skip(firstOutdatedIndex + 1L)
                        .filter(cell -> state.getDirectory().countDevices(cell) == 0)
                        .collect(Collectors.toSet());
    }
}
