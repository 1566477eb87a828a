package io.gridshed.connector.link;

import com.google.protobuf.ByteString;
import io.gridshed.connector.api.CellUnavailableException;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.UploadResult;
import io.gridshed.protocol.message.ReadingChunk;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Stores one device's chunks in order. Only the link's thread calls it. */
final class ReadingUpload {
    private final Attachment attachment;
    private final ArrayDeque<ReadingChunk> chunks;

    ReadingUpload(Attachment attachment, List<ReadingChunk> chunks) {
        this.attachment = attachment;
        this.chunks = new ArrayDeque<>(chunks);
    }

    static CompletableFuture<UploadResult> sendChunk(Attachment attachment, ReadingChunk chunk) {
        return sendRequest(
                        attachment,
                        attachment.getCell(),
                        request -> request.setReadingChunk(ByteString.copyFrom(chunk.getEncoded())))
                .thenApply(DeviceResponse::getUpload);
    }

    /** Completes when all that remains is durable. */
    CompletableFuture<Void> sendNextPart() {
        return chunks.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : sendChunk(attachment, chunks.getFirst()).thenCompose(this::handleResult);
    }

    private CompletableFuture<Void> handleResult(UploadResult result) {
        int finishedCount = result.getStoredCount() + result.getRejectedCount();
        if (finishedCount == 0) {
            throw new CellUnavailableException(
                    "The cell has deferred the readings of device_id=" + attachment.profile.deviceId());
        }
        MeterRegistry metrics = attachment.context.metrics();
        metrics.counter("gridshed.connector.readings.stored").increment(result.getStoredCount());
        metrics.counter("gridshed.connector.readings.rejected").increment(result.getRejectedCount());
        ReadingChunk chunk = chunks.removeFirst();
        if (finishedCount < chunk.getReadingCount()) {
            ReadingChunk.encodeAll(
                            chunk.getIntervalSeconds(),
                            chunk.toReadings().subList(finishedCount, chunk.getReadingCount()))
                    .reversed()
                    .forEach(chunks::addFirst);
        }
        return sendNextPart();
    }

    static CompletableFuture<DeviceResponse> sendRequest(
            Attachment attachment, CellClient cell, UnaryOperator<DeviceRequest.Builder> setContent) {
        return attachment
                .sendRequest(cell, LinkRequest.Kind.READINGS, setContent)
                .thenApply(answer -> {
                    if (answer.response().hasFailure()) {
                        throw new CellUnavailableException("A request of device_id=%s got failure=%s"
                                .formatted(
                                        attachment.profile.deviceId(),
                                        answer.response().getFailure()));
                    }
                    return answer.response();
                });
    }
}
