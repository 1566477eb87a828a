package io.gridshed.region.readings;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.core.format.StoredMessages.parseMessage;

import io.gridshed.core.readings.RegisterStore;
import io.gridshed.core.readings.proto.BoundaryRegister;
import io.gridshed.core.readings.proto.RegisterBatch;
import io.gridshed.replication.LogUnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Commits registers to the readings log, with one entry outstanding. Requests that arrive meanwhile share the next one. */
final class LogRegisterStore implements RegisterStore {
    /** About 1.5 MB in one entry. */
    private static final int MAX_QUEUED_COUNT = 60_000;

    private record QueuedRequest(BoundaryRegister register, CompletableFuture<BoundaryRegister> response) {}

    private final Function<byte[], CompletableFuture<byte[]>> appender;
    private List<QueuedRequest> queuedRequests = new ArrayList<>();
    private boolean isAppending;

    /** @param appender appends an entry, and returns the result of applying it */
    LogRegisterStore(Function<byte[], CompletableFuture<byte[]>> appender) {
        this.appender = appender;
    }

    @Override
    public CompletableFuture<BoundaryRegister> storeRegister(BoundaryRegister register) {
        checkArgument(register.getDeviceIndex() >= 0, "deviceIndex=%s is negative", register.getDeviceIndex());
        var response = new CompletableFuture<BoundaryRegister>();
        synchronized (this) {
            if (queuedRequests.size() >= MAX_QUEUED_COUNT) {
                return CompletableFuture.failedFuture(new LogUnavailableException(
                        "The queue of registers has reached MAX_QUEUED_COUNT=" + MAX_QUEUED_COUNT));
            }
            queuedRequests.add(new QueuedRequest(register, response));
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
        isAppending = !requests.isEmpty();
        return requests;
    }

    private void appendQueuedRequests() {
        List<QueuedRequest> requests = takeQueuedRequests();
        if (requests.isEmpty()) {
            return;
        }
        var batch = RegisterBatch.newBuilder();
        requests.forEach(request -> batch.addRegisters(request.register()));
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
