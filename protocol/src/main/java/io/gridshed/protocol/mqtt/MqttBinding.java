package io.gridshed.protocol.mqtt;

import io.gridshed.protocol.message.Confirmation;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;

/**
 * Maps the messages of one device to publications and back. Decoding throws {@link MalformedMessageException}, with a
 * message for the device's developer, and ignores unknown JSON fields. Immutable.
 */
public final class MqttBinding {
    public static final int MAX_PAYLOAD_LENGTH = 64 * 1024;

    private static final String UP_SYNC = "up/sync";
    private static final String UP_CONFIRM = "up/confirm";
    private static final String UP_READINGS = "up/readings";
    private static final String DOWN_DESIRED = "down/desired";
    private static final String DOWN_SYNC = "down/sync";
    private static final String DOWN_READINGS = "down/readings";
    private static final String DOWN_ERROR = "down/error";

    private final String topicPrefix;

    public MqttBinding(String deviceId) {
        // The three characters that have a meaning in topics, and the escape character, are percent-encoded.
        String level = deviceId.replace("%", "%25")
                .replace("/", "%2F")
                .replace("+", "%2B")
                .replace("#", "%23");
        topicPrefix = "devices/" + level + "/";
    }

    /** Compares a CONNECT password with the device's key, in constant time. */
    public static boolean isPasswordValid(byte[] deviceKey, byte[] password) {
        return MessageDigest.isEqual(HexFormat.of().formatHex(deviceKey).getBytes(StandardCharsets.US_ASCII), password);
    }

    /** Returns the topic filter to which the device subscribes. */
    public String getDownlinkFilter() {
        return topicPrefix + "down/#";
    }

    /** Returns whether a topic, or all that a filter can match, belongs to this device. */
    public boolean ownsTopic(String topicOrFilter) {
        return topicOrFilter.startsWith(topicPrefix);
    }

    public Publication encodeUplink(Uplink message) {
        return switch (message) {
            case Uplink.Sync sync -> createPublication(UP_SYNC, UplinkJson.encodeSync(sync));
            case Uplink.PushResponse response ->
                createPublication(
                        UP_CONFIRM,
                        UplinkJson.encodeStatus(response.confirmation().status()));
            case Uplink.Upload upload -> createPublication(UP_READINGS, UplinkJson.encodeChunk(upload.chunk()));
        };
    }

    public Uplink decodeUplink(Publication publication) {
        byte[] payload = publication.payload();
        try {
            return switch (removePrefix(publication.topic())) {
                case UP_SYNC -> UplinkJson.decodeSync(JsonFields.parsePayload(payload));
                case UP_CONFIRM ->
                    new Uplink.PushResponse(
                            new Confirmation(UplinkJson.decodeStatus(JsonFields.parsePayload(payload))));
                case UP_READINGS -> new Uplink.Upload(UplinkJson.decodeChunk(JsonFields.parsePayload(payload)));
                default ->
                    throw new MalformedMessageException("topic=%s is not %s followed by %s, %s or %s"
                            .formatted(publication.topic(), topicPrefix, UP_SYNC, UP_CONFIRM, UP_READINGS));
            };
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(e);
        }
    }

    public Publication encodeDownlink(Downlink message) {
        return switch (message) {
            case Downlink.Push push -> createPublication(DOWN_DESIRED, DownlinkJson.encodeCommand(push.command()));
            case Downlink.SyncResponse response ->
                createPublication(DOWN_SYNC, DownlinkJson.encodeSyncResponse(response));
            case Downlink.UploadResponse response ->
                createPublication(DOWN_READINGS, DownlinkJson.encodeUploadReply(response.reply()));
            case Downlink.ErrorReport error ->
                createPublication(DOWN_ERROR, new JsonObjectWriter().putField("message", error.message()));
        };
    }

    public Downlink decodeDownlink(Publication publication) {
        byte[] payload = publication.payload();
        try {
            return switch (removePrefix(publication.topic())) {
                case DOWN_DESIRED -> new Downlink.Push(DownlinkJson.decodeCommand(JsonFields.parsePayload(payload)));
                case DOWN_SYNC -> DownlinkJson.decodeSyncResponse(JsonFields.parsePayload(payload));
                case DOWN_READINGS ->
                    new Downlink.UploadResponse(DownlinkJson.decodeUploadReply(JsonFields.parsePayload(payload)));
                case DOWN_ERROR ->
                    new Downlink.ErrorReport(JsonFields.parsePayload(payload).getText("message"));
                default -> throw new MalformedMessageException("topic=" + publication.topic() + " is unknown");
            };
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(e);
        }
    }

    private String removePrefix(String topic) {
        return ownsTopic(topic) ? topic.substring(topicPrefix.length()) : "";
    }

    private Publication createPublication(String topicSuffix, JsonObjectWriter payload) {
        return new Publication(topicPrefix + topicSuffix, payload.encodeObject());
    }
}
