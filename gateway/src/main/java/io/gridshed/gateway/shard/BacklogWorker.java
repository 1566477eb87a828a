package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.session.SlotRecords.Field;

/** Takes uploads of buffered readings. It shares no queue or rate limit with the shards. */
public final class BacklogWorker implements Worker {
    static final int RECORD_WORD_COUNT = 2;
    static final Field READING_FINGERPRINT = new Field(0, 0, 64);

    private static final Field REQUEST_REFILL_MILLIS = new Field(1, 0, 32);
    private static final int QUEUE_CAPACITY = 1 << 13;

    private final GatewayClock clock;
    private final DeviceSlots slots;
    private final TaskQueue requestQueue;
    private final BatchRunner requests;
    private final DeviceRateLimiter rateLimiter;
    private final UploadBatcher uploads;
    private long nowMillis;

    BacklogWorker(
            GatewaySettings settings,
            GatewayClock clock,
            GatewayCounters counters,
            DeviceSlots slots,
            UploadBatcher uploads) {
        this.clock = clock;
        this.slots = slots;
        this.uploads = uploads;
        requestQueue = new TaskQueue(QUEUE_CAPACITY, counters);
        requests = new BatchRunner(requestQueue::pollBatch, /* prefetcher= */ null);
        rateLimiter = new DeviceRateLimiter(settings, counters, slots.getRecords(), REQUEST_REFILL_MILLIS);
    }

    public TaskQueue getRequestQueue() {
        return requestQueue;
    }

    @Override
    public boolean runOnce() {
        nowMillis = clock.getMonotonicMillis();
        return uploads.runOnce(nowMillis) || requests.runMessages(BATCH_SIZE) > 0;
    }

    /** Takes one chunk, on this worker's thread. The reply follows its commit. */
    public void handleUpload(int deviceIndex, int keyGeneration, ReadingChunk chunk, Responder responder) {
        if (rateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis)) {
            uploads.addUpload(deviceIndex, keyGeneration, chunk, responder, nowMillis);
        }
    }
}
