package io.gridshed.gateway.shard;

import io.gridshed.protocol.message.ReadingChunk;

/** Takes uploads of buffered readings. It shares no queue or rate limit with the shards. */
public final class BacklogWorker implements Worker {
    private static final int QUEUE_CAPACITY = 1 << 13;

    private final GatewayClock clock;
    private final DeviceSlots slots;
    private final TaskQueue requestQueue;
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
        rateLimiter = new DeviceRateLimiter(settings, counters, slots.getRecords());
    }

    public TaskQueue getRequestQueue() {
        return requestQueue;
    }

    @Override
    public boolean runOnce() {
        nowMillis = clock.getMonotonicMillis();
        return uploads.runOnce(nowMillis) || requestQueue.runTasks();
    }

    /** Takes one chunk, on this worker's thread. The reply follows its commit. */
    public void handleUpload(int deviceIndex, int keyGeneration, ReadingChunk chunk, Responder responder) {
        if (rateLimiter.tryAcquire(slots.getSlot(deviceIndex), nowMillis)) {
            uploads.addUpload(deviceIndex, keyGeneration, chunk, responder, nowMillis);
        }
    }
}
