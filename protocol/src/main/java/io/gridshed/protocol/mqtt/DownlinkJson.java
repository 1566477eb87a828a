package io.gridshed.protocol.mqtt;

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

    static JsonObjectWriter encodeCommand(Command command) {
        DesiredState state = command.state();
        JsonObjectWriter json = new JsonObjectWriter()
                .putField("epoch", state.sequenceNumber().epoch())
                .putField("index", state.sequenceNumber().index())
                .putField("event_id", state.eventId())
                .putField("event_revision", state.eventRevision());
        putAction(json, state.action())
                .putField("comfort_minimum_tenths", state.comfortLimit().minimumTenths())
                .putField("comfort_maximum_tenths", state.comfortLimit().maximumTenths())
                .putField("not_before_ms", state.notBeforeMillis())
                .putField("expires_at_ms", state.expiresAtMillis())
                .putField("deliver_by_ms", command.deliverByMillis());
        return state.startByMillis() == 0 ? json : json.putField("start_by_ms", state.startByMillis());
    }

    static Command decodeCommand(JsonFields json) {
        var state = new DesiredState(
                new SequenceNumber(json.getLong("epoch"), json.getLong("index")),
                json.getText("event_id"),
                json.getInt("event_revision"),
                decodeAction(json),
                new ComfortLimit(json.getInt("comfort_minimum_tenths"), json.getInt("comfort_maximum_tenths")),
                json.getLong("not_before_ms"),
                json.getLong("expires_at_ms"),
                json.getLong("start_by_ms", 0));
        return new Command(state, json.getLong("deliver_by_ms"));
    }

    static JsonObjectWriter encodeSyncResponse(Downlink.SyncResponse response) {
        JsonObjectWriter json = new JsonObjectWriter().putField("request_id", response.requestId());
        return switch (response.reply()) {
            case SyncReply.Current current -> {
                json.putField("result", "current").putField("region_time_ms", current.regionTimeMillis());
                json.putField("desired", encodeCommand(current.command()));
                putCredit(json, current.uploadCredit());
                yield current.nodeList() == null ? json : putNodeList(json, current.nodeList());
            }
            case SyncReply.KeepaliveAck _ -> json.putField("result", "keepalive");
            case SyncReply.Redirect redirect -> putNodeList(json.putField("result", "redirect"), redirect.nodeList());
            case SyncReply.Unavailable unavailable ->
                json.putField("result", "unavailable").putField("retry_after_ms", unavailable.retryAfterMillis());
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

    static JsonObjectWriter encodeUploadReply(UploadReply reply) {
        JsonObjectWriter json = new JsonObjectWriter()
                .putField("first_interval_start_ms", reply.firstIntervalStartMillis())
                .putField("stored_count", reply.storedCount());
        if (reply.rejection() != UploadRejection.NONE) {
            json.putField("rejection", reply.rejection().name().toLowerCase(Locale.ROOT))
                    .putField("rejected_count", reply.rejectedCount());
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

    private static JsonObjectWriter putNodeList(JsonObjectWriter json, NodeList nodeList) {
        return json.putField("nodes", nodeList.toString())
                .putField("node_list_version", Integer.toUnsignedLong(nodeList.getVersion()));
    }

    private static JsonObjectWriter putCredit(JsonObjectWriter json, UploadCredit credit) {
        return json.putField("credit_reading_count", credit.readingCount())
                .putField("credit_delay_ms", credit.delayMillis());
    }

    private static UploadCredit decodeCredit(JsonFields json) {
        return new UploadCredit(json.getInt("credit_reading_count"), json.getInt("credit_delay_ms"));
    }

    private static JsonObjectWriter putAction(JsonObjectWriter json, Action action) {
        return switch (action) {
            case Action.Release release ->
                json.putField("action", "release").putField("release_at_ms", release.releaseAtMillis());
            case Action.SetpointOffset offset ->
                json.putField("action", "setpoint_offset")
                        .putField("offset_tenths_celsius", offset.offsetTenthsCelsius());
            case Action.Cycling cycling ->
                json.putField("action", "cycling")
                        .putField("off_percent", cycling.offPercent())
                        .putField("period_s", cycling.periodSeconds());
            case Action.Precondition precondition ->
                json.putField("action", "precondition")
                        .putField("offset_tenths_celsius", precondition.offsetTenthsCelsius());
            case Action.WaterHeaterShed _ -> json.putField("action", "water_heater_shed");
            case Action.BatteryDischarge discharge ->
                json.putField("action", "battery_discharge").putField("power_w", discharge.powerWatts());
            case Action.ChargingLimit limit ->
                json.putField("action", "charging_limit").putField("limit_w", limit.limitWatts());
        };
    }

    private static Action decodeAction(JsonFields json) {
        String action = json.getText("action");
        return switch (action) {
            case "release" -> new Action.Release(json.getLong("release_at_ms"));
            case "setpoint_offset" -> new Action.SetpointOffset(json.getInt("offset_tenths_celsius"));
            case "cycling" -> new Action.Cycling(json.getInt("off_percent"), json.getInt("period_s"));
            case "precondition" -> new Action.Precondition(json.getInt("offset_tenths_celsius"));
            case "water_heater_shed" -> new Action.WaterHeaterShed();
            case "battery_discharge" -> new Action.BatteryDischarge(json.getInt("power_w"));
            case "charging_limit" -> new Action.ChargingLimit(json.getInt("limit_w"));
            default -> throw new MalformedMessageException("action=" + action + " is unknown");
        };
    }
}
