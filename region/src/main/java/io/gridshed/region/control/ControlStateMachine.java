package io.gridshed.region.control;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.ControlEntry;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Connects a {@link RegionStateMachine} to a replicated log. A snapshot is one file of length-delimited parts. */
public final class ControlStateMachine implements StateMachine {
    private static final String SNAPSHOT_FILE_NAME = "region-state.pb";

    private final RegionStateMachine state;

    public ControlStateMachine(RegionStateMachine state) {
        this.state = state;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        ControlEntry parsed = parseMessage(ControlEntry.parser(), entry, "The control log entry at index=" + index);
        return state.applyEntry(index, parsed).toByteArray();
    }

    @Override
    public Snapshot captureSnapshot() {
        Stream<SnapshotPart> parts = state.captureSnapshot();
        return directory -> MessageFiles.writeMessages(directory.resolve(SNAPSHOT_FILE_NAME), parts);
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        MessageFiles.readMessages(directory.resolve(SNAPSHOT_FILE_NAME), SnapshotPart.parser(), state::restoreSnapshot);
    }
}
