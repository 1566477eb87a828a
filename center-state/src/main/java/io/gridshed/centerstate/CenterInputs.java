package io.gridshed.centerstate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.DeviceBatch;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.RecordColumns;
import java.util.Optional;

/**
 * Finds the values that would make {@link CenterState} throw, and with it stop every replica at every start. The proposers refuse them
 * earlier, so this only contains a defect of theirs. Every replica decides alike.
 */
public final class CenterInputs {
    private CenterInputs() {}

    /** Applies {@code proposed}, with a refusal in place of each invalid part. No release has applied such a part. */
    public static byte[] applyEntry(CenterState state, CenterEntry proposed) {
        return applyEntry(state, proposed, DeviceIdTable.MAX_COUNT);
    }

    @VisibleForTesting
    static byte[] applyEntry(CenterState state, CenterEntry proposed, int maxIdCount) {
        CenterEntry entry = proposed.toBuilder()
                .setTimeMillis(Math.max(0, proposed.getTimeMillis()))
                .build();
        return switch (entry.getContentCase()) {
            case REQUEST ->
                state.applyEntry(entry.toBuilder()
                        .setRequest(refuseIfInvalid(entry.getRequest()))
                        .build());
            case REQUEST_BATCH -> {
                CenterEntry.Builder checked = entry.toBuilder();
                checked.getRequestBatchBuilder()
                        .clearRequests()
                        .addAllRequests(Lists.transform(
                                entry.getRequestBatch().getRequestsList(), CenterInputs::refuseIfInvalid));
                yield state.applyEntry(checked.build());
            }
            case IMPORT_DEVICES ->
                applyIfValid(
                        state, entry, () -> checkBatch(entry.getImportDevices(), state.getDirectory(), maxIdCount));
            case REBALANCE_SHARES ->
                applyIfValid(state, entry, () -> checkShares(entry.getRebalanceShares(), state.getEvents()));
            default -> state.applyEntry(entry);
        };
    }

    private static byte[] applyIfValid(CenterState state, CenterEntry entry, Runnable check) {
        return findDefect(check).map(Decision::toByteArray).orElseGet(() -> state.applyEntry(entry));
    }

    private static void checkShares(RebalanceShares request, EventTable events) {
        events.findEvent(request.getEventId())
                .ifPresent(event -> checkArgument(
                        event.getSharesMap()
                                .keySet()
                                .containsAll(request.getShareWattsMap().keySet()),
                        "share_watts has a region without a share"));
    }

    private static OperatorRequest refuseIfInvalid(OperatorRequest request) {
        return findDefect(() -> checkRequest(request))
                .map(refusal ->
                        request.toBuilder().setRefusal(refusal.getRefusal()).build())
                .orElse(request);
    }

    private static void checkRequest(OperatorRequest request) {
        long targetWatts = Math.min(
                request.getCreateEvent().getEvent().getTargetWatts(),
                request.getAmendEvent().getTargetWatts());
        checkArgument(targetWatts >= 0, "target_watts=%s is negative", targetWatts);
    }

    private static void checkBatch(DeviceBatch batch, DeviceDirectory directory, int maxIdCount) {
        batch.getRetainedFieldsList()
                .forEach(number -> checkArgument(
                        DeviceRecord.getDescriptor().findFieldByNumber(number) != null,
                        "retained_fields has number=%s",
                        number));
        batch.getDevicesList().forEach(CellInputs::checkDeviceRecord);
        long deviceCount = batch.getDevicesCount();
        for (RecordColumns devices : directory.decodeDevices(batch)) {
            devices.streamExtremeRecords().forEach(CellInputs::checkDeviceRecord);
            deviceCount += devices.size();
        }
        checkArgument(deviceCount == 0 || !batch.getRegion().isEmpty(), "region is empty");
        checkArgument(
                directory.getMaxIdCountAfter(deviceCount) <= maxIdCount,
                "The cluster cannot hold more than %s devices, homes or labels, former ones included",
                maxIdCount);
    }

    private static Optional<Decision> findDefect(Runnable check) {
        try {
            check.run();
            return Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.of(Decisions.refuseAsConflict("The request is invalid: " + e.getMessage()));
        }
    }
}
