package io.gridshed.center;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.results.VersionLog;
import io.gridshed.client.format.Mappers;
import io.gridshed.core.center.proto.AuditRecord;
import io.gridshed.core.center.proto.CenterEntry;
import io.gridshed.core.results.proto.EventVersionEntry;
import io.gridshed.core.results.proto.ResultEntryOutcome;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Keeps the result versions in the center's log. */
record ReplicaVersionLog(CenterReplica replica) implements VersionLog {
    private static final int AUDIT_BATCH_SIZE = 1000;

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
    public Optional<String> findRequestedMethod(String eventId) {
        int recordCount = replica.readCurrentState(state -> state.getAuditLog().countRecordsUpTo(Long.MAX_VALUE));
        return IntStream.iterate(recordCount, endIndex -> endIndex > 0, endIndex -> endIndex - AUDIT_BATCH_SIZE)
                .mapToObj(endIndex -> replica.readState(state -> state.getAuditLog()
                        .listRecords(Math.max(0, endIndex - AUDIT_BATCH_SIZE), Math.min(endIndex, AUDIT_BATCH_SIZE))))
                .flatMap(records -> records.reversed().stream())
                .filter(record -> record.getAction().equals(METHOD_CHANGE_ACTION)
                        && record.getRefusal().isEmpty())
                .map(ReplicaVersionLog::parseArguments)
                .filter(arguments -> arguments.path(0).asText().equals(eventId))
                .map(arguments -> arguments.path(1).path("method").asText())
                .findFirst();
    }

    /** The limits of an event's identifier and of a reason keep this detail from being truncated. */
    private static JsonNode parseArguments(AuditRecord record) {
        try {
            return Mappers.JSON.readTree(record.getDetail());
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<List<String>> findRegions(String eventId) {
        return replica.readState(state -> state.getEvents().findEvent(eventId))
                .map(event -> event.getSharesMap().keySet().stream().sorted().toList());
    }
}
