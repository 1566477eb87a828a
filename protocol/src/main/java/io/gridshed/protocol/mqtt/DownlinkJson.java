package io.gridshed.protocol.mqtt;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.wire.MalformedMessageException;
import java.util.Locale;

/** The JSON form of the messages that a node publishes. */
final class DownlinkJson {
    private DownlinkJson() {}

    static ObjectNode encodeCommand(Command command) {
        DesiredState state = command.state();
        ObjectNode json = JsonFields.createObject()
                .put("epoch", state.sequenceNumber().epoch())
                .put("index", state.sequenceNumber().index())
                .put("event_id", state.eventId())
                .put("event_revision", state.eventRevision());
        return putAction(json, state.action())
                .put("comfort_minimum_tenths", state.comfortLimit().minimumTenths())
                .put("comfort_maximum_tenths", state.comfortLimit().maximumTenths())
                .put("not_before_ms", state.notBeforeMillis())
                .put("expires_at_ms", state.expiresAtMillis())
                .put("deliver_by_ms", command.deliverByMillis());
    }

    static Command decodeCommand(JsonFields json) {
        var state = new DesiredState(
                new SequenceNumber(json.getLong("epoch"), json.getLong("index")),
                json.getText("event_id"),
                json.getInt("event_revision"),
                decodeAction(json),
                new ComfortLimit(json.getInt("comfort_minimum_tenths"), json.getInt("comfort_maximum_tenths")),
                json.getLong("not_before_ms"),
                json.getLong("expires_at_ms"));
        return new Command(state, json.getLong("deliver_by_ms"));
    }

    static ObjectNode encodeSyncResponse(Downlink.SyncResponse response) {
        ObjectNode json = JsonFields.createObject().put("request_id", response.requestId());
        return switch (response.reply()) {
            case SyncReply.Current current -> {
                json.put("result", "current").put("region_time_ms", current.regionTimeMillis());
                json.set("desired", encodeCommand(current.command()));
                putCredit(json, current.uploadCredit());
                yield current.nodeList() == null ? json : putNodeList(json, current.nodeList());
            }
            case SyncReply.KeepaliveAck _ -> json.put("result", "keepalive");
            case SyncReply.Redirect redirect -> putNodeList(json.put("result", "redirect"), redirect.nodeList());
            case SyncReply.Unavailable unavailable ->
                json.put("result", "unavailable").put("retry_after_ms", unavailable.retryAfterMillis());
        };
    }

    static Downlink.SyncResponse decodeSyncResponse(JsonFields json) {
        String result = json.getText("result");
        SyncReply reply = switch (result) {
            case "current" ->
                new SyncReply.Current(
                        json.getLong("region_time_ms"),
                        decodeCommand(json.getObject("desired")),
                        decodeCredit(json),
                        json.hasField("nodes") ? NodeList.parseNodes(json.getText("nodes")) : null);
            case "keepalive" -> SyncReply.KEEPALIVE_ACK;
            case "redirect" -> new SyncReply.Redirect(NodeList.parseNodes(json.getText("nodes")));
            case "unavailable" -> new SyncReply.Unavailable(json.getInt("retry_after_ms"));
            default -> throw new MalformedMessageException("result=" + result + " is unknown");
        };
        return new Downlink.SyncResponse(json.getLong("request_id"), reply);
    }

    static ObjectNode encodeUploadReply(UploadReply reply) {
        ObjectNode json = JsonFields.createObject()
                .put("first_interval_start_ms", reply.firstIntervalStartMillis())
                .put("stored_count", reply.storedCount());
        if (reply.rejection() != UploadRejection.NONE) {
            json.put("rejection", reply.rejection().name().toLowerCase(Locale.ROOT))
                    .put("rejected_count", reply.rejectedCount());
        }
        return putCredit(json, reply.uploadCredit());
    }

    static UploadReply decodeUploadReply(JsonFields json) {
        return new UploadReply(
                json.getLong("first_interval_start_ms"),
                json.getInt("stored_count"),
                decodeCredit(json),
                json.hasField("rejection")
                        ? UploadRejection.valueOf(json.getText("rejection").toUpperCase(Locale.ROOT))
                        : UploadRejection.NONE,
                json.getInt("rejected_count", 0));
    }

    private static ObjectNode putNodeList(ObjectNode json, NodeList nodeList) {
        return json.put("nodes", nodeList.toString())
                .put("node_list_version", Integer.toUnsignedLong(nodeList.getVersion()));
    }

    private static ObjectNode putCredit(ObjectNode json, UploadCredit credit) {
        return json.put("credit_reading_count", credit.readingCount()).put("credit_delay_ms", credit.delayMillis());
    }

    private static UploadCredit decodeCredit(JsonFields json) {
        return new UploadCredit(json.getInt("credit_reading_count"), json.getInt("credit_delay_ms"));
    }

    private static ObjectNode putAction(ObjectNode json, Action action) {
        return switch (action) {
            case Action.Release release ->
                json.put("action", "release").put("release_at_ms", release.releaseAtMillis());
            case Action.SetpointOffset offset ->
                json.put("action", "setpoint_offset").put("offset_tenths_celsius", offset.offsetTenthsCelsius());
            case Action.Cycling cycling ->
                json.put("action", "cycling")
                        .put("off_percent", cycling.offPercent())
                        .put("period_s", cycling.periodSeconds());
            case Action.WaterHeaterShed _ -> json.put("action", "water_heater_shed");
            case Action.BatteryDischarge discharge ->
                json.put("action", "battery_discharge").put("power_w", discharge.powerWatts());
            case Action.ChargingLimit limit ->
                json.put("action", "charging_limit").put("limit_w", limit.limitWatts());
        };
    }

    private static Action decodeAction(JsonFields json) {
        String action = json.getText("action");
        return switch (action) {
            case "release" -> new Action.Release(json.getLong("release_at_ms"));
            case "setpoint_offset" -> new Action.SetpointOffset(json.getInt("offset_tenths_celsius"));
            case "cycling" -> new Action.Cycling(json.getInt("off_percent"), json.getInt("period_s"));
            case "water_heater_shed" -> new Action.WaterHeaterShed();
            case "battery_discharge" -> new Action.BatteryDischarge(json.getInt("power_w"));
            case "charging_limit" -> new Action.ChargingLimit(json.getInt("limit_w"));
            default -> throw new MalformedMessageException("action=" + action + " is unknown");
        };
    }
}
