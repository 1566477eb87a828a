package io.gridshed.migration.v4.region;

import io.gridshed.migration.v4.device.MessageListsV4;
import io.gridshed.migration.v4.proto.RegionModelV4.AdoptDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.AssignmentCause;
import io.gridshed.migration.v4.proto.RegionModelV4.ControlResult;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EarlierResults;
import io.gridshed.migration.v4.proto.RegionModelV4.FinishRebuild;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryBatch;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.Rejection;
import io.gridshed.migration.v4.proto.RegionModelV4.SetEpoch;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.LogGap;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.RegionHeader;
import io.gridshed.migration.v4.proto.RegionSnapshotV4.ShadowKind;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Applies the center's ordered registry changes, each at most once. */
final class RegistryChangeApplierV4 {
    private final RegionDataV4 data;
    private final EntryContextV4 context;
    private final int formatVersion;

    RegistryChangeApplierV4(RegionDataV4 data, EntryContextV4 context, int formatVersion) {
        this.data = data;
        this.context = context;
        this.formatVersion = formatVersion;
    }

    ControlResult applyChange(RegistryChange change) {
        if (change.getPreviousSequence() > data.header.getLastCenterSequence()) {
            return context.createRejection(
                    Rejection.REJECTION_OUT_OF_ORDER,
                    "previous_sequence=" + change.getPreviousSequence() + " is not applied");
        }
        ControlResult.Builder result = (change.hasBatch() ? applyBatch(change.getBatch()) : applyOnce(change))
                .toBuilder().setLastLocalActionSequence(data.auditLog.getLastSequence());
        if (change.getMaxTransferRecordBytes() > 0) {
            List<List<TransferRecord>> parts =
                    MessageListsV4.partitionBySize(result.getTransferRecordsList(), change.getMaxTransferRecordBytes());
            result.clearTransferRecords()
                    .addAllTransferRecords(parts.getFirst())
                    .setHasMoreTransferRecords(parts.size() > 1);
        }
        return result.build();
    }

    private ControlResult applyBatch(RegistryBatch batch) {
        ControlResult.Builder result = context.createResult();
        for (RegistryChange change : batch.getChangesList()) {
            // An earlier change may have raised the epoch.
            ControlResult part = new RegistryChangeApplierV4(
                            data, context.withEpoch(data.header.getEpoch()), formatVersion)
                    .applyOnce(change);
            if (part.getRejection() != Rejection.REJECTION_NONE) {
                return part;
            }
            result.addAllTransferRecords(part.getTransferRecordsList());
        }
        return result.build();
    }

    private ControlResult applyOnce(RegistryChange change) {
        if (change.getCenterSequence() <= data.header.getLastCenterSequence()) {
            ControlResult.Builder result = context.createResult();
            new EnrollmentApplierV4(data, context).addTransferRecords(change.getReleaseDevices(), result);
            return result.build();
        }
        if (context.epoch() == 0 && !change.hasSetEpoch()) {
            return context.createRejection(
                    Rejection.REJECTION_NO_EPOCH, "cell_id=" + data.header.getCellId() + " has no epoch");
        }
        ControlResult result = applyNewChange(change);
        if (result.getRejection() == Rejection.REJECTION_NONE
                && !change.hasAdoptionPart()
                && !change.hasEarlyCopies()) {
            data.header = data.header.toBuilder()
                    .setLastCenterSequence(change.getCenterSequence())
                    .build();
        }
        return result;
    }

    private ControlResult applyNewChange(RegistryChange change) {
        ControlResult.Builder result = context.createResult();
        var enrollment = new EnrollmentApplierV4(data, context);
        switch (change.getChangeCase()) {
            case SET_EPOCH -> result.mergeFrom(setEpoch(change.getSetEpoch()));
            case FINISH_REBUILD -> finishRebuild(change.getFinishRebuild());
            case ENROLL_DEVICES, ENROLL_PACKED_DEVICES -> {
                List<DeviceRecord> devices = RegionInputsV4.listEnrolledDevices(change);
                if (formatVersion > 1) {
                    new RestrictionApplierV4(data, context).resetLocalOptOuts(devices);
                }
                result.mergeFrom(
                        data.header.getIsRestored()
                                ? new RestoreApplierV4(data, context).confirmDevices(devices, formatVersion)
                                : enrollment.enrollDevices(devices));
            }
            case RELEASE_DEVICES -> {
                enrollment.releaseOwnership(change.getReleaseDevices(), result);
                enrollment.addTransferRecords(change.getReleaseDevices(), result);
            }
            case ADOPT_DEVICES -> result.mergeFrom(adoptDevices(change.getAdoptDevices()));
            case ADOPTION_PART -> result.mergeFrom(adoptDevices(change.getAdoptionPart()));
            case RESTORE_ADOPTIONS ->
                change.getRestoreAdoptions()
                        .getRecordsList()
                        .forEach(new RestoreApplierV4(data, context)::restoreAdoption);
            case RESTORE_OWNERSHIP ->
                new RestoreApplierV4(data, context).restoreOwnership(change.getRestoreOwnership());
            case STORE_RECOVERY_RECORD ->
                data.recoveryRecords.putRecord(change.getStoreRecoveryRecord().toBuilder()
                        .setCenterSequence(change.getCenterSequence())
                        .build());
            case REDIRECT_DEVICES -> enrollment.redirectDevices(change.getRedirectDevices());
            case PUT_PROGRAM -> data.programs.putProgram(change.getPutProgram(), context);
            case ADD_RESTRICTION ->
                result.mergeFrom(new RestrictionApplierV4(data, context)
                        .addRestriction(change.getAddRestriction(), this::isRecordCurrent));
            case REMOVE_RESTRICTIONS ->
                data.restrictions.removeRestrictions(
                        change.getRemoveRestrictions().getRestrictionIdsList());
            case NARROW_RESTRICTION ->
                data.restrictions.narrowRestriction(
                        change.getNarrowRestriction(),
                        data.findOwnedDevices(change.getNarrowRestriction().getDeviceIdsList(), _ -> {}));
            case REVOKE_TOKENS ->
                data.revokedTokenIds.addAll(change.getRevokeTokens().getTokenIdsList());
            case EARLY_COPIES ->
                change.getEarlyCopies().getChangesList().stream()
                        .filter(copy -> copy.getCenterSequence() > data.header.getLastCenterSequence())
                        .forEach(this::applyNewChange);
            case BATCH, CHANGE_NOT_SET ->
                throw new IllegalStateException("change=" + change.getChangeCase() + " passed validation");
        }
        return result.build();
    }

    /** A restored cell has the backup's record until the center sends the device, and then every restriction again. */
    private boolean isRecordCurrent(int deviceIndex) {
        return formatVersion == 1
                || !data.header.getIsRestored()
                || !new RestoreApplierV4(data, context).isUnconfirmed(deviceIndex);
    }

    private ControlResult setEpoch(SetEpoch request) {
        if (!request.getCellId().equals(data.header.getCellId())) {
            return context.createRejection(
                    Rejection.REJECTION_WRONG_CELL,
                    "cell_id=" + request.getCellId() + " differs from this cell_id=" + data.header.getCellId());
        }
        if (request.getEpoch() <= context.epoch()) {
            return createStaleEpochRejection(request.getEpoch(), context.epoch());
        }
        data.header = data.header.toBuilder()
                .setEpoch(request.getEpoch())
                .setIsRebuilding(request.getIsRebuild() || data.header.getIsRebuilding())
                .build();
        if (request.getIsRebuild() && !data.header.getIsRestored()) {
            // The devices may hold commands from entries that this log has lost. The new epoch supersedes them all.
            EntryContextV4 rebuild = context.withEpoch(request.getEpoch());
            RoaringBitmap idle = data.devices.findOwnedDevices(_ -> true);
            idle.andNot(data.events.releaseFromAllEvents(idle, AssignmentCause.ASSIGNMENT_CAUSE_REBUILD, rebuild));
            data.shadows.commandDevices(
                    idle, rebuild.createShadow(ShadowKind.SHADOW_KIND_RELEASE).build());
        }
        return context.createResult().build();
    }

    private void finishRebuild(FinishRebuild request) {
        if (data.header.getIsRestored()) {
            new RestoreApplierV4(data, context).releaseUnconfirmedDevices();
        }
        if (request.hasEarlierResults()) {
            recordEarlierResults(request.getEarlierResults());
            new RestoreApplierV4(data, context).recordLostEvents(request);
        }
        data.header = data.header.toBuilder()
                .clearIsRebuilding()
                .clearIsRestored()
                .putAllPastEvents(request.getPastEventsMap())
                .putAllClosedEvents(request.getClosedEventsMap())
                .putAllListedResultVersions(request.getListedResultVersionsMap())
                .build();
    }

    private void recordEarlierResults(EarlierResults results) {
        RegionHeader.Builder header = data.header.toBuilder().mergeEarlierResults(results);
        if (!header.getIsRestored()) {
            header.addLogGaps(LogGap.getDefaultInstance());
        }
        for (LogGap.Builder gap : header.getLogGapsBuilderList()) {
            if (gap.getEndMillis() == 0) {
                gap.setEndMillis(context.timeMillis());
            }
        }
        data.header = header.build();
    }

    private ControlResult adoptDevices(AdoptDevices adoption) {
        for (TransferRecord record : adoption.getRecordsList()) {
            if (adoption.getEpoch() <= record.getEpoch()) {
                return createStaleEpochRejection(adoption.getEpoch(), record.getEpoch());
            }
        }
        long epoch = Math.max(context.epoch(), adoption.getEpoch());
        data.header = data.header.toBuilder().setEpoch(epoch).build();
        return new EnrollmentApplierV4(data, context.withEpoch(epoch)).adoptDevices(adoption.getRecordsList());
    }

    private ControlResult createStaleEpochRejection(long epoch, long previousEpoch) {
        return context.createRejection(
                Rejection.REJECTION_STALE_EPOCH,
                "epoch=" + epoch + " is not above the previous epoch=" + previousEpoch);
    }
}
