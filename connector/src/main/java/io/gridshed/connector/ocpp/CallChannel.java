package io.gridshed.connector.ocpp;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps at most one call to a charger outstanding. It neither queues nor repeats a call, so none can overtake another. */
final class CallChannel {
    static final long TIMEOUT_MILLIS = 30_000;
    private static final int MAX_MESSAGE_ID_LENGTH = 36;

    private record OutstandingCall(String messageId, long sentMillis, Consumer<JsonNode> resultHandler) {}

    private final SessionRuntime runtime;
    private @Nullable OutstandingCall outstanding;
    private long callCount;
    private long lastRoundTripMillis;

    CallChannel(SessionRuntime runtime) {
        this.runtime = runtime;
    }

    boolean isIdle() {
        return outstanding == null;
    }

    boolean hasTimedOut() {
        return outstanding != null && runtime.getMonotonicMillis() - outstanding.sentMillis() >= TIMEOUT_MILLIS;
    }

    /** Returns the duration of the last call, or that of the outstanding one if it is longer already. */
    long getRoundTripMillis() {
        return Math.max(
                lastRoundTripMillis, outstanding == null ? 0 : runtime.getMonotonicMillis() - outstanding.sentMillis());
    }

    void sendCall(OcppRequest request, Consumer<JsonNode> resultHandler) {
        sendCall(request, "", resultHandler);
    }

    /** @param resultHandler gets the result's payload, or a missing node for an error or invalid JSON */
    void sendCall(OcppRequest request, String messageIdSuffix, Consumer<JsonNode> resultHandler) {
        checkState(outstanding == null, "Cannot send action=%s while outstanding=%s", request.action(), outstanding);
        String messageId = Ascii.truncate(
                Long.toString(++callCount, Character.MAX_RADIX) + messageIdSuffix, MAX_MESSAGE_ID_LENGTH, "");
        outstanding = new OutstandingCall(messageId, runtime.getMonotonicMillis(), resultHandler);
        runtime.sendText(new OcppMessage.Call(messageId, request.action(), request.payload()).formatText());
    }

    void completeCall(String messageId, JsonNode payload) {
        OutstandingCall call = outstanding;
        if (call != null && call.messageId().equals(messageId)) {
            outstanding = null;
            lastRoundTripMillis = runtime.getMonotonicMillis() - call.sentMillis();
            call.resultHandler().accept(payload);
        }
    }

    /** Keeps waiting for the outstanding call, but ignores its result. */
    void discardResult() {
        if (outstanding != null) {
            outstanding = new OutstandingCall(outstanding.messageId(), outstanding.sentMillis(), _ -> {});
        }
    }
}
