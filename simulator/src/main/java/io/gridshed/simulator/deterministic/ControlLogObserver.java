package io.gridshed.simulator.deterministic;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.simulator.deterministic.model.OverrunModel;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import io.gridshed.simulator.deterministic.runtime.Invariant;
import io.gridshed.simulator.deterministic.runtime.RunObserver;
import java.util.function.Supplier;

/** Traces the committed entries of one region's control log, checks their approvals, and counts the rounds that lost a race. */
final class ControlLogObserver {
    private final String region;
    private final SimulationContext context;
    private final RunObserver observer;
    private final Supplier<CellStateMachine> getState;
    private long presenceLogIndex;

    /** @param getState returns the replica that has just applied the entry */
    ControlLogObserver(String region, SimulationContext context, Supplier<CellStateMachine> getState) {
        this.getState = getState;
        this.region = region;
        this.context = context;
        observer = context.observer();
    }

    void observeEntry(byte[] content, AppliedEntry applied) {
        ControlEntry entry = parseMessage(ControlEntry.parser(), content, "The entry at index=" + applied.index());
        ControlResult result =
                parseMessage(ControlResult.parser(), applied.result(), "The result at index=" + applied.index());
        observer.writeTrace(() -> "%s commits index=%d %s -> %s"
                .formatted(region, applied.index(), describeEntry(entry), formatMessage(result)));
        recordCommands(entry, applied.index());
        if (entry.getRound().getIsReboundMeasurement()) {
            observer.countCase(Coverage.REBOUND_MEASURED);
        } else if (entry.hasRound()) {
            countRound(entry.getRound(), result);
        } else if (entry.hasPresence()) {
            presenceLogIndex = applied.index();
        } else if (entry.getLocalAction().hasCancel()) {
            result.getCancelledEventIdsList()
                    .forEach(eventId -> context.model()
                            .events
                            .addLocalCancel(
                                    region,
                                    eventId,
                                    entry.getTimeMillis(),
                                    entry.getLocalAction().getCancel().getRampMillis()));
        } else if (entry.hasEventSpec()) {
            checkApproval(entry.getEventSpec(), entry.getTimeMillis());
            if (result.getRejection() == Rejection.REJECTION_NONE) {
                context.model().events.addDelivery(region, entry.getTimeMillis(), entry.getEventSpec());
            }
        }
    }

    private void recordCommands(ControlEntry entry, long logIndex) {
        CellStateMachine state = getState.get();
        OverrunModel overruns = context.model().overruns;
        for (int deviceIndex = 0; deviceIndex < state.getRegistry().getDeviceCount(); deviceIndex++) {
            DesiredState command = state.getShadows().getDesiredState(deviceIndex);
            overruns.addCommand(
                    region,
                    state.getRegistry().getDeviceId(deviceIndex),
                    state.getShadows().getCommandIndex(deviceIndex),
                    state.getLoggedTimeMillis(),
                    command.isCurtailment() ? command.eventId() : "",
                    command.action() instanceof Action.Release release && release.releaseAtMillis() > 0
                            ? command.eventId()
                            : "");
        }
        if (entry.hasConfirmations()) {
            for (int deviceIndex : Bitmaps.decodeBitmap(entry.getConfirmations().getDevices())) {
                overruns.addConfirmation(
                        region,
                        state.getRegistry().getDeviceId(deviceIndex),
                        entry.getConfirmations().getObservedLogIndex(),
                        logIndex,
                        state.getLoggedTimeMillis());
            }
        }
    }

    /** Every command of an event follows such an entry. */
    private void checkApproval(EventSpec spec, long timeMillis) {
        if (context.model().events.computeCommandedWatts(region, spec, timeMillis)
                > context.parameters().getApprovalThresholdWatts()) {
            observer.checkInvariant(
                    Invariant.APPROVAL_THRESHOLD,
                    context.model().approvedEventIds.contains(spec.getEventId()),
                    () -> "region=%s got event_id=%s above the threshold without an approval"
                            .formatted(region, spec.getEventId()));
        }
    }

    private void countRound(RoundEntry round, ControlResult result) {
        switch (result.getRejection()) {
            case REJECTION_EVENT_NOT_RUNNING -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_CANCEL_OR_END);
            case REJECTION_STALE_REVISION -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_AMEND);
            case REJECTION_STALE_ROUND -> observer.countCase(Coverage.ROUND_REJECTED_AFTER_OTHER_ROUND);
            case REJECTION_STALE_CANDIDATE_TABLE -> observer.countCase(Coverage.ROUND_OVERTAKEN_BY_PRESENCE);
            case REJECTION_NONE -> {
                observer.countCaseIf(
                        round.getDerivation().getRangesCount() > 0, Coverage.ROUND_DERIVED_FROM_BOUNDARIES);
                observer.countCaseIf(
                        round.hasDerivation() && round.getDerivation().getTableLogIndex() < presenceLogIndex,
                        Coverage.ROUND_OVERTAKEN_BY_PRESENCE);
                int requestedCount =
                        Bitmaps.decodeBitmap(round.getAddedDevices()).getCardinality();
                observer.countCaseIf(result.getAddedCount() > 0, Coverage.ROUND_ADDED_DEVICES);
                observer.countCaseIf(
                        !round.hasDerivation() && result.getAddedCount() < requestedCount,
                        Coverage.ROUND_DROPPED_INELIGIBLE_DEVICES);
            }
            default -> observer.reportViolation("region=" + region + " rejected a round: " + result.getDetail());
        }
    }

    private static String describeEntry(ControlEntry entry) {
        RoundEntry round = entry.getRound();
        return entry.hasRound()
                ? "round event_id=%s event_revision=%d added=%s released=%s %s"
                        .formatted(
                                round.getEventId(),
                                round.getEventRevision(),
                                Bitmaps.decodeBitmap(round.getAddedDevices()),
                                Bitmaps.decodeBitmap(round.getReleasedDevices()),
                                formatMessage(round.getDerivation()))
                : formatMessage(entry);
    }

    private static String formatMessage(MessageOrBuilder message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }
}
