package io.gridshed.connector.ocpp;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Ascii;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps at most one call to a charger outstanding. It neither queues nor repeats a call, so none can overtake another. Some firmware never
 * answers an optional call that it does not implement. After one timeout, such a call fails without being sent.
 */
final class CallChannel {
    static final long TIMEOUT_MILLIS = 30_000;

    /** A charger that has booted may have dropped the outstanding call, or may answer it directly after its boot. */
    private static final long BOOT_TIMEOUT_MILLIS = 3000;

    private static final long MAX_SILENCE_MILLIS = 2000L * OcppDialect.HEARTBEAT_INTERVAL_SECONDS;
    private static final int MAX_SILENT_TIMEOUT_COUNT = 3;
    private static final int MAX_MESSAGE_ID_LENGTH = 36;

    private record OutstandingCall(
            String messageId, OcppRequest request, long sentMillis, Consumer<JsonNode> resultHandler) {}

    private final SessionRuntime runtime;

    /** These have actions, and values of {@link OcppRequest#getPurpose}. */
    private final Set<String> answeredCalls = new HashSet<>();

    private final Set<String> ignoredCalls = new HashSet<>();

    private @Nullable OutstandingCall outstanding;
    private long abandonMillis = Long.MAX_VALUE;
    private long callCount;
    private long lastRoundTripMillis;
    private long lastMessageMillis;
    private int silentTimeoutCount;

    CallChannel(SessionRuntime runtime) {
        this.runtime = runtime;
        lastMessageMillis = runtime.getMonotonicMillis();
    }

    boolean isIdle() {
        return outstanding == null;
    }

    void recordMessage() {
        lastMessageMillis = runtime.getMonotonicMillis();
        silentTimeoutCount = 0;
    }

    /**
     * Ends an overdue call, and returns false if the connection must be reset instead: it seems dead, or it is unknown which profile the
     * charger holds.
     *
     * @param skipHandler gets the action of an optional call that has timed out
     */
    boolean handleTimeouts(Consumer<String> skipHandler) {
        long nowMillis = runtime.getMonotonicMillis();
        if (nowMillis >= abandonMillis) {
            clearCall();
        }
        OutstandingCall call = outstanding;
        if (call == null || nowMillis - call.sentMillis() < TIMEOUT_MILLIS) {
            // If polls are ignored, only the lack of heartbeats shows a dead connection.
            return ignoredCalls.isEmpty() || nowMillis - lastMessageMillis < MAX_SILENCE_MILLIS;
        }
        OcppRequest request = call.request();
        if (request.isProfileWrite()
                || ++silentTimeoutCount == MAX_SILENT_TIMEOUT_COUNT
                || answeredCalls.contains(request.getPurpose())) {
            return false;
        }
        // A charger may ignore the change of one key, and still accept the others.
        boolean isActionIgnored =
                !answeredCalls.contains(request.action()) && (!request.isChange() || silentTimeoutCount > 1);
        ignoredCalls.add(isActionIgnored ? request.action() : request.getPurpose());
        clearCall();
        skipHandler.accept(request.action());
        call.resultHandler().accept(MissingNode.getInstance());
        return true;
    }

    /** Returns the duration of the last call, or that of the outstanding one if it is longer already. */
    long getRoundTripMillis() {
        return Math.max(
                lastRoundTripMillis, outstanding == null ? 0 : runtime.getMonotonicMillis() - outstanding.sentMillis());
    }

    void sendCall(OcppRequest request, Consumer<JsonNode> resultHandler) {
        sendCall(request, "", resultHandler);
    }

    /** @param resultHandler gets the result's payload, or a missing node for an error, invalid JSON or an ignored call */
    void sendCall(OcppRequest request, String messageIdSuffix, Consumer<JsonNode> resultHandler) {
        checkState(outstanding == null, "Cannot send action=%s while outstanding=%s", request.action(), outstanding);
        if (ignoredCalls.contains(request.action()) || ignoredCalls.contains(request.getPurpose())) {
            resultHandler.accept(MissingNode.getInstance());
            return;
        }
        String messageId = Ascii.truncate(
                Long.toString(++callCount, Character.MAX_RADIX) + messageIdSuffix, MAX_MESSAGE_ID_LENGTH, "");
        outstanding = new OutstandingCall(messageId, request, runtime.getMonotonicMillis(), resultHandler);
        runtime.sendText(new OcppMessage.Call(messageId, request.action(), request.payload()).formatText());
    }

    void completeCall(String messageId, JsonNode payload) {
        OutstandingCall call = outstanding;
        if (call != null && call.messageId().equals(messageId)) {
            clearCall();
            answeredCalls.add(call.request().action());
            if (call.request().isRepeated()) {
                answeredCalls.add(call.request().getPurpose());
            }
            lastRoundTripMillis = runtime.getMonotonicMillis() - call.sentMillis();
            call.resultHandler().accept(payload);
        }
    }

    /** Keeps waiting for the outstanding call, but ignores its result. */
    void discardResult() {
        if (outstanding != null) {
            outstanding = new OutstandingCall(
                    outstanding.messageId(), outstanding.request(), outstanding.sentMillis(), _ -> {});
        }
    }

    /** The new firmware may answer other calls. */
    void recordBoot() {
        discardResult();
        answeredCalls.clear();
        ignoredCalls.clear();
        if (outstanding != null) {
            abandonMillis = runtime.getMonotonicMillis() + BOOT_TIMEOUT_MILLIS;
        }
    }

    private void clearCall() {
        outstanding = null;
        abandonMillis = Long.MAX_VALUE;
    }
}
