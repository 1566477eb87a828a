package io.gridshed.protocol.payload;

import io.gridshed.protocol.message.Action;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.Command;
import io.gridshed.protocol.message.DesiredState;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.StoredRange;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.protocol.message.UploadRejection;
import io.gridshed.protocol.message.UploadReply;
import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.protocol.wire.MalformedMessageException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the payloads of the CoAP binding. Invalid bytes throw {@link MalformedMessageException}. Unknown flag bits and
 * bytes after the last field are ignored, so that a later version can add fields.
 */
public final class PayloadReader {
    private PayloadReader() {}

    public static Command readCommand(ByteReader input) {
        return readStartBy(input, readRequiredFields(input));
    }

    private static Command readStartBy(ByteReader input, Command command) {
        return input.getRemaining() == 0
                ? command
                : new Command(command.state().withStartBy(readTime(input, "startByMillis")), command.deliverByMillis());
    }

    private static Command readRequiredFields(ByteReader input) {
        try {
            var state = new DesiredState(
                    readSequenceNumber(input),
                    input.readString("eventId length", Limits.MAX_IDENTIFIER_LENGTH),
                    readInt(input, "eventRevision"),
                    readAction(input),
                    readComfortLimit(input),
                    readTime(input, "notBeforeMillis"),
                    readTime(input, "expiresAtMillis"));
            return new Command(state, readTime(input, "deliverByMillis"));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(e);
        }
    }

    public static DeviceStatus readDeviceStatus(ByteReader input) {
        return new StatusDecoder().readStatus(input).toStatus();
    }

    public static SyncRequest readSyncRequest(ByteReader input) {
        return new SyncRequestDecoder().readRequest(input).toRequest();
    }

    public static int readProbeDelay(ByteReader input) {
        return input.readInt("delayMillis", Limits.MAX_PROBE_DELAY_MILLIS);
    }

    public static SyncReply readSyncReply(ByteReader input) {
        int kind = input.readByte();
        try {
            return switch (kind) {
                case PayloadCodes.REPLY_CURRENT -> readCurrentReply(input);
                case PayloadCodes.REPLY_KEEPALIVE_ACK -> SyncReply.KEEPALIVE_ACK;
                case PayloadCodes.REPLY_REDIRECT ->
                    new SyncReply.Redirect(NodeList.parseNodes(readNodeListText(input)));
                case PayloadCodes.REPLY_UNAVAILABLE -> new SyncReply.Unavailable(readDelay(input, "retryAfterMillis"));
                default -> throw new MalformedMessageException("sync reply kind=" + kind + " is unknown");
            };
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(e);
        }
    }

    public static UploadReply readUploadReply(ByteReader input) {
        int kind = input.readByte();
        if (kind != PayloadCodes.REPLY_UPLOAD && kind != PayloadCodes.REPLY_UPLOAD_REJECTED) {
            throw new MalformedMessageException("upload reply kind=" + kind + " is unknown");
        }
        try {
            long startMillis = readTime(input, "firstIntervalStartMillis");
            int storedCount = readInt(input, "storedCount");
            UploadCredit credit = readUploadCredit(input);
            if (kind == PayloadCodes.REPLY_UPLOAD) {
                return new UploadReply(startMillis, storedCount, credit);
            }
            UploadRejection[] rejections = UploadRejection.values();
            return new UploadReply(
                    startMillis,
                    storedCount,
                    credit,
                    rejections[input.readInt("rejection", rejections.length - 1)],
                    readInt(input, "rejectedCount"));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(e);
        }
    }

    private static SyncReply readCurrentReply(ByteReader input) {
        long regionTimeMillis = readTime(input, "regionTimeMillis");
        Command command = readRequiredFields(input);
        UploadCredit credit = readUploadCredit(input);
        String nodes = readNodeListText(input);
        int requestIntervalMillis = input.getRemaining() == 0 ? 0 : readDelay(input, "requestIntervalMillis");
        StoredRange storedRange = readStoredRange(input);
        return new SyncReply.Current(
                regionTimeMillis,
                readStartBy(input, command),
                credit,
                nodes.isEmpty() ? null : NodeList.parseNodes(nodes),
                requestIntervalMillis,
                storedRange);
    }

    private static @Nullable StoredRange readStoredRange(ByteReader input) {
        if (input.getRemaining() == 0) {
            return null;
        }
        int storedCount = readInt(input, "storedCount");
        long startMillis = readTime(input, "firstIntervalStartMillis");
        return storedCount == 0 ? null : new StoredRange(startMillis, storedCount);
    }

    private static String readNodeListText(ByteReader input) {
        return input.readString("nodeList length", NodeList.MAX_TEXT_LENGTH);
    }

    private static UploadCredit readUploadCredit(ByteReader input) {
        return new UploadCredit(readInt(input, "readingCount"), readDelay(input, "delayMillis"));
    }

    private static SequenceNumber readSequenceNumber(ByteReader input) {
        return new SequenceNumber(input.readLong("epoch", Long.MAX_VALUE), input.readLong("index", Long.MAX_VALUE));
    }

    private static ComfortLimit readComfortLimit(ByteReader input) {
        int minimumTenths = readInt(input, "minimumTenths");
        int maximumTenths = readInt(input, "maximumTenths");
        return minimumTenths == 0 && maximumTenths == 0
                ? ComfortLimit.APPLIANCE_DEFAULT
                : new ComfortLimit(minimumTenths, maximumTenths);
    }

    private static Action readAction(ByteReader input) {
        int code = input.readByte();
        return switch (code) {
            case PayloadCodes.ACTION_RELEASE -> {
                long releaseAtMillis = readTime(input, "releaseAtMillis");
                yield releaseAtMillis == 0 ? Action.RELEASE : new Action.Release(releaseAtMillis);
            }
            case PayloadCodes.ACTION_SETPOINT_OFFSET ->
                new Action.SetpointOffset(readInt(input, "offsetTenthsCelsius"));
            case PayloadCodes.ACTION_CYCLING ->
                new Action.Cycling(readInt(input, "offPercent"), readInt(input, "periodSeconds"));
            case PayloadCodes.ACTION_WATER_HEATER_SHED -> new Action.WaterHeaterShed();
            case PayloadCodes.ACTION_BATTERY_DISCHARGE -> new Action.BatteryDischarge(readInt(input, "powerWatts"));
            case PayloadCodes.ACTION_CHARGING_LIMIT -> new Action.ChargingLimit(readInt(input, "limitWatts"));
            case PayloadCodes.ACTION_PRECONDITION -> new Action.Precondition(readInt(input, "offsetTenthsCelsius"));
            default -> throw new MalformedMessageException("action code=" + code + " is unknown");
        };
    }

    static int readInt(ByteReader input, String name) {
        return input.readInt(name, Integer.MAX_VALUE);
    }

    static int readDelay(ByteReader input, String name) {
        return input.readInt(name, Limits.MAX_DELAY_MILLIS);
    }

    static long readTime(ByteReader input, String name) {
        return input.readLong(name, Limits.MAX_TIME_MILLIS);
    }
}
