package io.gridshed.connector.ocpp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of one OCPP version. */
interface OcppDialect {
    int HEARTBEAT_INTERVAL_SECONDS = 300;
    int SAMPLE_INTERVAL_SECONDS = 20;

    /** Only the charger can detect a paused process, by a ping without an answer. */
    int PING_INTERVAL_SECONDS = 15;

    String SAMPLED_MEASURANDS = MeterSample.ENERGY_MEASURAND + "," + MeterSample.POWER_MEASURAND;

    OcppRequest createSetProfile(
            ChargingProfile profile,
            @Nullable String transactionId,
            RateUnit unit,
            OcppSettings settings,
            long nowMillis);

    /** Returns whether a charger rejects a profile that names no transaction. */
    boolean requiresTransactionId();

    /** Returns whether the connector's profile could replace one that another management system gave the transaction. */
    boolean mayReplaceTransactionProfile(@Nullable String transactionId);

    OcppRequest createScheduleQuery(long durationSeconds, RateUnit unit);

    OcppRequest createOutletCountQuery();

    boolean hasSecondOutlet(JsonNode outletCountResult);

    OcppRequest createClearProfile();

    OcppRequest createOutletTrigger(String requestedMessage);

    /** Returns the name of the message that tells whether the outlet is charging. */
    String getStateMessage();

    /** Returns a call whose result has the model, or that causes a {@code BootNotification}. */
    OcppRequest createModelQuery();

    ChargerModel parseModelResult(JsonNode result);

    ChargerModel parseBootNotification(JsonNode payload);

    OcppRequest createRateUnitQuery();

    RateUnit parseRateUnitResult(JsonNode result);

    /** Returns the calls that configure the meter and the connection. */
    List<OcppRequest> createConfiguration(int readingIntervalSeconds);

    OcppRequest createLocalListEnabledQuery();

    boolean isLocalListEnabled(JsonNode result);

    /** Returns the call after which a charger accepts the tags of its local list without an {@code Authorize}. */
    OcppRequest createPreAuthorizationChange();

    boolean isPreAuthorizationAccepted(JsonNode result);

    /** Returns the call that sets whether an offline charger accepts any tag. */
    OcppRequest createOfflineTagChange(boolean acceptsUnknownTags);

    /** Returns whether {@code call} asks for the permission to charge with a tag. */
    default boolean isTagCheck(OcppMessage.Call call) {
        return call.action().equals("Authorize")
                && !call.payload().at("/idToken/type").asText().equals("NoAuthorization");
    }

    ObjectNode createTagResult(String status);

    ChargerReport parseReport(OcppMessage.Call call);

    /** Returns the result of a call that differs between the versions, or null if the action is not implemented. */
    @Nullable
    ObjectNode createVersionResult(OcppMessage.Call call);

    String getFormatErrorCode();

    /** Returns null if the action is not implemented. */
    default @Nullable ObjectNode createResult(OcppMessage.Call call, long nowMillis) {
        return switch (call.action()) {
            case "BootNotification" ->
                OcppJson.createStatus("Accepted")
                        .put("currentTime", formatCurrentTime(nowMillis))
                        .put("interval", HEARTBEAT_INTERVAL_SECONDS);
            case "Heartbeat" -> OcppJson.createObject().put("currentTime", formatCurrentTime(nowMillis));
            case "DataTransfer" -> OcppJson.createStatus("UnknownVendorId");
            case "MeterValues",
                    "StatusNotification",
                    "FirmwareStatusNotification",
                    "LogStatusNotification",
                    "SecurityEventNotification" -> OcppJson.createObject();
            default -> createVersionResult(call);
        };
    }

    private static String formatCurrentTime(long nowMillis) {
        return Instant.ofEpochMilli(nowMillis).toString();
    }
}
