package io.gridshed.cell.readings;

import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stands in for the result versions. It keeps its last entry, and returns the entry's index as the rejection. */
final class LastEntryStateMachine implements ResultState {
    RegionResultEntry lastEntry = RegionResultEntry.getDefaultInstance();

    @Override
    public ResultEntryOutcome applyEntry(long index, RegionResultEntry entry) {
        lastEntry = entry;
        return ResultEntryOutcome.newBuilder()
                .setRejection(Long.toString(index))
                .build();
    }

    @Override
    public StateMachine.Snapshot captureSnapshot() {
        byte[] entry = lastEntry.toByteArray();
        return target -> Files.write(target.resolve("entry"), entry);
    }

    @Override
    public void restoreSnapshot(Path source) throws IOException {
        lastEntry = RegionResultEntry.parseFrom(Files.readAllBytes(source.resolve("entry")));
    }
}
