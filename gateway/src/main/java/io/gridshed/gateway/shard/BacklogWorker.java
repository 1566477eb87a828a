package io.gridshed.gateway.shard;

import io.gridshed.core.readings.ReadingSink;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadReply;

/** Takes uploads of buffered readings. It shares no queue or rate limit with the shards. */
public final class BacklogWorker implements Worker {
    private static final int QUEUE_CAPACITY = 1 << 13;

    private final GatewayCore core;
    private final TaskQueue requestQueue;
    private final DeviceRateLimiter rateLimiter;
    private final UploadBatcher uploads;
    private long nowMillis;

    BacklogWorker(GatewayCore core) {
        this.core = core;
        requestQueue = new TaskQueue(QUEUE_CAPACITY, core.getCounters());
        rateLimiter = new DeviceRateLimiter(core.getSettings(), core.getCounters());
        uploads = new UploadBatcher(core, ReadingSink.Priority.BACKLOG);
    }

    public TaskQueue getRequestQueue() {
        return requestQueue;
    }

    @Override
    public boolean runOnce() {
        nowMillis = core.getMonotonicMillis();
        return uploads.runOnce(nowMillis) || requestQueue.runTasks();
    }

    /** Takes one chunk, on this worker's thread. The reply follows its commit. */
    public void handleUpload(int deviceIndex, ReadingChunk chunk, Responder<UploadReply> responder) {
        if (rateLimiter.tryAcquire(core.getBacklogLayout().getSlot(deviceIndex), nowMillis)) {
            uploads.addUpload(deviceIndex, chunk, responder, nowMillis);
        }
    }
}
