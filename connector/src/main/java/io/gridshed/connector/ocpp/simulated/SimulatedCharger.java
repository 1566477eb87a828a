package io.gridshed.connector.ocpp.simulated;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.connector.ocpp.CommandId;
import io.gridshed.connector.ocpp.OcppJson;
import io.gridshed.connector.ocpp.OcppMessage;
import io.gridshed.connector.ocpp.OcppVersion;
import io.gridshed.settlement.readings.MeterRegister;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The firmware of a charger with one outlet, without I/O. Arguments named {@code nowMillis} are reference time. Not thread-safe. */
public final class SimulatedCharger {
    private static final long CALL_TIMEOUT_MILLIS = 30_000;
    private static final long RETRY_DELAY_MILLIS = 10_000;
    private static final long MAX_CLOCK_ROUND_TRIP_MILLIS = 2000;
    private static final long BOOT_CLOCK_ERROR_MILLIS = -7_200_000;
    private static final int MAX_REGISTERS_PER_CALL = 200;
    private static final int QUEUE_CAPACITY = 4096;
    private static final int SHORT_QUEUE_CAPACITY = 10;

    private record OutstandingCall(String messageId, String action, long sentMillis, List<MeterRegister> registers) {}

    private final Set<ChargerQuirk> quirks;
    private final ChargerPlatform platform;
    private final ChargerPayloads payloads;
    private final ChargerProfiles profiles;
    private final ArrayDeque<MeterRegister> queuedRegisters = new ArrayDeque<>();
    private long clockOffsetMillis;
    private long alignedIntervalMillis;
    private long nextBoundaryMillis;
    private long sampleIntervalMillis = 60_000;
    private long nextSampleMillis;
    private long retryMillis;
    private long pingIntervalMillis;
    private long heardMillis;
    private boolean isPingOutstanding;
    private long callCount;
    private @Nullable OutstandingCall outstanding;
    private String reportedState = "";
    private boolean isConnected;
    private boolean isAccepted;
    private boolean isBootDue;
    private boolean isHeartbeatDue;
    private boolean isSampleDue;
    private boolean isSampleTriggered;

    /** In 2.0.1 a triggered sample has the aligned measurands. */
    private boolean hasTriggeredPower;

    private boolean isInTransaction = true;
    private boolean isTransactionReported = true;
    private int transactionId = 1;

    public SimulatedCharger(OcppVersion version, Set<ChargerQuirk> quirks, ChargerPlatform platform) {
        this.quirks = quirks;
        hasTriggeredPower = version == OcppVersion.V1_6;
        this.platform = platform;
        payloads = new ChargerPayloads(version, quirks);
        profiles = new ChargerProfiles(version, quirks, platform);
        rebootCharger();
    }

    /** Keeps the profile, the configuration and the queued samples. */
    public void rebootCharger() {
        closeConnection();
        profiles.cutPower();
        isAccepted = false;
        if (quirks.contains(ChargerQuirk.WRONG_TIME_AFTER_BOOT)) {
            stepClock(BOOT_CLOCK_ERROR_MILLIS - clockOffsetMillis);
        }
    }

    /** Stores a profile of another party, such as an installer. */
    public void installProfile(ProfileSlot slot, StoredProfile profile) {
        profiles.installProfile(slot, profile);
    }

    /** Starts or ends a transaction. A new charger is in one. */
    public void setInTransaction(boolean isNowInTransaction) {
        isInTransaction = isNowInTransaction;
        if (!isInTransaction) {
            profiles.deleteTransactionProfiles();
        }
    }

    /** Whole intervals that the step skips get no sample. */
    public void stepClock(long offsetMillis) {
        clockOffsetMillis += offsetMillis;
        if (alignedIntervalMillis > 0) {
            nextBoundaryMillis += offsetMillis / alignedIntervalMillis * alignedIntervalMillis;
        }
    }

    /** Makes this a charger that has sampled {@code registers}, at least one, while it was offline. */
    public void resumeSampling(List<MeterRegister> registers, long intervalMillis) {
        registers.forEach(this::queueRegister);
        alignedIntervalMillis = intervalMillis;
        nextBoundaryMillis =
                registers.getLast().boundaryMillis() + (1 + clockOffsetMillis / intervalMillis) * intervalMillis;
    }

    public void openConnection(long nowMillis) {
        receivePong(nowMillis);
        isConnected = true;
        isBootDue = !isAccepted;
    }

    public void closeConnection() {
        isConnected = false;
        outstanding = null;
    }

    /** Returns false also after a call or a ping has timed out. The platform must then close the connection. */
    public boolean isConnected() {
        return isConnected;
    }

    public boolean hasQueuedRegisters() {
        return !queuedRegisters.isEmpty();
    }

    /** Any other message also shows that the connection works. */
    public void receivePong(long nowMillis) {
        heardMillis = nowMillis;
        isPingOutstanding = false;
    }

    public void receiveMessage(OcppMessage message, long nowMillis) {
        receivePong(nowMillis);
        sampleBoundaries(nowMillis);
        if (message instanceof OcppMessage.Call call) {
            if (isAccepted) {
                answerCall(call, nowMillis);
            }
        } else if (outstanding != null && outstanding.messageId().equals(message.messageId())) {
            OutstandingCall call = outstanding;
            outstanding = null;
            if (message instanceof OcppMessage.CallResult result) {
                handleResult(call, result.payload(), nowMillis);
            } else {
                retryMillis = nowMillis + RETRY_DELAY_MILLIS;
            }
        }
        advanceTime(nowMillis);
    }

    public void advanceTime(long nowMillis) {
        sampleBoundaries(nowMillis);
        profiles.applyProfile(nowMillis + clockOffsetMillis);
        if (nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + sampleIntervalMillis;
            isSampleDue = true;
        }
        if (outstanding != null && nowMillis - outstanding.sentMillis() >= CALL_TIMEOUT_MILLIS) {
            closeConnection();
        }
        if (nowMillis >= getPingDeadlineMillis() && isPingOutstanding) {
            closeConnection();
        } else if (nowMillis >= getPingDeadlineMillis()) {
            isPingOutstanding = true;
            platform.sendPing();
        }
        if (isConnected && outstanding == null) {
            sendNextCall(nowMillis);
        }
    }

    public long getNextDeadlineMillis(long nowMillis) {
        long deadlineMillis =
                nowMillis + profiles.getChangeDelayMillis(nowMillis + clockOffsetMillis, nextSampleMillis - nowMillis);
        if (alignedIntervalMillis > 0) {
            deadlineMillis = Math.min(deadlineMillis, nextBoundaryMillis - clockOffsetMillis);
        }
        if (retryMillis > nowMillis) {
            deadlineMillis = Math.min(deadlineMillis, retryMillis);
        }
        deadlineMillis = Math.min(deadlineMillis, getPingDeadlineMillis());
        return outstanding == null
                ? deadlineMillis
                : Math.min(deadlineMillis, outstanding.sentMillis() + CALL_TIMEOUT_MILLIS);
    }

    /** Returns when the next ping is due, or when the outstanding one times out. */
    private long getPingDeadlineMillis() {
        return isConnected && pingIntervalMillis > 0
                ? heardMillis + (isPingOutstanding ? 2 : 1) * pingIntervalMillis
                : Long.MAX_VALUE;
    }

    private void sampleBoundaries(long nowMillis) {
        while (alignedIntervalMillis > 0 && nextBoundaryMillis <= nowMillis + clockOffsetMillis) {
            queueRegister(new MeterRegister(
                    nextBoundaryMillis,
                    platform.readEnergyWattHours(nextBoundaryMillis - clockOffsetMillis),
                    /* isInterpolated= */ false));
            nextBoundaryMillis += alignedIntervalMillis;
        }
    }

    private void queueRegister(MeterRegister register) {
        if (!quirks.contains(ChargerQuirk.NO_ALIGNED_SAMPLES)) {
            queuedRegisters.add(register);
        }
        if (queuedRegisters.size()
                > (quirks.contains(ChargerQuirk.SHORT_SAMPLE_QUEUE) ? SHORT_QUEUE_CAPACITY : QUEUE_CAPACITY)) {
            queuedRegisters.remove();
        }
    }

    private void sendNextCall(long nowMillis) {
        long chargerMillis = nowMillis + clockOffsetMillis;
        String unpausedState = platform.readPowerWatts() > 0 ? "Charging" : "SuspendedEV";
        String state = profiles.isPaused() && platform.readPowerWatts() <= 0 ? "SuspendedEVSE" : unpausedState;
        if (isBootDue) {
            isBootDue = false;
            sendCall("BootNotification", payloads.createBootNotification(), List.of(), nowMillis);
        } else if (isHeartbeatDue) {
            isHeartbeatDue = false;
            sendCall("Heartbeat", OcppJson.createObject(), List.of(), nowMillis);
        } else if (isInTransaction != isTransactionReported) {
            isTransactionReported = isInTransaction;
            reportedState = "";
            transactionId += isInTransaction ? 1 : 0;
            sendCall(
                    payloads.getTransactionAction(isInTransaction),
                    payloads.createTransactionChange(isInTransaction, transactionId, chargerMillis, callCount),
                    List.of(),
                    nowMillis);
        } else if (isInTransaction && !state.equals(reportedState)) {
            reportedState = state;
            sendCall(
                    payloads.getStateAction(),
                    payloads.createState(state, transactionId, chargerMillis, callCount),
                    List.of(),
                    nowMillis);
        } else if (!queuedRegisters.isEmpty() && nowMillis >= retryMillis) {
            List<MeterRegister> registers =
                    queuedRegisters.stream().limit(MAX_REGISTERS_PER_CALL).toList();
            sendCall("MeterValues", payloads.createAlignedSamples(registers), registers, nowMillis);
        } else if (isSampleDue || isSampleTriggered) {
            int powerWatts = isSampleDue || hasTriggeredPower ? platform.readPowerWatts() : -1;
            isSampleDue = false;
            isSampleTriggered = false;
            sendCall(
                    "MeterValues",
                    payloads.createSample(chargerMillis, platform.readEnergyWattHours(nowMillis), powerWatts),
                    List.of(),
                    nowMillis);
        }
    }

    private void sendCall(String action, ObjectNode payload, List<MeterRegister> registers, long nowMillis) {
        outstanding = new OutstandingCall(Long.toString(++callCount), action, nowMillis, registers);
        platform.sendText(new OcppMessage.Call(outstanding.messageId(), action, payload).formatText());
    }

    private void handleResult(OutstandingCall call, JsonNode result, long nowMillis) {
        if (!call.registers().isEmpty()) {
            queuedRegisters.removeAll(Set.copyOf(call.registers()));
            platform.onRegistersAcknowledged(call.registers());
        }
        transactionId = result.path("transactionId").asInt(transactionId);
        boolean isBoot = call.action().equals("BootNotification");
        isAccepted |= isBoot;
        if (result.has("currentTime")
                && !quirks.contains(ChargerQuirk.IGNORES_CURRENT_TIME)
                && !(isBoot && quirks.contains(ChargerQuirk.WRONG_TIME_AFTER_BOOT))) {
            if (nowMillis - call.sentMillis() <= MAX_CLOCK_ROUND_TRIP_MILLIS) {
                stepClock(OcppJson.parseTime(result.path("currentTime")) - nowMillis - clockOffsetMillis);
            } else {
                isHeartbeatDue = isBoot;
            }
        }
    }

    private void answerCall(OcppMessage.Call call, long nowMillis) {
        ObjectNode result = switch (call.action()) {
            case "SetChargingProfile" ->
                OcppJson.createStatus(
                        profiles.setProfile(call, isInTransaction ? transactionId : 0, nowMillis + clockOffsetMillis));
            case "GetCompositeSchedule" ->
                profiles.createCompositeSchedule(call.payload(), nowMillis + clockOffsetMillis);
            case "ClearChargingProfile" -> OcppJson.createStatus(profiles.clearProfile());
            case "GetConfiguration", "GetVariables" -> payloads.createVariables(call.payload());
            case "ChangeConfiguration", "SetVariables" -> changeVariable(call.payload(), nowMillis);
            case "TriggerMessage" ->
                triggerMessage(call.payload().path("requestedMessage").asText());
            default -> OcppJson.createStatus("Rejected");
        };
        CommandId commandId = CommandId.parseMessageId(call.messageId());
        if (commandId != null && !result.path("status").asText().equals("Rejected")) {
            platform.onCommandAccepted(commandId, ChargerProfiles.parseProfile(call));
        }
        String text = new OcppMessage.CallResult(call.messageId(), result).formatText();
        platform.sendText(
                quirks.contains(ChargerQuirk.INVALID_CONFIGURATION_JSON)
                                && !call.action().equals("GetCompositeSchedule")
                        ? text.replace("}]}", "},]}")
                        : text);
    }

    private ObjectNode changeVariable(JsonNode change, long nowMillis) {
        long valueMillis =
                1000 * (change.has("value") ? change.path("value") : change.findPath("attributeValue")).asLong();
        switch (change.path("key")
                .asText(change.findPath("variable").path("name").asText())) {
            case "ClockAlignedDataInterval", "Interval" -> {
                if (alignedIntervalMillis != valueMillis) {
                    alignedIntervalMillis = valueMillis;
                    nextBoundaryMillis = ((nowMillis + clockOffsetMillis) / valueMillis + 1) * valueMillis;
                }
            }
            case "MeterValueSampleInterval", "TxUpdatedInterval" -> {
                sampleIntervalMillis = valueMillis;
                nextSampleMillis = nowMillis + valueMillis;
            }
            case "Measurands" ->
                hasTriggeredPower = change.findPath("attributeValue").asText().contains("Power");
            case "WebSocketPingInterval" -> pingIntervalMillis = valueMillis;
            default -> {}
        }
        return payloads.createChangeResult(change);
    }

    private ObjectNode triggerMessage(String requestedMessage) {
        switch (requestedMessage) {
            case "BootNotification" -> isBootDue = true;
            case "Heartbeat" -> isHeartbeatDue = true;
            case "MeterValues" -> isSampleTriggered = true;
            default -> reportedState = "";
        }
        return OcppJson.createStatus(
                requestedMessage.equals("TransactionEvent") && !isInTransaction ? "Rejected" : "Accepted");
    }
}
