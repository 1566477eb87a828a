package io.gridshed.centerstate;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DecisionCopy;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OpenAdrObject;
import java.util.Optional;

/**
 * Copies of the decisions that a client learns of while the archive is unavailable. The cells keep them, so that a restored
 * center still refuses a refused request, and does not repeat an accepted one.
 */
public final class DecisionCopies {
    private DecisionCopies() {}

    /** Returns the message that gives {@code region} the decision, and the OpenADR documents of its events. */
    public static RegistryChange createMessage(CenterState center, String region, Decision decision) {
        return createMessage(
                center, region, DecisionCopy.newBuilder().setDecision(decision).build());
    }

    /** @param request a decision, with the documents that its request has stored */
    public static RegistryChange createMessage(CenterState center, String region, DecisionCopy request) {
        Decision decision = request.getDecision();
        DecisionCopy.Builder copy = request.toBuilder();
        OpenAdrTable openAdr = center.getOpenAdr();
        for (EventRecord event : decision.getEventsList()) {
            center.getApprovals().listRequests().stream()
                    .filter(held -> !held.getOverrideReason().isEmpty()
                            && held.getEventId().equals(event.getEventId()))
                    .forEach(copy::addOverrides);
            openAdr.findObject(OpenAdrObject.Type.TYPE_EVENT, event.getEventId())
                    .ifPresent(object -> {
                        openAdr.findObject(OpenAdrObject.Type.TYPE_PROGRAM, object.getParentId())
                                .ifPresent(copy::addOpenadrObjects);
                        copy.addOpenadrObjects(object);
                    });
        }
        return RegistryChange.newBuilder()
                .setCenterSequence(center.getOutbox().getLastSequence())
                .setFence(center.getCells().getFence(region))
                .setStoreDecisionCopy(copy.build().toByteString())
                .build();
    }

    /** Returns whether the cells get {@code decision} as evidence against an old copy of the archive. */
    public static boolean isPaymentEvidence(Decision decision) {
        return decision.getPaymentRunNumber() > 0;
    }

    static DecisionCopy parseCopy(ByteString content) {
        return parseMessage(DecisionCopy.parser(), content.toByteArray(), "A copy of a decision");
    }

    /** Adds the decision, and takes its events and documents unless the center has newer ones. */
    static void mergeCopy(CenterState center, DecisionCopy copy) {
        if (center.findDecision(copy.getDecision().getRequestId()).isPresent()) {
            return;
        }
        center.recoverDecision(copy.getDecision());
        copy.getOverridesList().forEach(center.getApprovals()::putRequest);
        EventTable events = center.getEvents();
        for (EventRecord decided : copy.getDecision().getEventsList()) {
            Optional<EventRecord> known = events.findEvent(decided.getEventId());
            if (decided.getRevision() > known.map(EventRecord::getRevision).orElse(0)) {
                events.putEvent(decided.toBuilder()
                        .setEventNumber(known.map(EventRecord::getEventNumber).orElseGet(events::getNextEventNumber))
                        .build());
            }
        }
        for (OpenAdrObject object : copy.getOpenadrObjectsList()) {
            if (center.getOpenAdr()
                    .findObject(object.getType(), object.getId())
                    .filter(known -> known.getChangeCount() > object.getChangeCount())
                    .isEmpty()) {
                center.getOpenAdr().putObject(object);
            }
        }
    }
}
