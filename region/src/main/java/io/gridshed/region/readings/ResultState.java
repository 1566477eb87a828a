package io.gridshed.region.readings;

import io.gridshed.core.results.proto.RegionResultEntry;
import io.gridshed.core.results.proto.ResultEntryOutcome;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;

/** The result versions, as a part of the readings log's state. The methods have the contracts of {@link StateMachine}. */
public interface ResultState {
    ResultEntryOutcome applyEntry(long index, RegionResultEntry entry);

    StateMachine.Snapshot captureSnapshot();

    void restoreSnapshot(Path directory) throws IOException;
}
