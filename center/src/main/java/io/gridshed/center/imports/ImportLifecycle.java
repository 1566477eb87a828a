package io.gridshed.center.imports;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.gridshed.center.devices.EquipmentCheck;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.center.topology.ConnectorService;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.UploadReport;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.Decision;
import io.gridshed.registry.format.Bitmaps;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What imports of devices and of exemptions share. The first entry binds the idempotency key to the file, and the last logs the
 * report. Between the two a repetition continues the import, and after them it only returns that report.
 */
public record ImportLifecycle(
        CenterReplica replica,
        ConnectorService connectors,
        Duration stallTimeout,
        String action,
        FileUpload upload,
        OutputStream output) {
    public static final String DRY_RUN_DETAIL = "The file is valid. Nothing was changed.";

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    /** Returns false, and sends nothing, unless an import is complete under the key. */
    public boolean answerReplay() throws IOException {
        Optional<Decision> completion = replica.readCurrentState(state -> state.findDecision(getCompletionKey()));
        if (completion.isEmpty() || upload.getOptions().isDryRun()) {
            return false;
        }
        bindKey(Map.of());
        reportDelivery(
                completion.get(), "The import was already complete under this key, and nothing was changed.", null);
        return true;
    }

    /** Adds the import's one audit entry, or throws if the key belongs to another request. */
    public void bindKey(Object auditDetail) throws IOException {
        new RequestRunner(replica)
                .commitRequest(
                        upload.getOptions().caller(),
                        action,
                        List.of(upload.computeFileHash(), upload.getOptions().arguments()),
                        request -> request.setIsRepeatable(true)
                                .setDetail(Mappers.JSON.valueToTree(auditDetail).toString()));
    }

    /** Describes an import whose rows are committed, and protect no device. */
    public Decision createCompletion(UploadReport report, Collection<String> regions) {
        return createCompletion(report, regions, new RoaringBitmap());
    }

    /**
     * Describes an import whose rows are committed. It is in effect once {@code regions} have all earlier changes too, and the restricted
     * equipment among its {@code devices} is released.
     */
    public Decision createCompletion(UploadReport report, Collection<String> regions, RoaringBitmap devices) {
        RoaringBitmap equipment = new EquipmentCheck(connectors).filterRestrictedEquipment(devices);
        return Decision.newBuilder()
                .setSubjectDevices(equipment.isEmpty() ? ByteString.EMPTY : Bitmaps.encodeBitmap(equipment))
                .setRequestId(getCompletionKey())
                .addAllRegistryRegions(regions)
                .setImportOutboxSequence(
                        replica.readState(state -> state.getOutbox().getLastSequence()))
                .setImportReport(Mappers.JSON.valueToTree(report).toString())
                .build();
    }

    /** Waits for as long as the regions keep confirming changes, and sends the outcome, which {@code conflict} makes unknown. */
    public void reportDelivery(Decision completion, @Nullable String detail, @Nullable String conflict)
            throws IOException {
        var report = (ObjectNode) Mappers.JSON.readTree(completion.getImportReport());
        Function<CenterState, Long> computeBacklog = state -> state.getOutbox()
                .computeBacklog(completion.getRegistryRegionsList(), completion.getImportOutboxSequence());
        Duration interval = Comparators.min(PROGRESS_INTERVAL, stallTimeout);
        for (Duration stall = Duration.ZERO; stall.compareTo(stallTimeout) < 0; ) {
            long backlog = replica.readState(computeBacklog);
            if (replica.awaitCondition(interval, state -> computeBacklog.apply(state) == 0)) {
                break;
            }
            stall = replica.readState(computeBacklog) < backlog ? Duration.ZERO : stall.plus(interval);
            List<String> regions = putDeliveryState(report, completion);
            UploadReport.writeLine(
                    report.put("detail", "Waiting for " + replica.getCellMap().describeCells(regions)), output);
        }
        String pendingDetail = putPendingRegions(report, completion);
        boolean isPending = pendingDetail != null;
        String text = conflict != null ? conflict : isPending ? pendingDetail : detail;
        report.putPOJO(
                "outcome", conflict != null ? Outcome.UNKNOWN : isPending ? Outcome.PENDING : Outcome.ACKNOWLEDGED);
        UploadReport.writeLine(text == null ? report.without("detail") : report.put("detail", text), output);
    }

    public static String describeIncompleteImport(@Nullable String cause) {
        return "The import is incomplete (" + cause + "). Import the same file again.";
    }

    /** Returns why the import is pending, or null if it is in effect. */
    private @Nullable String putPendingRegions(ObjectNode report, Decision completion) {
        if (!putDeliveryState(report, completion).isEmpty()) {
            return "Committed at the center. Delivery to the pending regions continues.";
        }
        List<String> regions = new EquipmentCheck(connectors)
                .listUnreleasedRegions(
                        Bitmaps.decodeBitmap(completion.getSubjectDevices()), /* eventId= */ "", List.of());
        report.putPOJO("pending_regions", replica.getCellMap().listRegions(regions));
        return regions.isEmpty() ? null : OperationResponse.describeUnreleasedEquipment(regions, replica.getCellMap());
    }

    private List<String> putDeliveryState(ObjectNode report, Decision completion) {
        ToIntFunction<List<String>> countChanges = regions -> replica.readState(
                state -> state.getOutbox().countChanges(regions, completion.getImportOutboxSequence()));
        List<String> pendingRegions = completion.getRegistryRegionsList().stream()
                .filter(region -> countChanges.applyAsInt(List.of(region)) > 0)
                .toList();
        report.putPOJO("pending_regions", replica.getCellMap().listRegions(pendingRegions));
        if (report.has("pending_batch_count")) {
            report.put("pending_batch_count", countChanges.applyAsInt(pendingRegions));
        }
        return pendingRegions;
    }

    /** No idempotency key has a space. */
    public String getCompletionKey() {
        return "completed import " + upload.getOptions().caller().requestId();
    }
}
