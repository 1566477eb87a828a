package io.gridshed.cellstate;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;

/** Validates an entry of the control log, and passes it to the applier of its kind. */
record EntryApplier(CellData data) {
    ControlResult applyEntry(long logIndex, ControlEntry entry) {
        CellStateMachine.FORMAT.checkVersion(entry.getFormatVersion());
        var context = new EntryContext(
                data.getHeader().getEpoch(),
                logIndex,
                Math.max(data.getHeader().getLoggedTimeMillis(), entry.getTimeMillis()));

        ControlEntry assembledEntry = null;
        try {
            CellInputs.checkEntry(entry);

            if (entry.hasFragment()) {
                Optional<ByteString> content = data.fragments.addFragment(entry.getFragment(), context.timeMillis());
                assembledEntry = content.isPresent() ? parseFragments(content.get()) : null;
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException exception) {
            return context.createRejection(Rejection.REJECTION_INVALID, String.valueOf(exception.getMessage()));
        }
        data.headerStore.raiseTime(context.timeMillis());
        data.fragments.discardTimedOutEntries(context.timeMillis());
        data.rosters.recordStarts(context);
        ControlResult success = context.createResult().build();
        return switch (entry.getEntryCase()) {
            case INITIALIZE_CELL_ID -> {
                data.headerStore.initializeCellId(entry.getInitializeCellId());
                yield success;
            }
            case REGISTRY_CHANGE, EVENT_SPEC -> new CenterMessageApplier(data, context).applyMessage(entry);
            case ROUND ->
                entry.getRound().getIsReboundMeasurement()
                        ? ReboundApplier.applyMeasurement(data, context, entry.getRound())
                        : new RoundApplier(data, context, entry.getRound()).applyRound();
            case LOADS -> {
                data.timeSeries.mergeSeries(entry.getLoads(), context.timeMillis());
                yield success;
            }
            case PRESENCE -> data.candidates.applyPresence(data, context, entry.getPresence());
            case CONFIRMATIONS -> {
                new ConfirmationApplier(data, context)
                        .confirmDevices(
                                Bitmaps.decodeBitmap(entry.getConfirmations().getDevices()),
                                entry.getConfirmations().getObservedLogIndex());
                yield success;
            }
            case ADVANCE_TIME -> {
                advanceTime(context, entry.getAdvanceTime());
                yield success;
            }
            case LOCAL_OPT_OUTS -> new RestrictionApplier(data, context).applyLocalOptOuts(entry.getLocalOptOuts());
            case LOCAL_ACTION -> new LocalActionApplier(data, context).applyAction(entry.getLocalAction());
            case IS_SEND_WINDOW_LONG -> {
                data.headerStore.setSendWindow(entry.getIsSendWindowLong(), logIndex);
                yield success;
            }
            case CLOSE_OWNERSHIP -> new OwnershipApplier(data, context).closePeriods(entry.getCloseOwnership());
            case SEAL_EVENTS -> {
                data.events
                        .sealEvents(entry.getSealEvents())
                        .forEach(event -> data.devices.getScopeRecords().saveScope(event.getSpec(), data.devices));
                yield success;
            }
            case RESET_TIME -> resetTime(context, entry);
            case FRAGMENT -> assembledEntry == null ? success : applyEntry(logIndex, assembledEntry);
            case ENTRY_NOT_SET -> throw new IllegalStateException("An empty entry passed validation");
        };
    }

    /** The fragments' own version is readable, so an unreadable one of their content is a defect and no newer release. */
    private static ControlEntry parseFragments(ByteString content) throws InvalidProtocolBufferException {
        ControlEntry assembledEntry = ControlEntry.parseFrom(content);
        try {
            CellStateMachine.FORMAT.checkVersion(assembledEntry.getFormatVersion());
        } catch (IllegalStateException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return assembledEntry;
    }

    private void advanceTime(EntryContext context, AdvanceTimeEntry advance) {
        if (!advance.getIsTimeUnconfirmed()) {
            data.restrictions.removeEndedRestrictions(context.timeMillis());
            data.programs.startDueSeasons(context);
        }
        var lifecycle = new EventLifecycle(data, context);
        RestoredEvents.listAdvancingEvents(data).forEach(tracked -> lifecycle.advanceEvent(tracked, advance));
    }

    private ControlResult resetTime(EntryContext context, ControlEntry entry) {
        var cancel = new BackdatedCancel(data, entry.getTimeMillis());
        var localActions = new LocalActionApplier(data, context);
        ControlResult result = localActions.applyAction(createCancelOfAllEvents(
                context.logIndex(),
                entry.getResetTime().getPrincipal(),
                "Region time was reset",
                cancel.getEventIds()));
        cancel.stageRevisions(context.logIndex());
        localActions.reinstateRestrictions(entry.getTimeMillis());
        data.periods.recordIssuedStates(context.logIndex(), context.timeMillis());
        data.periods.clampPeriods(context.logIndex(), entry.getTimeMillis());
        data.headerStore.clearIdentity();
        data.headerStore.resetTime(entry.getTimeMillis());
        return result;
    }

    private LocalAction createCancelOfAllEvents(long logIndex, String principal, String reason, List<String> eventIds) {
        return LocalAction.newBuilder()
                .setRequestId("restore-" + data.getHeader().getEpoch() + "-" + logIndex)
                .setPrincipal(principal)
                .setReason(reason)
                .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true).addAllEventIds(eventIds))
                .build();
    }
}
