package io.gridshed.simulator.deterministic;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.gridshed.core.region.Bitmaps;
import io.gridshed.core.region.proto.ControlEntry;
import io.gridshed.core.region.proto.ControlResult;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.RunObserver;

/** Traces the committed entries of one region's control log, and counts the rounds that lost a race. */
record ControlLogObserver(String region, RunObserver observer) {
    void observeEntry(byte[] content, AppliedEntry applied) {
        ControlEntry entry = parseMessage(ControlEntry.parser(), content, "The entry at index=" + applied.index());
        ControlResult result =
                parseMessage(ControlResult.parser(), applied.result(), "The result at index=" + applied.index());
        observer.writeTrace(() -> "%s commits index=%d %s -> %s"
                .formatted(region, applied.index(), describeEntry(entry), formatMessage(result)));
        if (entry.hasRound()) {
            countRound(entry.getRound(), result);
        }
    }

    private void countRound(RoundEntry round, ControlResult result) {
        switch (result.getRejection()) {
            case REJECTION_EVENT_NOT_RUNNING -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_CANCEL_OR_END);
            case REJECTION_STALE_REVISION -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_AMEND);
            case REJECTION_STALE_ROUND -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_OTHER_ROUND);
            case REJECTION_STALE_CANDIDATE_TABLE -> {}
            case REJECTION_NONE -> {
                int requestedCount =
                        Bitmaps.decodeBitmap(round.getAddedDevices()).getCardinality();
                observer.countCaseIf(result.getAddedCount() > 0, Coverage.ROUND_ADDED_DEVICES);
                observer.countCaseIf(
                        result.getAddedCount() < requestedCount, Coverage.ROUND_DROPPED_INELIGIBLE_DEVICES);
            }
            default -> observer.reportViolation("region=" + region + " rejected a round: " + result.getDetail());
        }
    }

    private static String describeEntry(ControlEntry entry) {
        RoundEntry round = entry.getRound();
        return entry.hasRound()
                ? "round event_id=%s event_revision=%d added=%s released=%s"
                        .formatted(
                                round.getEventId(),
                                round.getEventRevision(),
                                Bitmaps.decodeBitmap(round.getAddedDevices()),
                                Bitmaps.decodeBitmap(round.getReleasedDevices()))
                : formatMessage(entry);
    }

    private static String formatMessage(MessageOrBuilder message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }
}
