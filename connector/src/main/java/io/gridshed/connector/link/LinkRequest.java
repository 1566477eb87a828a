package io.gridshed.connector.link;

import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One request, which the link repeats until it has an answer or its timeout has passed. */
final class LinkRequest {
    private static final int TIMEOUT_MILLIS = 8000;

    /** Determines the request's node, lane and priority. */
    enum Kind {
        URGENT,
        KEEPALIVE,
        STANDBY_KEEPALIVE,
        READINGS
    }

    /**
     * @param sentMillis when the answered attempt was sent
     * @param streamNumber that of the stream which carried it
     */
    record Answer(DeviceResponse response, long sentMillis, long streamNumber) {}

    final String deviceId;
    final Kind kind;

    /** Called for each attempt, so that it carries the present status. */
    final Supplier<DeviceRequest.Builder> createMessage;

    final long deadlineMillis;
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    /** When the last attempt was sent, or has failed. */
    long attemptMillis;

    LinkRequest(String deviceId, Kind kind, Supplier<DeviceRequest.Builder> createMessage, long nowMillis) {
        this.deviceId = deviceId;
        this.kind = kind;
        this.createMessage = createMessage;
        deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    }
}
