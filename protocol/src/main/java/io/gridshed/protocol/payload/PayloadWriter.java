package io.gridshed.protocol.payload;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.wire.ByteWriter;

/** Encodes the payloads of the CoAP binding; {@link PayloadReader} is its inverse. */
public final class PayloadWriter {
    /** No encoded desired state is longer. */
    public static final int MAX_DESIRED_STATE_LENGTH = 128;

    private PayloadWriter() {}

    /** Writes the canonical encoding: two states are equal if and only if their encodings are. */
    public static void writeDesiredState(ByteWriter output, DesiredState state) {
        writeSequenceNumber(output, state.sequenceNumber());
        output.writeString(state.eventId()).writeVarint(state.eventRevision());
        writeAction(output, state.action());
        output.writeVarint(state.comfortLimit().minimumTenths())
                .writeVarint(state.comfortLimit().maximumTenths())
                .writeVarint(state.notBeforeMillis())
                .writeVarint(state.expiresAtMillis());
    }

    public static void writeCommand(ByteWriter output, Command command) {
        writeDesiredState(output, command.state());
        output.writeVarint(command.deliverByMillis());
    }

    /** Writes a status, which is also the whole payload of a confirmation. */
    public static void writeDeviceStatus(ByteWriter output, DeviceStatus status) {
        writeSequenceNumber(output, status.appliedSequenceNumber());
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
                output.writeByte(PayloadCodes.REPLY_CURRENT).writeVarint(current.regionTimeMillis());
                writeCommand(output, current.command());
                writeUploadCredit(output, current.uploadCredit());
                NodeList nodeList = current.nodeList();
                output.writeString(nodeList == null ? "" : nodeList.toString());
                StoredRange stored = current.storedRange();
                if (current.requestIntervalMillis() > 0 || stored != null) {
                    output.writeVarint(current.requestIntervalMillis());
                }
                if (stored != null) {
                    output.writeVarint(stored.readingCount()).writeVarint(stored.firstIntervalStartMillis());
                }
            }
            case SyncReply.KeepaliveAck _ -> output.writeByte(PayloadCodes.REPLY_KEEPALIVE_ACK);
            case SyncReply.Redirect redirect ->
                output.writeByte(PayloadCodes.REPLY_REDIRECT)
                        .writeString(redirect.nodeList().toString());
            case SyncReply.Unavailable unavailable ->
                output.writeByte(PayloadCodes.REPLY_UNAVAILABLE).writeVarint(unavailable.retryAfterMillis());
        }
    }

    public static void writeUploadReply(ByteWriter output, UploadReply reply) {
        output.writeByte(
                        reply.rejection() == UploadRejection.NONE
                                ? PayloadCodes.REPLY_UPLOAD
                                : PayloadCodes.REPLY_UPLOAD_REJECTED)
                .writeVarint(reply.firstIntervalStartMillis())
                .writeVarint(reply.storedCount());
        writeUploadCredit(output, reply.uploadCredit());
        if (reply.rejection() != UploadRejection.NONE) {
            output.writeVarint(reply.rejection().ordinal()).writeVarint(reply.rejectedCount());
        }
    }

    private static void writeUploadCredit(ByteWriter output, UploadCredit credit) {
        output.writeVarint(credit.readingCount()).writeVarint(credit.delayMillis());
    }

    private static void writeSequenceNumber(ByteWriter output, SequenceNumber sequenceNumber) {
        output.writeVarint(sequenceNumber.epoch()).writeVarint(sequenceNumber.index());
    }

    private static void writeAction(ByteWriter output, Action action) {
        switch (action) {
            case Action.Release release ->
                output.writeByte(PayloadCodes.ACTION_RELEASE).writeVarint(release.releaseAtMillis());
            case Action.SetpointOffset offset ->
                output.writeByte(PayloadCodes.ACTION_SETPOINT_OFFSET).writeVarint(offset.offsetTenthsCelsius());
            case Action.Cycling cycling ->
                output.writeByte(PayloadCodes.ACTION_CYCLING)
                        .writeVarint(cycling.offPercent())
                        .writeVarint(cycling.periodSeconds());
            case Action.WaterHeaterShed _ -> output.writeByte(PayloadCodes.ACTION_WATER_HEATER_SHED);
            case Action.BatteryDischarge discharge ->
                output.writeByte(PayloadCodes.ACTION_BATTERY_DISCHARGE).writeVarint(discharge.powerWatts());
            case Action.ChargingLimit limit ->
                output.writeByte(PayloadCodes.ACTION_CHARGING_LIMIT).writeVarint(limit.limitWatts());
        }
    }
}
