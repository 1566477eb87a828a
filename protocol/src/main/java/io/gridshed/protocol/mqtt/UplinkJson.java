package io.gridshed.protocol.mqtt;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncRequest;
import java.util.ArrayList;
import java.util.List;

/** The JSON form of the messages that a device publishes. */
final class UplinkJson {
    private static final Reading BEFORE_FIRST_READING = new Reading(0, 0, 0, SequenceNumber.ZERO);

    private UplinkJson() {}

    static JsonObjectWriter encodeStatus(DeviceStatus status) {
        JsonObjectWriter json = new JsonObjectWriter()
                .putField("epoch", status.appliedSequenceNumber().epoch())
                .putField("index", status.appliedSequenceNumber().index())
                .putField("is_curtailing", status.isCurtailing())
                .putField("is_opted_out", status.isOptedOut())
                .putField("opt_out_counter", status.optOutCounter())
                .putField("energy_j", status.energyJoules())
                .putField("uptime_ms", status.uptimeMillis());
        return status.hasPower() ? json.putField("power_w", status.powerWatts()) : json.putNull("power_w");
    }

    /** A missing {@code power_w} is unknown, and must not count as zero load. */
    static DeviceStatus decodeStatus(JsonFields json) {
        return new DeviceStatus(
                new SequenceNumber(json.getLong("epoch"), json.getLong("index")),
                json.getFlag("is_curtailing"),
                json.getFlag("is_opted_out"),
                json.getInt("opt_out_counter", 0),
                json.hasField("energy_j") ? json.getRoundedLong("energy_j") : 0,
                json.getLong("uptime_ms"),
                json.hasField("power_w")
                        ? Math.clamp(json.getRoundedLong("power_w"), -Integer.MAX_VALUE, Integer.MAX_VALUE)
                        : DeviceStatus.UNKNOWN_POWER);
    }

    static JsonObjectWriter encodeSync(Uplink.Sync sync) {
        SyncRequest request = sync.request();
        return encodeStatus(request.status())
                .putField("request_id", sync.requestId())
                .putField("round_trip_ms", request.roundTripMillis())
                .putField("buffered_reading_count", request.bufferedReadingCount())
                .putField("node_list_version", Integer.toUnsignedLong(request.nodeListVersion()));
    }

    static Uplink.Sync decodeSync(JsonFields json) {
        return new Uplink.Sync(
                json.getLong("request_id", 0),
                new SyncRequest(
                        decodeStatus(json),
                        /* isPrimary= */ true,
                        /* isHeartbeat= */ false,
                        json.getInt("round_trip_ms", 0),
                        json.getInt("buffered_reading_count", 0),
                        (int) json.getLong("node_list_version", 0),
                        /* readings= */ null));
    }

    static JsonObjectWriter encodeChunk(ReadingChunk chunk) {
        JsonObjectWriter json = new JsonObjectWriter()
                .putField("interval_s", chunk.getIntervalSeconds())
                .putField("first_interval_start_ms", chunk.getFirstIntervalStartMillis());
        List<JsonObjectWriter> readings = new ArrayList<>();
        Reading previous = BEFORE_FIRST_READING;
        for (Reading reading : chunk.toReadings()) {
            JsonObjectWriter element = new JsonObjectWriter().putField("energy_wh", reading.energyWattHours());
            if (reading.curtailedSeconds() != 0) {
                element.putField("curtailed_s", reading.curtailedSeconds());
            }
            SequenceNumber applied = reading.appliedSequenceNumber();
            if (!applied.equals(previous.appliedSequenceNumber())) {
                element.putField("epoch", applied.epoch()).putField("index", applied.index());
            }
            readings.add(element);
            previous = reading;
        }
        return json.putField("readings", readings);
    }

    /** Takes as many readings as fit one chunk. The reply's count tells the device where to continue. */
    static ReadingChunk decodeChunk(JsonFields json) {
        int intervalSeconds = json.getInt("interval_s");
        var builder = new ReadingChunk.Builder(intervalSeconds);
        long intervalStartMillis = json.getLong("first_interval_start_ms");
        long epoch = 0;
        long index = 0;
        for (JsonNode element : json.getArray("readings")) {
            var reading = new JsonFields(element);
            epoch = reading.getLong("epoch", epoch);
            index = reading.getLong("index", index);
            int energyWattHours = reading.getInt("energy_wh");
            if (!builder.tryAdd(intervalStartMillis, energyWattHours, reading.getInt("curtailed_s", 0), epoch, index)) {
                break;
            }
            intervalStartMillis += intervalSeconds * 1000L;
        }
        return builder.build();
    }
}
