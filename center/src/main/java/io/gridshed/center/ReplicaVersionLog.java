package io.gridshed.center;

import com.google.protobuf.ByteString;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.results.VersionLog;
import io.gridshed.core.center.proto.CenterEntry;
import java.util.List;
import java.util.Optional;

/** Keeps the result versions in the center's log, as its extension. */
record ReplicaVersionLog(CenterReplica replica) implements VersionLog {
    @Override
    public byte[] appendEntry(byte[] entry) {
        return replica.appendEntry(CenterEntry.newBuilder().setExtension(ByteString.copyFrom(entry)));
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
