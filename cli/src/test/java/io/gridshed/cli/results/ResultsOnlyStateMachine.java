package io.gridshed.cli.results;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.cell.results.ResultStore;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;

/** The state of a readings log that has only result entries, for regions whose readings a test supplies. */
record ResultsOnlyStateMachine(ResultStore store) implements StateMachine {
    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        return store.applyEntry(
                        index,
                        parseMessage(ReadingsEntry.parser(), entry, "The entry").getResult())
                .toByteArray();
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        return store.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        store.restoreSnapshot(directory);
    }
}
