package io.gridshed.region.readings;

import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stands in for the results state machine. It keeps its last entry and returns the entry's index. */
final class LastEntryStateMachine implements StateMachine {
    byte[] lastEntry = {};

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        lastEntry = entry;
        return new byte[] {(byte) index};
    }

    @Override
    public Snapshot captureSnapshot() {
        byte[] entry = lastEntry;
        return target -> Files.write(target.resolve("entry"), entry);
    }

    @Override
    public void restoreSnapshot(Path source) throws IOException {
        lastEntry = Files.readAllBytes(source.resolve("entry"));
    }
}
