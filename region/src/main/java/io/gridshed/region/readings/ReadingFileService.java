package io.gridshed.region.readings;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.api.readings.proto.ReadingFileBatch;
import io.gridshed.api.readings.proto.ReadingFileReply;
import io.gridshed.api.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.api.rpc.RpcResponses;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.DeviceRegistry;
import io.gridshed.core.readings.ReadingBatch;
import io.gridshed.core.readings.proto.CorrectionEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.ReplicatedLog;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Instant;

/** Checks and stores the readings that operators import or correct. Calls block; they run on virtual threads. */
final class ReadingFileService extends RegionReadingsServiceGrpc.RegionReadingsServiceImplBase {
    private final ControlPlane control;
    private final ReadingValidator validator;
    private final LogReadingSink sink;
    private final ReplicatedLog log;

    ReadingFileService(ControlPlane control, ReadingValidator validator, LogReadingSink sink, ReplicatedLog log) {
        this.control = control;
        this.validator = validator;
        this.sink = sink;
        this.log = log;
    }

    @Override
    public void checkReadings(ReadingFileBatch request, StreamObserver<ReadingFileReply> observer) {
        answerCall(observer, () -> resolveRuns(request));
    }

    @Override
    public void storeReadings(ReadingFileBatch request, StreamObserver<ReadingFileReply> observer) {
        answerCall(observer, () -> {
            ReadingBatch batch = resolveRuns(request);
            if (request.hasCorrection()) {

                var correction = CorrectionEntry.newBuilder()
                        .setRecord(request.getCorrection())
                        .setPackedChunks(UnsafeByteOperations.unsafeWrap(batch.toByteArray()));
                log.appendEntry(ReadingsStateMachine.createEntry()
                                .setCorrection(correction)
                                .build()
                                .toByteArray())
                        .join();
            } else {
                sink.submitWithoutDelay(batch).join();
            }
        });
    }

    /** Replaces device identifiers with indexes, and throws at the first reading that this region cannot store. */
    private ReadingBatch resolveRuns(ReadingFileBatch request) {
        control.startReadBarrier().join();
        if (!control.isClockValid()) {
            throw Status.UNAVAILABLE
                    .withDescription("The node has no valid region time")
                    .asRuntimeException();
        }
        DeviceRegistry registry = control.getState().getRegistry();
        var batch = new ReadingBatch();
        for (ReadingFileBatch.Run run : request.getRunsList()) {
            byte[] encoded = run.getChunk().toByteArray();
            ReadingChunk chunk = ReadingChunk.parseChunk(encoded, 0, encoded.length);
            int deviceIndex = registry.findDeviceIndex(run.getDeviceId());
            long intervalMillis = chunk.getIntervalSeconds() * 1000L;
            for (int offset = 0; offset < chunk.getReadingCount(); offset++) {
                long startMillis = chunk.getFirstIntervalStartMillis() + offset * intervalMillis;
                String defect = deviceIndex == DeviceIdTable.NOT_FOUND || !registry.isOwnedAt(deviceIndex, startMillis)
                        ? "region %s did not own device_id=%s at %s; name the region that did"
                                .formatted(request.getRegion(), run.getDeviceId(), Instant.ofEpochMilli(startMillis))
                        : validator
                                .findDefect(chunk.getIntervalSeconds(), startMillis, startMillis + intervalMillis)
                                .orElse(null);
                if (defect != null) {
                    throw Status.INVALID_ARGUMENT
                            .withDescription(
                                    request.getFileName() + ", " + describeLine(run, chunk, offset) + ": " + defect)
                            .asRuntimeException();
                }
            }
            batch.addChunk(deviceIndex, encoded, 0, encoded.length);
        }
        return batch;
    }

    /** The line is exact unless blank lines interrupt the run. */
    private static String describeLine(ReadingFileBatch.Run run, ReadingChunk chunk, int offset) {
        return run.getLastLine() - run.getFirstLine() + 1 == chunk.getReadingCount()
                ? "line " + (run.getFirstLine() + offset)
                : "lines " + run.getFirstLine() + " to " + run.getLastLine();
    }

    private static void answerCall(StreamObserver<ReadingFileReply> observer, Runnable action) {
        RpcResponses.sendResponse(observer, () -> {
            action.run();
            return ReadingFileReply.getDefaultInstance();
        });
    }
}
