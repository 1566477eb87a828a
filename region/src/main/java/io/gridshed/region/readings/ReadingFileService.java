package io.gridshed.region.readings;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.MovedReadings;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingMarkers;
import io.gridshed.core.readings.ReadingQuery;
import io.gridshed.core.readings.ReadingSink;
import io.gridshed.core.readings.proto.CorrectionEntry;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Checks and stores the readings that operators import or correct. Calls block; they run on virtual threads. */
final class ReadingFileService extends RegionReadingsServiceGrpc.RegionReadingsServiceImplBase {
    private final ControlPlane control;
    private final ReadingValidator validator;
    private final LogReadingSink sink;
    private final OwnerRoutingSink routingSink;
    private final ReplicatedLog log;
    private final ReadingsStateMachine readings;

    ReadingFileService(ControlPlane control, UploadPipeline uploads, ReplicatedLog log, ReadingsStateMachine readings) {
        this.control = control;
        validator = uploads.validator();
        sink = uploads.localSink();
        routingSink = uploads.routingSink();
        this.log = log;
        this.readings = readings;
    }

    @Override
    public void checkReadings(ReadingFileBatch request, StreamObserver<ReadingFileReply> observer) {
        RpcResponses.sendResponse(
                observer, () -> compareRuns(request, resolveRuns(request)).getReply());
    }

    @Override
    public void storeReadings(ReadingFileBatch request, StreamObserver<ReadingFileReply> observer) {
        RpcResponses.sendResponse(observer, () -> storeBatch(request));
    }

    ReadingFileReply storeBatch(ReadingFileBatch request) {
        List<FileRun> runs = resolveRuns(request);
        FileComparison comparison = compareRuns(request, runs);
        if (request.hasCorrection()) {
            if (readings.hasCorrection(request.getCorrection().getRequestId())) {
                // A later correction may have replaced the values.
                return comparison.getReply().toBuilder()
                        .setRepeatedCount(comparison.getReply().getCountedCount())
                        .clearCountedCount()
                        .build();
            }
            appendCorrection(request, runs);
        } else {
            comparison.getCountedBatches().forEach(this::importBatch);
            comparison
                    .getConflictBatches()
                    .forEach(batch -> sink.submitWithoutDelay(batch).join());
            if (comparison.getReply().getCountedCount() > 0) {
                return subtractLostRows(
                        comparison.getReply(), compareRuns(request, runs).getReply());
            }
        }
        return comparison.getReply();
    }

    /** An imported reading goes to the region that would get its upload. */
    private void importBatch(ReadingBatch batch) {
        // The copies commit first, because a repeated import skips the rows that this region has stored.
        routingSink.copyCededReadings(batch).join();
        CompletableFuture<Void> commit = routingSink.needsRouting(batch)
                ? routingSink.submitToOwners(batch, ReadingSink.Priority.BACKLOG)
                : sink.submitWithoutDelay(batch);
        commit.join();
    }

    /** An upload can commit between the comparison and the import. Its rows are the additional conflicts afterwards. */
    private static ReadingFileReply subtractLostRows(ReadingFileReply before, ReadingFileReply after) {
        long lostCount = Math.min(before.getCountedCount(), after.getConflictCount() - before.getConflictCount());
        return lostCount <= 0
                ? before
                : before.toBuilder()
                        .setCountedCount(before.getCountedCount() - lostCount)
                        .setConflictCount(before.getConflictCount() + lostCount)
                        .clearProblems()
                        .addAllProblems(after.getProblemsList())
                        .build();
    }

    private FileComparison compareRuns(ReadingFileBatch request, List<FileRun> runs) {
        var comparison = new FileComparison(validator, request.hasCorrection());
        comparison.compareRuns(runs, readings, log.readBarrier().join());
        return comparison;
    }

    private void appendCorrection(ReadingFileBatch request, List<FileRun> runs) {
        var batch = new ReadingBatch();
        for (FileRun run : runs) {
            List<Reading> values = run.chunk().toReadings();
            ReadingChunk.encodeAll(
                            run.chunk().getIntervalSeconds(),
                            run.getReadingsPerRow() > 1
                                    ? Lists.transform(values, ReadingMarkers::markSplitRow)
                                    : values)
                    .forEach(chunk -> batch.addChunk(run.deviceIndex(), chunk));
        }
        var correction = CorrectionEntry.newBuilder()
                .setRecord(request.getCorrection())
                .setPackedChunks(UnsafeByteOperations.unsafeWrap(batch.toByteArray()));
        log.appendEntry(ReadingsStateMachine.createEntry()
                        .setCorrection(correction)
                        .build()
                        .toByteArray())
                .join();
    }

    /** Finds the device indexes, and throws at the first reading that this region cannot store. */
    private List<FileRun> resolveRuns(ReadingFileBatch request) {
        control.startReadBarrier().join();
        // A cell that is being rebuilt gets its devices before their moves.
        if (!control.isClockValid() || !control.getState().isDispatchEnabled()) {
            throw Status.UNAVAILABLE
                    .withDescription("The node has no valid region time, or its cell is being rebuilt")
                    .asRuntimeException();
        }
        DeviceRegistry registry = control.getState().getRegistry();
        var ownership = new ReadingOwnership(control.getState());
        List<FileRun> runs = new ArrayList<>();
        for (ReadingFileBatch.Run rows : request.getRunsList()) {
            byte[] encoded = rows.getChunk().toByteArray();
            int deviceIndex = registry.findDeviceIndex(rows.getDeviceId());
            var run = new FileRun(
                    request.getFileName(), rows, deviceIndex, ReadingChunk.parseChunk(encoded, 0, encoded.length));
            for (int offset = 0; offset < run.chunk().getReadingCount(); offset++) {
                long startMillis = run.getStartMillis(offset);
                if (deviceIndex == DeviceIdTable.NOT_FOUND
                        || !(registry.isOwnedAt(deviceIndex, startMillis)
                                || ownership.isTakenOver(deviceIndex, startMillis, run.getStartMillis(offset + 1))
                                || (request.hasCorrection() && hasReadingAfterMove(run, offset)))) {
                    throw run.createError(
                            offset,
                            "region %s did not own device_id=%s at %s; name the region that did"
                                    .formatted(
                                            request.getRegion(),
                                            rows.getDeviceId(),
                                            Instant.ofEpochMilli(startMillis)));
                }
                checkInterval(run, offset);
                if (request.hasCorrection()) {
                    checkNotCeded(request, run, offset);
                    checkNotForwarded(request, run, offset);
                }
            }
            runs.add(run);
        }
        return runs;
    }

    /** Throws if a later owner may credit the interval, and {@code request} came here only because the device has returned. */
    private void checkNotCeded(ReadingFileBatch request, FileRun run, int offset) {
        long startMillis = run.getStartMillis(offset);
        String laterRegion = new ReadingOwnership(control.getState())
                .findCededRegion(run.deviceIndex(), startMillis, run.getStartMillis(offset + 1));
        if (request.getIsRegionNamed() || laterRegion.isEmpty() || laterRegion.equals(request.getRegion())) {
            return;
        }
        throw run.createError(
                offset,
                "region %s may credit the interval of device_id=%s at %s, in which the device moved; name that region as the owner. Only if it refuses the row, name region %s"
                        .formatted(
                                laterRegion,
                                run.rows().getDeviceId(),
                                Instant.ofEpochMilli(startMillis),
                                request.getRegion()));
    }

    /** Throws if the value that a result credits may be in the device's former region, where this correction would have no effect. */
    private void checkNotForwarded(ReadingFileBatch request, FileRun run, int offset) {
        int deviceIndex = run.deviceIndex();
        long startMillis = run.getStartMillis(offset);
        String formerRegion = new ReadingOwnership(control.getState())
                .findObeyedRegion(deviceIndex, startMillis, run.getStartMillis(offset + 1));
        if (formerRegion.isEmpty() || formerRegion.equals(request.getRegion())) {
            return;
        }
        DeviceRegistry registry = control.getState().getRegistry();
        ReadingBlock stored = readStoredReading(run, offset);
        long storedIndex = stored.getAppliedIndex(deviceIndex, 0);
        boolean isStoredLocally = stored.getFlags(deviceIndex, 0) != 0
                && registry.isOwnedAt(deviceIndex, ReadingMarkers.getOwnershipMillis(startMillis, storedIndex));
        // Without a handover no import is forwarded, so a local upload with a status is the only value.
        boolean isOnlyValue = storedIndex != 0
                && storedIndex != ReadingMarkers.SPLIT_ROW_INDEX
                && !MovedReadings.hasHandover(registry, deviceIndex, startMillis);
        if (isStoredLocally && (isOnlyValue || request.getIsRegionNamed())) {
            return;
        }
        throw run.createError(
                offset,
                "device_id=%s may still have obeyed region %s at %s, after its move; name that region as the owner, or the one before it if the device had just moved there. %s"
                        .formatted(
                                run.rows().getDeviceId(),
                                formerRegion,
                                Instant.ofEpochMilli(startMillis),
                                isStoredLocally
                                        ? "Only if they refuse the row, name region " + request.getRegion()
                                        : "If none holds the reading yet, import the row first"));
    }

    /** Returns whether this region has stored the reading although the device had left; see {@link ReadingOwnership}. */
    private boolean hasReadingAfterMove(FileRun run, int offset) {
        checkInterval(run, offset);
        long startMillis = run.getStartMillis(offset);
        long storedIndex = readStoredReading(run, offset).getAppliedIndex(run.deviceIndex(), 0);
        return ReadingMarkers.getOwnershipMillis(startMillis, storedIndex) != startMillis;
    }

    /** Returns a block of the one interval at {@code offset}, with its applied index or marker. */
    private ReadingBlock readStoredReading(FileRun run, int offset) {
        int deviceIndex = run.deviceIndex();
        var query = new ReadingQuery(
                log.readBarrier().join(),
                deviceIndex,
                deviceIndex + 1,
                run.getStartMillis(offset),
                run.getStartMillis(offset + 1));
        return readings.readBlock(query.withAppliedIndexes());
    }

    /** Readings on which a published result depends outlive the retention period, and can still be corrected. */
    private void checkInterval(FileRun run, int offset) {
        int intervalSeconds = run.chunk().getIntervalSeconds();
        long startMillis = run.getStartMillis(offset);
        long endMillis = run.getStartMillis(offset + 1);
        UploadRejection rejection = validator.findRejection(intervalSeconds, startMillis, endMillis);
        if (rejection != UploadRejection.NONE
                && !(rejection == UploadRejection.EXPIRED && readings.isPartitionPinned(startMillis))) {
            throw run.createError(
                    offset,
                    validator
                            .findDefect(intervalSeconds, startMillis, endMillis)
                            .orElseThrow());
        }
    }
}
