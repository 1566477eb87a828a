package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.DeviceListener;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.TimeBounds;
import java.util.ArrayDeque;

/**
 * One connection of an authenticated charger, as a state machine without I/O. It assumes nothing about earlier
 * connections. Call it on its runtime's thread, and call {@link #advanceSession} every second.
 */
public final class ChargerSession {
    /** A charger that has just booted ignores or refuses calls until its {@code BootNotification} is answered. */
    private static final long FIRST_MESSAGE_TIMEOUT_MILLIS = 2000;

    /** A charger sends no other call meanwhile, not even one that starts a charge. */
    private static final long COMMIT_TIMEOUT_MILLIS = 15_000;

    private static final int MAX_DEFERRED_RESULT_COUNT = 1024;
    private static final int MAX_PENDING_REGISTER_COUNT = 16_384;
    private static final long POLL_INTERVAL_MILLIS = 25_000;
    private static final long FAST_POLL_INTERVAL_MILLIS = 5000;

    /** How long samples are frequent after a limit has changed. A vehicle follows within about 10 s. */
    private static final long RESPONSE_DURATION_MILLIS = 12_000;

    /** How long a removed charger stays connected, so that it can be resumed. */
    private static final long REMOVAL_TIMEOUT_MILLIS = 90_000;

    /** @param arrival the region time at which the call arrived */
    private record ReceivedReport(
            ChargerReport report, TimeBounds arrival, boolean isTagCheck, DeferredResult response) {}

    private record DeferredResult(OcppMessage.CallResult result, long deadlineMillis) {}

    private final OcppContext context;
    private final OcppDialect dialect;
    private final SessionRuntime runtime;
    private final CallChannel calls;
    private final StationOutlets outlets = new StationOutlets();
    private final ChargerSetup setup;
    private final ChargerClock clock;
    private final OutletMeter outlet;
    private final CurtailmentLog curtailments = new CurtailmentLog();
    private final AttachedDevice device;
    private final ProfileReconciler reconciler;
    private final ReadingRecorder readings;
    private final ArrayDeque<DeferredResult> deferredResults = new ArrayDeque<>();

    /** The calls that wait for the setup, which tells the number of outlets and who checks tags, and those after them. */
    private final ArrayDeque<ReceivedReport> unresolvedReports = new ArrayDeque<>();

    private long removalDeadlineMillis;
    private long firstCallMillis;
    private long lastPollMillis;
    private long responseEndMillis;
    private int polledLimitWatts = Integer.MAX_VALUE;
    private boolean isHeartbeatDue;
    private boolean isReachable = true;
    private String exclusion = "";
    private boolean isRemoved;
    private boolean isClosed;

    public ChargerSession(OcppContext context, OcppVersion version, DeviceProfile profile, SessionRuntime runtime) {
        this.context = context;
        this.runtime = runtime;
        dialect = version.createDialect(profile.deviceId());
        calls = new CallChannel(runtime);
        setup = new ChargerSetup(dialect, context.readingIntervalSeconds(), outlets);
        clock = new ChargerClock(runtime);
        outlet = new OutletMeter();
        lastPollMillis = runtime.getMonotonicMillis();
        firstCallMillis = lastPollMillis + FIRST_MESSAGE_TIMEOUT_MILLIS;
        device = context.link().attachDevice(profile, new DeviceListener() {
            @Override
            public void handleDirectiveChange(AttachedDevice changed) {
                runtime.execute(ChargerSession.this::advanceSession);
            }

            @Override
            public void handleRemoval(AttachedDevice removed) {
                runtime.execute(() -> {
                    isRemoved = true;
                    removalDeadlineMillis = runtime.getMonotonicMillis() + REMOVAL_TIMEOUT_MILLIS;
                    reconciler.recordRemoval(context.getRegionMillis());
                    advanceSession();
                });
            }

            @Override
            public void handleHandover(AttachedDevice attached) {
                runtime.execute(() -> {
                    recordProblem("handover");
                    closeSession();
                });
            }
        });
        reconciler = new ProfileReconciler(context, dialect, device, calls, setup, clock, outlet, curtailments);
        readings = new ReadingRecorder(context, device, runtime, curtailments, this::advanceSession);
    }

    public void receiveText(String text) {
        if (isClosed) {
            return;
        }
        firstCallMillis = runtime.getMonotonicMillis();
        calls.recordMessage();
        switch (OcppMessage.parseText(text)) {
            case OcppMessage.Call call -> handleCall(call);
            case OcppMessage.CallResult result -> calls.completeCall(result.messageId(), result.payload());
            case OcppMessage.CallError error -> calls.completeCall(error.messageId(), MissingNode.getInstance());
            case null -> recordProblem("invalid_message");
        }
        advanceSession();
    }

    /** Does what is due. */
    public void advanceSession() {
        if (isClosed) {
            return;
        }
        boolean hasTimedOut = !calls.handleTimeouts(action -> recordProblem("unanswered_" + action));
        if (hasTimedOut
                || deferredResults.size() + unresolvedReports.size() > MAX_DEFERRED_RESULT_COUNT
                || readings.getPendingRegisterCount() > MAX_PENDING_REGISTER_COUNT) {
            recordProblem(hasTimedOut ? "call_timeout" : "rate_limit");
            closeSession();
            return;
        }
        long nowMillis = context.getRegionMillis();
        recordResolvedReports(nowMillis);
        reconciler.advanceTime(nowMillis);
        if (isRemoved) {
            if (!deferredResults.isEmpty()) {
                reconciler.recordDelayedState();
            }
            if (reconciler.isReleased() || runtime.getMonotonicMillis() >= removalDeadlineMillis) {
                closeSession();
            } else if (calls.isIdle() && !reconciler.trySendDirective(nowMillis)) {
                var _ = reconciler.trySendResume(nowMillis);
            }
            sendDeferredResults();
            return;
        }
        readings.storeNextReadings(nowMillis);
        sendDeferredResults();
        String currentExclusion = reconciler.findExclusion(nowMillis);
        if (!exclusion.equals(currentExclusion)) {
            exclusion = currentExclusion;
            device.setExclusion(exclusion);
        }
        if (isReachable != reconciler.isCurtailable(nowMillis)) {
            isReachable = !isReachable;
            device.setReachable(isReachable);
        }
        if (calls.isIdle()
                && runtime.getMonotonicMillis() >= firstCallMillis
                && !reconciler.trySendDirective(nowMillis)
                && !setup.trySendStep(calls)
                && !reconciler.trySendExclusionQuery(nowMillis)
                && !reconciler.trySendResume(nowMillis)) {
            pollCharger(nowMillis);
        }
    }

    /** Ends the session and its connection. The charger's profile expires by itself. */
    public void closeSession() {
        if (!isClosed) {
            isClosed = true;
            reconciler.forgetProfile(context.getRegionMillis());
            device.detachDevice();
            runtime.closeConnection();
        }
    }

    private void handleCall(OcppMessage.Call call) {
        if (!call.payload().isObject()) {
            recordProblem("invalid_message");
            sendError(call.messageId(), dialect.getFormatErrorCode(), "The payload is not a valid JSON object");
            return;
        }
        long nowMillis = context.getRegionMillis();
        ObjectNode payload = dialect.createResult(call, nowMillis);
        if (payload == null) {
            sendError(call.messageId(), "NotImplemented", "The action is not implemented");
            return;
        }
        if (call.action().equals("BootNotification")) {
            calls.recordBoot();
            clock.revokeVerification();
            reconciler.forgetProfile(nowMillis);
            setup.restartSetup(dialect.parseBootNotification(call.payload()));
        }
        unresolvedReports.add(new ReceivedReport(
                dialect.parseReport(call),
                context.getRegionTime(),
                dialect.isTagCheck(call),
                new DeferredResult(
                        new OcppMessage.CallResult(call.messageId(), payload),
                        runtime.getMonotonicMillis() + COMMIT_TIMEOUT_MILLIS)));
    }

    private void recordResolvedReports(long nowMillis) {
        while (!unresolvedReports.isEmpty()) {
            ReceivedReport received = unresolvedReports.element();
            ChargerReport report = received.report();
            boolean needsOutletCount =
                    report.outletNumber() <= 0 && !report.samples().isEmpty();
            if ((needsOutletCount && !outlets.isCountKnown())
                    || (received.isTagCheck() && setup.getTagAuthority() == ChargerSetup.TagAuthority.UNKNOWN)) {
                if (runtime.getMonotonicMillis() < received.response().deadlineMillis()) {
                    return;
                }
                sendCommitTimeout(received.response());
            } else if (received.isTagCheck() && setup.getTagAuthority() == ChargerSetup.TagAuthority.LOCAL_LIST) {
                recordProblem("unknown_tag");
                runtime.sendText(new OcppMessage.CallResult(
                                received.response().result().messageId(), dialect.createTagResult("Invalid"))
                        .formatText());
            } else if (recordReport(report, received.arrival(), nowMillis)) {
                deferredResults.add(received.response());
            } else {
                runtime.sendText(received.response().result().formatText());
            }
            unresolvedReports.remove();
        }
    }

    /** Returns whether the report has a boundary's register. The charger deletes that when its call is answered. */
    private boolean recordReport(ChargerReport report, TimeBounds arrival, long nowMillis) {
        int outletNumber = outlets.resolveOutlet(report);
        boolean isOutlet = outletNumber == 1;
        if (isOutlet) {
            outlet.recordReport(report, nowMillis);
            if (report.state() != null) {
                reportStoppedOutlet();
            }
        }
        boolean hasBoundary = false;
        for (MeterSample sample : report.samples()) {
            ChargerClock.SampleTiming timing =
                    clock.recordTimestamp(sample.timeMillis(), arrival, calls.getRoundTripMillis());
            if (timing == ChargerClock.SampleTiming.INVALID) {
                recordProblem("wrong_clock");
                continue;
            }
            boolean isQueued = timing == ChargerClock.SampleTiming.QUEUED;
            int powerWatts = isOutlet && !isQueued ? outlet.measurePower(sample) : MeterSample.UNKNOWN;
            if (powerWatts != MeterSample.UNKNOWN) {
                lastPollMillis = runtime.getMonotonicMillis();
                outlet.recordPower(powerWatts);
                reportPower(powerWatts);
            }
            if (isOutlet && !isQueued) {
                reconciler.recordSample(sample, powerWatts, nowMillis);
            }
            if (sample.energyWattHours() != MeterSample.UNKNOWN
                    && (isOutlet || (outletNumber == 0 && !outlets.hasSeveralOutlets()))) {
                hasBoundary |= readings.addSample(sample, isOutlet, isQueued, nowMillis);
            }
        }
        return hasBoundary;
    }

    private void sendDeferredResults() {
        while (!deferredResults.isEmpty()) {
            if (readings.isDurable()) {
                runtime.sendText(deferredResults.remove().result().formatText());
            } else if (runtime.getMonotonicMillis() >= deferredResults.element().deadlineMillis()) {
                sendCommitTimeout(deferredResults.remove());
            } else {
                return;
            }
        }
    }

    private void sendCommitTimeout(DeferredResult response) {
        recordProblem("commit_timeout");
        clock.recordStall();
        sendError(response.result().messageId(), "InternalError", "The call could not be processed in time");
    }

    /** Asks for a sample if none has come. That also detects a dead connection. */
    private void pollCharger(long nowMillis) {
        ChargingProfile profile = curtailments.findActiveProfile(nowMillis);
        int limitWatts = profile != null ? profile.limitWatts() : Integer.MAX_VALUE;
        if (limitWatts != polledLimitWatts) {
            polledLimitWatts = limitWatts;
            responseEndMillis = nowMillis + RESPONSE_DURATION_MILLIS;
            lastPollMillis = runtime.getMonotonicMillis();
        }
        boolean isUrgent = nowMillis < responseEndMillis
                || reconciler.isProbing()
                || reconciler.hasResumeAttempt()
                || (!clock.isVerified() && !clock.hasVerificationTimedOut());
        if (isHeartbeatDue) {
            // The result of a Heartbeat sets the charger's clock.
            isHeartbeatDue = false;
            calls.sendCall(OcppRequest.createTrigger("Heartbeat"), _ -> {});
        } else if (runtime.getMonotonicMillis() - lastPollMillis
                >= (isUrgent ? FAST_POLL_INTERVAL_MILLIS : POLL_INTERVAL_MILLIS)) {
            lastPollMillis = runtime.getMonotonicMillis();
            isHeartbeatDue = !clock.isVerified();
            calls.sendCall(dialect.createOutletTrigger("MeterValues"), _ -> reportStoppedOutlet());
        }
    }

    /** Many chargers send no sample outside a transaction. */
    private void reportStoppedOutlet() {
        if (outlet.isStopped()) {
            reportPower(0);
        }
    }

    private void reportPower(int powerWatts) {
        ChargingProfile profile = curtailments.findActiveProfile(context.getRegionMillis());
        device.reportPower(powerWatts, profile != null && !profile.isExceededBy(powerWatts));
    }

    private void sendError(String messageId, String errorCode, String description) {
        runtime.sendText(new OcppMessage.CallError(messageId, errorCode, description).formatText());
    }

    private void recordProblem(String cause) {
        context.recordProblem(device.getProfile().deviceId(), cause);
    }
}
