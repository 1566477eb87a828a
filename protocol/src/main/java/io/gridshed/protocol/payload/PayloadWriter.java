package io.gridshed.protocol.payload;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredStateView;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Encodes the payloads of the CoAP binding; {@link PayloadReader} is its inverse. */
public final class PayloadWriter {
    /** No encoded desired state is longer. */
    public static final int MAX_DESIRED_STATE_LENGTH = 128;

    private PayloadWriter() {}

    /** Writes the canonical encoding: two states are equal if and only if their encodings are. */
    public static void writeDesiredState(ByteWriter output, DesiredStateView state) {
        writeRequiredFields(output, state);
        writeStartBy(output, state.startByMillis());
    }

    /** It ends each payload, because a device ignores only the bytes after the last field that it knows. */
    private static void writeStartBy(ByteWriter output, long startByMillis) {
        if (startByMillis > 0) {
            output.writeVarint(startByMillis);
        }
    }

    private static void writeRequiredFields(ByteWriter output, DesiredStateView state) {
        output.writeVarint(state.getEpoch()).writeVarint(state.getIndex());
        output.writeString(state.eventId()).writeVarint(state.eventRevision());
        writeAction(output, state);
        output.writeVarint(ComfortLimit.unpackMinimum(state.getPackedComfortLimit()))
                .writeVarint(ComfortLimit.unpackMaximum(state.getPackedComfortLimit()))
                .writeVarint(state.notBeforeMillis())
                .writeVarint(state.expiresAtMillis());
    }

    public static void writeCommand(ByteWriter output, Command command) {
        writeCommand(output, command.state(), command.deliverByMillis());
    }

    public static void writeCommand(ByteWriter output, DesiredStateView state, long deliverByMillis) {
        writeRequiredFields(output, state);
        output.writeVarint(deliverByMillis);
        writeStartBy(output, state.startByMillis());
    }

    /** Writes a status, which is also the whole payload of a confirmation. */
    public static void writeDeviceStatus(ByteWriter output, DeviceStatus status) {
        output.writeVarint(status.getAppliedEpoch()).writeVarint(status.getAppliedIndex());
        output.writeByte((status.isCurtailing() ? PayloadCodes.CURTAILING_FLAG : 0)
                        | (status.isOptedOut() ? PayloadCodes.OPTED_OUT_FLAG : 0)
                        | (status.hasPower() ? 0 : PayloadCodes.POWER_UNKNOWN_FLAG))
                .writeVarint(status.optOutCounter())
                .writeSigned(status.energyJoules())
                .writeVarint(status.uptimeMillis())
                .writeSigned(status.hasPower() ? status.powerWatts() : 0);
    }

    public static void writeSyncRequest(ByteWriter output, SyncRequest request) {
        writeDeviceStatus(output, request.status());
        output.writeByte((request.isPrimary() ? PayloadCodes.PRIMARY_FLAG : 0)
                        | (request.isHeartbeat() ? PayloadCodes.HEARTBEAT_FLAG : 0))
                .writeVarint(request.roundTripMillis())
                .writeVarint(request.bufferedReadingCount())
                .writeBigEndian(request.nodeListVersion(), Integer.BYTES)
                .writeVarint(0); // Reserved.
        ReadingChunk readings = request.readings();
        if (readings != null) {
            output.writeVarint(readings.getEncoded().length).writeBytes(readings.getEncoded());
        }
    }

    public static void writeSyncReply(ByteWriter output, SyncReply reply) {
        switch (reply) {
            case SyncReply.Current current -> {
                writeCurrentState(
                        output,
                        current.regionTimeMillis(),
                        current.command().state(),
                        current.command().deliverByMillis(),
                        current.uploadCredit(),
                        current.nodeList());
                StoredRange stored = current.storedRange();
                writeCurrentExtensions(
                        output,
                        current.requestIntervalMillis(),
                        stored == null ? 0 : stored.firstIntervalStartMillis(),
                        stored == null ? 0 : stored.readingCount(),
                        current.command().state().startByMillis());
            }
            case SyncReply.KeepaliveAck _ -> output.writeByte(PayloadCodes.REPLY_KEEPALIVE_ACK);
            case SyncReply.Redirect redirect ->
                output.writeByte(PayloadCodes.REPLY_REDIRECT)
                        .writeString(redirect.nodeList().toString());
            case SyncReply.Unavailable unavailable ->
                output.writeByte(PayloadCodes.REPLY_UNAVAILABLE).writeVarint(unavailable.retryAfterMillis());
        }
    }

    /** Writes the fields of a {@link SyncReply.Current} that precede {@link #writeCurrentExtensions}. */
    public static void writeCurrentState(
            ByteWriter output,
            long regionTimeMillis,
            DesiredStateView state,
            long deliverByMillis,
            UploadCredit credit,
            @Nullable NodeList nodeList) {
        output.writeByte(PayloadCodes.REPLY_CURRENT).writeVarint(regionTimeMillis);
        writeRequiredFields(output, state);
        output.writeVarint(deliverByMillis);
        writeUploadCredit(output, credit);
        output.writeString(nodeList == null ? "" : nodeList.toString());
    }

    /** Writes the optional fields of a {@link SyncReply.Current}. A {@code storedCount} of 0 means no stored range. */
    public static void writeCurrentExtensions(
            ByteWriter output, int requestIntervalMillis, long storedStartMillis, int storedCount, long startByMillis) {
        if (requestIntervalMillis > 0 || storedCount > 0 || startByMillis > 0) {
            output.writeVarint(requestIntervalMillis);
        }
        if (storedCount > 0 || startByMillis > 0) {
            output.writeVarint(storedCount).writeVarint(storedStartMillis);
        }
        writeStartBy(output, startByMillis);
    }

    public static void writeUploadReply(ByteWriter output, UploadReply reply) {
        writeUploadReply(
                output,
                reply.firstIntervalStartMillis(),
                reply.storedCount(),
                reply.uploadCredit(),
                reply.rejection(),
                reply.rejectedCount());
    }

    /** Writes an {@link UploadReply} from its fields. Without a rejection, {@code rejectedCount} is ignored. */
    public static void writeUploadReply(
            ByteWriter output,
            long firstIntervalStartMillis,
            int storedCount,
            UploadCredit credit,
            UploadRejection rejection,
            int rejectedCount) {
        output.writeByte(
                        rejection == UploadRejection.NONE
                                ? PayloadCodes.REPLY_UPLOAD
                                : PayloadCodes.REPLY_UPLOAD_REJECTED)
                .writeVarint(firstIntervalStartMillis)
                .writeVarint(storedCount);
        writeUploadCredit(output, credit);
        if (rejection != UploadRejection.NONE) {
            output.writeVarint(rejection.ordinal()).writeVarint(rejectedCount);
        }
    }

    private static void writeUploadCredit(ByteWriter output, UploadCredit credit) {
        output.writeVarint(credit.readingCount()).writeVarint(credit.delayMillis());
    }

    private static void writeAction(ByteWriter output, DesiredStateView state) {
        switch (state.getCurtailment()) {
            case null -> output.writeByte(PayloadCodes.ACTION_RELEASE).writeVarint(state.getReleaseAtMillis());
            case Action.SetpointOffset offset ->
                output.writeByte(PayloadCodes.ACTION_SETPOINT_OFFSET).writeVarint(offset.offsetTenthsCelsius());
            case Action.Cycling cycling ->
                output.writeByte(PayloadCodes.ACTION_CYCLING)
                        .writeVarint(cycling.offPercent())
                        .writeVarint(cycling.periodSeconds());
            case Action.Precondition precondition ->
                output.writeByte(PayloadCodes.ACTION_PRECONDITION).writeVarint(precondition.offsetTenthsCelsius());
            case Action.WaterHeaterShed _ -> output.writeByte(PayloadCodes.ACTION_WATER_HEATER_SHED);
            case Action.BatteryDischarge discharge ->
                output.writeByte(PayloadCodes.ACTION_BATTERY_DISCHARGE).writeVarint(discharge.powerWatts());
            case Action.ChargingLimit limit ->
                output.writeByte(PayloadCodes.ACTION_CHARGING_LIMIT).writeVarint(limit.limitWatts());
        }
    }
}
