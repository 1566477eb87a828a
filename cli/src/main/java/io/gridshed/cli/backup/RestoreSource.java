package io.gridshed.cli.backup;

import io.gridshed.archive.LogRestorer;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.nio.file.Path;

/** Where the logs of a restore come from. */
interface RestoreSource {
    /** Throws unless this source may replace the log whose archive is {@code archive}. It is called for all logs before any is loaded. */
    void checkLog(String site, LogKind log, LogRestorer archive) throws IOException;

    /**
     * Gives the empty {@code stateMachine} its state, and returns an index above that of its last entry.
     *
     * @param directory an empty one, for files that the state machine may link to
     */
    long loadLog(String site, LogKind log, LogRestorer archive, StateMachine stateMachine, Path directory)
            throws IOException;

    /** Turns a loaded control state into that of a cell that awaits its rebuild. */
    void detachCell(String region, CellStateMachine state, long logIndex);

    /** Returns whether the source lacks changes that the archive would have, such as key rotations. */
    default boolean isBackup() {
        return false;
    }

    /** Returns whether the operator has accepted the loss of what the source lacks. */
    default boolean acceptsDataLoss() {
        return false;
    }
}
