package io.gridshed.simulator.deterministic.log;

import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The snapshot of one log in a backup. It holds every entry that was committed before {@code startMillis}. */
public record LogBackup(long lastIndex, long startMillis, Path directory) {
    public void restoreInto(StateMachine stateMachine) {
        try {
            stateMachine.restoreSnapshot(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
