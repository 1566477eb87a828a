package io.gridshed.cellstate;

import io.gridshed.proto.cell.AdoptDevices;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.FinishRebuild;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SetEpoch;
import io.gridshed.proto.cell.ShadowKind;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.registry.device.DeliveredKeys;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Applies the center's ordered registry changes, each at most once. */
final class RegistryChangeApplier {
    private final CellData data;
    private final EntryContext context;

    RegistryChangeApplier(CellData data, EntryContext context) {
        this.data = data;
        this.context = context;
    }

    ControlResult applyChange(RegistryChange change) {
        if (change.getPreviousSequence() > data.getHeader().getLastCenterSequence()) {
            return context.createRejection(
                    Rejection.REJECTION_OUT_OF_ORDER,
                    "previous_sequence=" + change.getPreviousSequence() + " is not applied");
        }
        ControlResult result = change.hasBatch() ? applyBatch(change.getBatch()) : applyOnce(change);
        change.getDeviceKeysList().forEach(new DeliveredKeys(data.devices)::putKey);
        return result.toBuilder()
                .setLastLocalActionSequence(data.auditLog.getLastSequence())
                .build();
    }

    private ControlResult applyBatch(RegistryBatch batch) {
        for (RegistryChange change : batch.getChangesList()) {
            // An earlier change may have raised the epoch.
            ControlResult part = new RegistryChangeApplier(
                            data, context.withEpoch(data.getHeader().getEpoch()))
                    .applyOnce(change);
            if (part.getRejection() != Rejection.REJECTION_NONE) {
                return part;
            }
        }
        return context.createResult().build();
    }

    private ControlResult applyOnce(RegistryChange change) {
        if (change.hasStoreDecisionCopy()) {
            data.decisionCopies.addCopy(change.getStoreDecisionCopy());
            return context.createResult().build();
        }
        if (change.getCenterSequence() <= data.getHeader().getLastCenterSequence()) {
            return context.createResult().build();
        }
        if (context.epoch() == 0 && !change.hasSetEpoch()) {
            return context.createRejection(
                    Rejection.REJECTION_NO_EPOCH, "cell_id=" + data.getHeader().getCellId() + " has no epoch");
        }
        ControlResult result = applyNewChange(change);
        if (result.getRejection() == Rejection.REJECTION_NONE
                && !change.hasAdoptionPart()
                && !change.hasEarlyCopies()) {
            data.headerStore.raiseCenterSequence(
                    change.getCenterSequence(),
                    GatedChanges.isGated(change) || (data.version.isVersion5() && change.hasEndOptOutsEventId()));
        }
        return result;
    }

    private ControlResult applyNewChange(RegistryChange change) {
        ControlResult.Builder result = context.createResult();
        var ownership = new OwnershipApplier(data, context);
        switch (change.getChangeCase()) {
            case SET_EPOCH -> result.mergeFrom(setEpoch(change.getSetEpoch()));
            case FINISH_REBUILD -> finishRebuild(change.getFinishRebuild());
            case ENROLL_DEVICES, ENROLL_PACKED_DEVICES -> {
                List<DeviceRecord> devices = CellInputs.listEnrolledDevices(change);
                if (data.getHeader().getIsRestored()) {
                    new RestrictionApplier(data, context).resetLocalOptOuts(devices);
                    result.mergeFrom(new RestoreApplier(data, context).confirmDevices(devices));
                } else {
                    result.mergeFrom(new EnrollmentApplier(data, context).enrollDevices(devices));
                }
            }
            case RELEASE_DEVICES -> ownership.releaseOwnership(change.getReleaseDevices(), result);
            case ADOPT_DEVICES -> result.mergeFrom(adoptDevices(change.getAdoptDevices()));
            case ADOPTION_PART -> result.mergeFrom(adoptDevices(change.getAdoptionPart()));
            case RESTORE_DEPARTURES ->
                new RestoreApplier(data, context).restoreDepartures(change.getRestoreDepartures());
            case PUT_OWNERSHIP_LISTS -> ownership.putLists(change.getPutOwnershipLists());
            case END_OPT_OUTS_EVENT_ID ->
                new RestrictionApplier(data, context).endOptOuts(change.getEndOptOutsEventId());
            case RESTORE_EVENTS -> new RestoredEvents(data, context).restoreEvents(change.getRestoreEvents());
            case REDIRECT_DEVICES -> ownership.redirectDevices(change.getRedirectDevices());
            case PUT_FEEDER_LIMITS -> data.feederLimits.putLimits(change.getPutFeederLimits());
            case PUT_TEMPERATURES -> data.timeSeries.mergeSeries(change.getPutTemperatures(), context.timeMillis());
            case PUT_PROGRAM -> data.programs.putProgram(change.getPutProgram(), context);
            case ADD_RESTRICTION ->
                result.mergeFrom(new RestrictionApplier(data, context)
                        .addRestriction(change.getAddRestriction(), this::isRecordCurrent));
            case REMOVE_RESTRICTIONS ->
                data.restrictions.removeRestrictions(
                        change.getRemoveRestrictions().getRestrictionIdsList());
            case NARROW_RESTRICTION ->
                data.restrictions.narrowRestriction(
                        change.getNarrowRestriction(),
                        data.findOwnedDevices(change.getNarrowRestriction().getDeviceIdsList(), _ -> {}));
            case REVOKE_TOKENS -> change.getRevokeTokens().getTokenIdsList().forEach(data.revokedTokens::revokeToken);
            case PUT_TOPOLOGY -> data.headerStore.raiseTopology(change.getPutTopology());
            case EARLY_COPIES ->
                change.getEarlyCopies().getChangesList().stream()
                        .filter(copy ->
                                copy.getCenterSequence() > data.getHeader().getLastCenterSequence())
                        .forEach(this::applyNewChange);
            case BATCH, STORE_DECISION_COPY, CHANGE_NOT_SET ->
                throw new IllegalStateException("change=" + change.getChangeCase() + " passed validation");
        }
        return result.build();
    }

    /** A restored cell has the backup's record until the center sends the device, and then every restriction again. */
    private boolean isRecordCurrent(int deviceIndex) {
        return !data.getHeader().getIsRestored() || !new RestoreApplier(data, context).isUnconfirmed(deviceIndex);
    }

    private ControlResult setEpoch(SetEpoch request) {
        if (!request.getCellId().equals(data.getHeader().getCellId())) {
            return context.createRejection(
                    Rejection.REJECTION_WRONG_CELL,
                    "cell_id=" + request.getCellId() + " differs from this cell_id="
                            + data.getHeader().getCellId());
        }
        if (request.getEpoch() <= context.epoch()) {
            return createStaleEpochRejection(request.getEpoch(), context.epoch());
        }
        data.headerStore.raiseEpoch(request.getEpoch());
        if (request.getIsRebuild()) {
            data.headerStore.startRebuild();
        }
        if (data.getHeader().getIsRestored()) {
            new RestoredEvents(data, context).releaseAssignedDevices(request.getEpoch());
        } else if (request.getIsRebuild()) {
            // The devices may hold commands from entries that this log has lost. The new epoch supersedes them all.
            EntryContext rebuild = context.withEpoch(request.getEpoch());
            RoaringBitmap idle = data.devices.findOwnedDevices(_ -> true);
            idle.andNot(data.events.releaseFromAllEvents(idle, AssignmentCause.ASSIGNMENT_CAUSE_REBUILD, rebuild));
            data.shadows.commandDevices(
                    idle, rebuild.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        }
        return context.createResult().build();
    }

    private void finishRebuild(FinishRebuild request) {
        if (data.getHeader().getIsRestored()) {
            new RestoreApplier(data, context).releaseUnconfirmedDevices();
            new RestoredEvents(data, context).cancelInterruptedEvents();
        }
        data.headerStore.closeLogGaps(context.timeMillis());
        data.headerStore.finishRebuild(request);
    }

    private ControlResult adoptDevices(AdoptDevices adoption) {
        for (TransferRecord record : adoption.getRecordsList()) {
            if (adoption.getEpoch() <= record.getEpoch()) {
                return createStaleEpochRejection(adoption.getEpoch(), record.getEpoch());
            }
        }
        long epoch = Math.max(context.epoch(), adoption.getEpoch());
        data.headerStore.raiseEpoch(epoch);
        return new OwnershipApplier(data, context.withEpoch(epoch)).adoptDevices(adoption);
    }

    private ControlResult createStaleEpochRejection(long epoch, long previousEpoch) {
        return context.createRejection(
                Rejection.REJECTION_STALE_EPOCH,
                "epoch=" + epoch + " is not above the previous epoch=" + previousEpoch);
    }
}
