package io.gridshed.center;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.results.VersionLog;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.results.EventVersionEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.ArchiveScope;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Keeps the result versions in the center's log. */
public record ReplicaVersionLog(CenterReplica replica) implements VersionLog {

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
    public void awaitArchived(ArchiveScope scope) {
        replica.awaitArchived(scope);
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
    public Optional<MethodChange> findNewestMethodChange(String eventId) {
        // A long detail is truncated, and then is not valid JSON.
        Pattern detailPrefix =
                Pattern.compile("^" + Pattern.quote("[" + new TextNode(eventId) + ",{\"method\":\"") + "([^\"]+)\"");
        return replica.readCurrentState(state -> state.getAuditLog().streamEarlierRecords(Long.MAX_VALUE))
                .filter(record -> record.getAction().equals(METHOD_CHANGE_ACTION)
                        && record.getRefusal().isEmpty())
                .flatMap(record -> detailPrefix
                        .matcher(record.getDetail())
                        .results()
                        .map(match -> new MethodChange(match.group(1), record.getSequence())))
                .findFirst();
    }

    @Override
    public Optional<List<String>> findRegions(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .map(event -> event.getSharesMap().keySet().stream().sorted().toList());
    }
}
