package io.gridshed.region.readings;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LeadershipListener;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The readings log as the verifier sees it: the same indexes, with entries that reach the results state machine. */
record ResultsLog(ReplicatedLog readingsLog) implements ReplicatedLog {
    @Override
    public CompletableFuture<AppliedEntry> appendEntry(byte[] entry) {
        return readingsLog.appendEntry(ReadingsStateMachine.createEntry()
                .setResultsEntry(UnsafeByteOperations.unsafeWrap(entry))
                .build()
                .toByteArray());
    }

    @Override
    public CompletableFuture<Long> readBarrier() {
        return readingsLog.readBarrier();
    }

    @Override
    public CompletableFuture<Void> awaitReady() {
        return readingsLog.awaitReady();
    }

    @Override
    public LogStatus getStatus() {
        return readingsLog.getStatus();
    }

    @Override
    public void addLeadershipListener(LeadershipListener listener) {
        readingsLog.addLeadershipListener(listener);
    }

    @Override
    public CompletableFuture<Long> exportSnapshot(Path directory) {
        return readingsLog.exportSnapshot(directory);
    }

    @Override
    public CompletableFuture<Void> transferLeadership() {
        return readingsLog.transferLeadership();
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<LogPeer> members) {
        return readingsLog.changeMembers(members);
    }

    /** Does nothing, because {@link RegionReadings} owns the log. */
    @Override
    public void close() {}
}
