package io.gridshed.cell.readings;

import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;

/** The result versions, as a part of the readings log's state. The methods have the contracts of {@link StateMachine}. */
public interface ResultState {
    ResultEntryOutcome applyEntry(long index, RegionResultEntry entry);

    StateMachine.Snapshot captureSnapshot();

    void restoreSnapshot(Path directory) throws IOException;
}
