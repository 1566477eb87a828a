package io.gridshed.cell.readings;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.proto.readings.CorrectionEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.server.rpc.RpcResponses;
import io.gridshed.settlement.readings.ReadingBatch;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;

/** Checks and stores the readings that operators import or correct. Calls block; they run on virtual threads. */
final class ReadingFileService extends RegionReadingsServiceGrpc.RegionReadingsServiceImplBase {
    private final ControlPlane control;
    private final ReadingValidator validator;
    private final LogReadingSink sink;

    private final ReplicatedLog log;
    private final ReadingsStateMachine readings;

    ReadingFileService(
            ControlPlane control,
            ReadingValidator validator,
            LogReadingSink sink,
            ReplicatedLog log,
            ReadingsStateMachine readings) {
        this.control = control;
        this.validator = validator;
        this.sink = sink;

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
        RpcResponses.sendResponse(observer, () -> {
            ReadingFileReply reply = storeBatch(request);
            log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
            return reply;
        });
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
            Iterables.concat(comparison.getCountedBatches(), comparison.getConflictBatches())
                    .forEach(batch -> sink.submitWithoutDelay(batch).join());
            if (comparison.getReply().getCountedCount() > 0) {
                return subtractLostRows(
                        comparison.getReply(), compareRuns(request, runs).getReply());
            }
        }
        return comparison.getReply();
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
        runs.forEach(run -> batch.addChunk(run.deviceIndex(), run.chunk()));
        var correction = CorrectionEntry.newBuilder()
                .setRecord(request.getCorrection())
                .setPackedChunks(UnsafeByteOperations.unsafeWrap(batch.toByteArray()));
        byte[] entry = ReadingsStateMachine.createEntry()
                .setCorrection(correction)
                .build()
                .toByteArray();
        readings.checkEntry(entry);
        new ReadingAdmission(log, readings).appendEntry(entry).join();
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

        List<FileRun> runs = new ArrayList<>();
        for (ReadingFileBatch.Run rows : request.getRunsList()) {
            byte[] encoded = rows.getChunk().toByteArray();
            int deviceIndex = registry.findDeviceIndex(rows.getDeviceId());
            var run = new FileRun(
                    request.getFileName(), rows, deviceIndex, ReadingChunk.parseChunk(encoded, 0, encoded.length));
            for (int offset = 0; offset < run.chunk().getReadingCount(); offset++) {
                checkInterval(run, offset);
            }
            runs.add(run);
        }
        // Every interval has begun by now, so a release that this barrier misses ends its period after all of them.
        control.startReadBarrier().join();
        runs.forEach(run -> checkOwnership(request.getRegion(), run));
        return runs;
    }

    /** The center sends each row to its owner, but a move or an enrollment may be in progress. */
    private void checkOwnership(String region, FileRun run) {
        DeviceRegistry registry = control.getState().getRegistry();
        boolean isKnown = run.deviceIndex() != DeviceIdTable.NOT_FOUND;
        if (isKnown
                && registry.mayStoreReadings(
                        run.deviceIndex(), run.getStartMillis(0), run.chunk().getLastIntervalStartMillis())) {
            return;
        }
        // The center repeats a call after UNAVAILABLE, which is of no use once the period has ended.
        boolean isClosed =
                isKnown && registry.getOwnershipPeriods(run.deviceIndex()).isClosed();
        throw (isClosed ? Status.FAILED_PRECONDITION : Status.UNAVAILABLE)
                .withDescription(run.describeProblem(
                        run.chunk().getReadingCount() - 1,
                        "device_id=%s is entering or leaving region=%s; send the file again"
                                .formatted(run.rows().getDeviceId(), region)))
                .asRuntimeException();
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
