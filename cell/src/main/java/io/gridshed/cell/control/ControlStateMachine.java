package io.gridshed.cell.control;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.server.store.RecordStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Connects a {@link CellStateMachine} to a replicated log. A snapshot is a file of length-delimited parts, and the record store. */
public final class ControlStateMachine implements StateMachine {
    private static final String SNAPSHOT_FILE_NAME = "region-state.pb";

    private final CellStateMachine state;

    private final RecordStorage storage;

    /** Keeps the whole state in the heap. */
    public ControlStateMachine(CellStateMachine state) {
        this.state = state;
        storage = RecordStorage.IN_MEMORY;
    }

    /** @param state has applied no entry */
    public ControlStateMachine(CellStateMachine state, RecordStorage storage) {
        this.state = state;
        this.storage = storage;
        state.initializeState(storage.createStore());
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        ControlEntry parsed = parseMessage(ControlEntry.parser(), entry, "The control log entry at index=" + index);
        return state.applyEntry(index, parsed).toByteArray();
    }

    @Override
    public Snapshot captureSnapshot() {
        Stream<SnapshotPart> parts = state.captureSnapshot();
        Snapshot records = storage.captureSnapshot();
        return directory -> {
            records.writeTo(directory);
            MessageFiles.writeMessages(directory.resolve(SNAPSHOT_FILE_NAME), parts);
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        RecordStore store = storage.restoreStore(directory);
        MessageFiles.readMessages(
                directory.resolve(SNAPSHOT_FILE_NAME),
                SnapshotPart.parser(),
                parts -> state.restoreSnapshot(parts, store));
    }
}
