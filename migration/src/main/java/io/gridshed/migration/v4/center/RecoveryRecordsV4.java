package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.EventRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.OperatorRequest;
import io.gridshed.migration.v4.proto.CenterLogV4.SnapshotRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.TokenRecord;
import io.gridshed.migration.v4.proto.OpenAdrV4.OpenAdrObject;
import io.gridshed.migration.v4.proto.RegionModelV4.RecoveryRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import java.util.Collection;
import java.util.List;

/**
 * Sends the cells the state that no region needs but a restored center would lack, and merges it back: refusals, decisions on
 * events, issued tokens, and OpenADR programs and events.
 */
final class RecoveryRecordsV4 {
    private final CenterStateV4 center;
    private final long nowMillis;

    RecoveryRecordsV4(CenterStateV4 center, long nowMillis) {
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
                        || object.getLink().getStepsList().stream().anyMatch(step -> nowMillis < step.getEndMillis()))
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
}
