package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.CodedOutputStream;
import io.gridshed.proto.readings.DeviceRegisters;
import io.gridshed.proto.readings.RegisterBatch;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.settlement.readings.RegisterSet;
import io.gridshed.settlement.readings.RegisterStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Commits registers to the readings log, with one entry outstanding. Requests that arrive meanwhile share the next one. */
final class LogRegisterStore implements RegisterStore {
    private static final int MAX_QUEUED_BYTES = 1_500_000;

    private record QueuedRequest(DeviceRegisters additions, CompletableFuture<DeviceRegisters> response) {}

    private final Function<byte[], CompletableFuture<byte[]>> appender;
    private List<QueuedRequest> queuedRequests = new ArrayList<>();
    private int queuedBytes;
    private boolean isAppending;

    /** @param appender appends an entry, and returns the result of applying it */
    LogRegisterStore(Function<byte[], CompletableFuture<byte[]>> appender) {
        this.appender = appender;
    }

    @Override
    public CompletableFuture<RegisterSet> mergeRegisters(int deviceIndex, RegisterSet additions) {
        checkArgument(deviceIndex >= 0, "deviceIndex=%s is negative", deviceIndex);
        return queueRequest(DeviceRegisters.newBuilder()
                        .setDeviceIndex(deviceIndex)
                        .setRegisters(additions.toBytes())
                        .build())
                .thenApply(merged -> RegisterSet.parseBytes(merged.getRegisters()));
    }

    private CompletableFuture<DeviceRegisters> queueRequest(DeviceRegisters additions) {
        var response = new CompletableFuture<DeviceRegisters>();
        synchronized (this) {
            if (queuedBytes >= MAX_QUEUED_BYTES) {
                return CompletableFuture.failedFuture(new LogUnavailableException(
                        "The queue of registers has reached MAX_QUEUED_BYTES=" + MAX_QUEUED_BYTES));
            }
            queuedRequests.add(new QueuedRequest(additions, response));
            queuedBytes += CodedOutputStream.computeMessageSize(RegisterBatch.REGISTERS_FIELD_NUMBER, additions);
            if (isAppending) {
                return response;
            }
            isAppending = true;
        }
        appendQueuedRequests();
        return response;
    }

    private synchronized List<QueuedRequest> takeQueuedRequests() {
        List<QueuedRequest> requests = queuedRequests;
        queuedRequests = new ArrayList<>();
        queuedBytes = 0;
        isAppending = !requests.isEmpty();
        return requests;
    }

    private void appendQueuedRequests() {
        List<QueuedRequest> requests = takeQueuedRequests();
        if (requests.isEmpty()) {
            return;
        }
        var batch = RegisterBatch.newBuilder();
        requests.forEach(request -> batch.addRegisters(request.additions()));
        var _ = CompletableFuture.completedFuture(ReadingsStateMachine.createEntry()
                        .setRegisters(batch)
                        .build()
                        .toByteArray())
                .thenCompose(appender)
                .thenApply(result -> parseMessage(RegisterBatch.parser(), result, "The result of a register entry"))
                .whenComplete((kept, failure) -> {
                    for (int index = 0; index < requests.size(); index++) {
                        if (failure == null) {
                            requests.get(index).response().complete(kept.getRegisters(index));
                        } else {
                            requests.get(index).response().completeExceptionally(failure);
                        }
                    }
                    appendQueuedRequests();
                });
    }
}
