package io.gridshed.core.center;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.OperatorRequest;
import io.gridshed.core.center.proto.SnapshotRecord;
import io.gridshed.core.center.proto.TokenRecord;
import io.gridshed.core.region.proto.RecoveryRecord;
import io.gridshed.core.region.proto.RegistryChange;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Sends the cells the state that no region needs but a restored center would lack, and merges it back: refusals, decisions on
 * events, issued tokens, and OpenADR programs and events.
 */
final class RecoveryRecords {
    private final CenterState center;
    private final long nowMillis;

    RecoveryRecords(CenterState center, long nowMillis) {
        this.center = center;
        this.nowMillis = nowMillis;
    }

    /**
     * Sends what {@code request} has changed. The decision comes last, so a cell that has it also has the rest.
     *
     * @param changedObjects the OpenADR objects as the request left them
     */
    void sendRecords(OperatorRequest request, Decision decision, List<OpenAdrObject> changedObjects) {
        Collection<String> regions = center.getCells().getRegions();
        for (EventRecord event : decision.getEventsList()) {
            sendRecord(
                    regions,
                    "",
                    "event " + event.getEventId(),
                    SnapshotRecord.newBuilder()
                            .setEvent(center.getEvents()
                                    .findEvent(event.getEventId())
                                    .orElseThrow()));
        }
        List<OpenAdrObject> objects = changedObjects.stream()
                .filter(object -> object.getType() != OpenAdrObject.Type.TYPE_REPORT)
                .toList();
        objects.forEach(object -> sendObject(regions, object));
        if (request.hasIssueToken() && !decision.hasRefusal()) {
            sendToken(regions, request.getIssueToken());
        }
        // A registry change can be lost although another region has its decision, whose replay would then acknowledge
        // it.
        boolean isRecoverable = decision.hasRefusal()
                || decision.getEventsCount() > 0
                || request.hasCancelEvents()
                || request.hasIssueToken()
                || !objects.isEmpty();
        // No client replays the center's own requests.
        if (isRecoverable && !request.getTokenId().isEmpty()) {
            sendRecord(
                    regions,
                    decision.getRequestId(),
                    "decision " + decision.getRequestId(),
                    SnapshotRecord.newBuilder().setDecision(reduceDecision(decision)));
        }
    }

    /** A replay describes an event only if it is the only one. Of several, whose scopes can be large, it reads the progress. */
    private static Decision reduceDecision(Decision decision) {
        if (decision.getEventsCount() <= 1) {
            return decision;
        }
        Decision.Builder reduced = decision.toBuilder().clearEvents();
        decision.getEventsList()
                .forEach(event -> reduced.addEventsBuilder()
                        .setEventId(event.getEventId())
                        .setRevision(event.getRevision())
                        .setIsCancelled(event.getIsCancelled())
                        .putAllShares(event.getSharesMap()));
        return reduced.build();
    }

    /** Sends the tokens and the unfinished OpenADR objects to a cell that has lost its records. */
    void sendCurrentRecords(String region) {
        center.getPolicies().listTokens().stream()
                .filter(token -> !token.getRole().isEmpty())
                .forEach(token -> sendToken(List.of(region), token));
        center.getOpenAdr().listAllObjects().stream()
                .filter(object -> object.getType() == OpenAdrObject.Type.TYPE_PROGRAM
                        || center.getEvents()
                                .findEvent(OpenAdrTable.getEventId(object))
                                .filter(event -> nowMillis < event.getEndMillis())
                                .isPresent())
                .forEach(object -> sendObject(List.of(region), object));
    }

    private void sendToken(Collection<String> regions, TokenRecord token) {
        sendRecord(
                regions,
                "",
                "token " + token.getTokenId(),
                SnapshotRecord.newBuilder().setToken(token));
    }

    /** An object can be large and changes at each step, so only its newest version waits for a cut-off region. */
    private void sendObject(Collection<String> regions, OpenAdrObject object) {
        String key = "openadr " + object.getId();
        regions.forEach(region -> center.getOutbox()
                .removeItems(
                        region,
                        item -> item.getChange()
                                .getStoreRecoveryRecord()
                                .getKey()
                                .equals(key)));
        sendRecord(regions, "", key, SnapshotRecord.newBuilder().setOpenadrObject(object));
    }

    private void sendRecord(Collection<String> regions, String requestId, String key, SnapshotRecord.Builder content) {
        RecoveryRecord record = RecoveryRecord.newBuilder()
                .setKey(key)
                .setContent(content.build().toByteString())
                .build();
        regions.forEach(region -> center.getOutbox()
                .addChange(region, requestId, RegistryChange.newBuilder().setStoreRecoveryRecord(record)));
    }

    /**
     * Merges the records that are newer than the backup, once the cells' events are merged. An event that no cell has stays
     * lost unless it replaces another, and so do the objects and decisions that name it.
     */
    void mergeRecords(Stream<RecoveryRecord> records) {
        Map<String, SnapshotRecord> newestByKey = new LinkedHashMap<>();
        records.sorted(Comparator.comparingLong(RecoveryRecord::getCenterSequence))
                .forEachOrdered(record -> newestByKey.put(
                        record.getKey(),
                        parseMessage(
                                SnapshotRecord.parser(), record.getContent().toByteArray(), "A recovery record")));
        Collection<SnapshotRecord> newest = newestByKey.values();
        newest.stream().filter(SnapshotRecord::hasToken).forEach(record -> mergeToken(record.getToken()));
        newest.stream()
                .filter(SnapshotRecord::hasEvent)
                .map(SnapshotRecord::getEvent)
                .sorted(Comparator.comparingLong(EventRecord::getEventNumber))
                .forEachOrdered(new EventRecordMerger(center.getEvents())::mergeRecord);
        newest.stream()
                .filter(SnapshotRecord::hasOpenadrObject)
                .map(SnapshotRecord::getOpenadrObject)
                .filter(object -> object.getLink().getEventIdsList().stream()
                        .allMatch(
                                eventId -> center.getEvents().findEvent(eventId).isPresent()))
                .sorted(Comparator.comparingLong(OpenAdrObject::getCreatedMillis))
                .forEachOrdered(center.getOpenAdr()::putObject);
        newest.stream()
                .filter(SnapshotRecord::hasDecision)
                .map(SnapshotRecord::getDecision)
                .filter(decision -> decision.getEventsList().stream().allMatch(this::isRecovered))
                .forEach(center::recoverDecision);
    }

    private void mergeToken(TokenRecord token) {
        PolicyTable policies = center.getPolicies();
        boolean isRevoked = policies.findToken(token.getTokenId())
                .filter(TokenRecord::getIsRevoked)
                .isPresent();
        policies.putToken(token.toBuilder().setIsRevoked(isRevoked).build());
        if (token.getIsRevoked() && !isRevoked) {
            policies.revokeToken("", token.getTokenId());
        }
    }

    private boolean isRecovered(EventRecord decided) {
        return center.getEvents()
                .findEvent(decided.getEventId())
                .filter(event -> decided.getRevision() <= event.getRevision()
                        && decided.getSharesMap()
                                .keySet()
                                .containsAll(event.getSharesMap().keySet()))
                .isPresent();
    }
}
