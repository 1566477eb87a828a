package io.gridshed.center;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.results.VersionLog;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.results.proto.EventVersionEntry;
import io.gridshed.core.results.proto.ResultEntryOutcome;
import java.util.List;
import java.util.Optional;

/** Keeps the result versions in the center's log. */
record ReplicaVersionLog(CenterReplica replica) implements VersionLog {
    @Override
    public ResultEntryOutcome appendEntry(EventVersionEntry entry) {
        byte[] outcome = replica.appendEntry(CenterEntry.newBuilder().setResultVersion(entry));
        return parseMessage(ResultEntryOutcome.parser(), outcome, "The outcome for event_id=" + entry.getEventId());
    }

    @Override
    public void awaitBarrier() {
        replica.awaitBarrier();
    }

    @Override
    public boolean isLeader() {
        return replica.isLeader();
    }

    @Override
    public int getMinVersion(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .orElseThrow()
                .getMinResultVersion();
    }

    @Override
    public Optional<List<String>> findRegions(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .map(event -> event.getSharesMap().keySet().stream().sorted().toList());
    }
}
