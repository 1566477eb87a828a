package io.gridshed.center.service;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.client.format.Mappers;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.UploadReport;
import io.gridshed.core.center.CenterState;
import io.gridshed.core.center.proto.Decision;
import io.gridshed.core.format.Bitmaps;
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
record ImportLifecycle(
        CenterReplica replica,
        ConnectorService connectors,
        Duration stallTimeout,
        String action,
        FileUpload upload,
        OutputStream output) {
    static final String DRY_RUN_DETAIL = "The file is valid. Nothing was changed.";

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    /** Returns false, and sends nothing, unless an import is complete under the key. */
    boolean answerReplay() throws IOException {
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
    void bindKey(Object auditDetail) throws IOException {
        new RequestRunner(replica)
                .commitRequest(
                        upload.getOptions().caller(),
                        action,
                        List.of(upload.computeFileHash(), upload.getOptions().arguments()),
                        request -> request.setIsRepeatable(true)
                                .setDetail(Mappers.JSON.valueToTree(auditDetail).toString()));
    }

    /** Describes an import whose rows are committed, and protect no device. */
    Decision createCompletion(UploadReport report, Collection<String> regions) {
        return createCompletion(report, regions, new RoaringBitmap());
    }

    /**
     * Describes an import whose rows are committed. It is in effect once {@code regions} have all earlier changes too, and the restricted
     * equipment among its {@code devices} is released.
     */
    Decision createCompletion(UploadReport report, Collection<String> regions, RoaringBitmap devices) {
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
    void reportDelivery(Decision completion, @Nullable String detail, @Nullable String conflict) throws IOException {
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
            UploadReport.writeLine(report.put("detail", "Waiting for regions=" + regions), output);
        }
        String pendingDetail = putPendingRegions(report, completion);
        boolean isPending = pendingDetail != null;
        String text = conflict != null ? conflict : isPending ? pendingDetail : detail;
        report.putPOJO(
                "outcome", conflict != null ? Outcome.UNKNOWN : isPending ? Outcome.PENDING : Outcome.ACKNOWLEDGED);
        UploadReport.writeLine(text == null ? report.without("detail") : report.put("detail", text), output);
    }

    static String describeIncompleteImport(@Nullable String cause) {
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
        report.putPOJO("pending_regions", regions);
        return regions.isEmpty() ? null : OperationResponse.describeUnreleasedEquipment(regions);
    }

    private List<String> putDeliveryState(ObjectNode report, Decision completion) {
        ToIntFunction<List<String>> countChanges = regions -> replica.readState(
                state -> state.getOutbox().countChanges(regions, completion.getImportOutboxSequence()));
        List<String> pendingRegions = completion.getRegistryRegionsList().stream()
                .filter(region -> countChanges.applyAsInt(List.of(region)) > 0)
                .toList();
        report.putPOJO("pending_regions", pendingRegions);
        if (report.has("pending_batch_count")) {
            report.put("pending_batch_count", countChanges.applyAsInt(pendingRegions));
        }
        return pendingRegions;
    }

    /** No idempotency key has a space. */
    String getCompletionKey() {
        return "completed import " + upload.getOptions().caller().requestId();
    }
}
