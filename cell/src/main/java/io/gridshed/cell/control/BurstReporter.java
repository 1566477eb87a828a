package io.gridshed.cell.control;

import com.google.common.collect.Comparators;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellListener;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.dispatch.RoundQueue;
import io.gridshed.server.node.CommandBursts;
import java.time.Duration;
import org.roaringbitmap.RoaringBitmap;

/** Pauses a node's background work from the moment at which its log announces many commands. The gateway's backlog extends the pause. */
public record BurstReporter(CommandBursts bursts) implements CellListener {
    /** Fewer commands take a node some milliseconds. */
    private static final int MIN_COMMAND_COUNT = 2000;

    /** Covers a first round, or a read barrier and the homes' round trip. */
    private static final Duration MIN_DURATION = Duration.ofMillis(500);

    private static final Duration MAX_DURATION = Duration.ofSeconds(2);
    private static final Duration DURATION_PER_COMMAND = Duration.ofNanos(2000);

    @Override
    public void handleShadowChange(RoaringBitmap deviceIndexes) {
        if (deviceIndexes.cardinalityExceeds(MIN_COMMAND_COUNT)) {
            bursts.startBurst(Comparators.min(
                    MAX_DURATION,
                    MIN_DURATION.plus(DURATION_PER_COMMAND.multipliedBy(deviceIndexes.getCardinality()))));
        }
    }

    @Override
    public void handleEventChange(CellEvent event) {
        if (EventPriorities.isEmergency(event.getSpec()) && RoundQueue.isChanged(event)) {
            bursts.startBurst(MIN_DURATION);
        }
    }
}
