package io.gridshed.simulator.history;

import io.gridshed.protocol.wire.ByteReader;
import io.gridshed.settlement.verification.IntervalRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one block that {@link PartitionWriter} wrote. */
final class BlockDecoder {
    private static final List<DeviceLogKind> KINDS = List.of(DeviceLogKind.values());

    private final ByteReader bytes;
    private final @Nullable LoggedCommand[] commands = new LoggedCommand[PartitionWriter.COMMAND_CACHE_SIZE];
    private int device;
    private long timeMicros;

    record RoundDevice(String deviceId, int roundIndex, boolean isAdded) {}

    private BlockDecoder(byte[] rows) {
        bytes = new ByteReader().openRange(rows);
    }

    static <T> void forEachRow(
            List<BlockFile.Block> blocks, BinaryTable table, Function<BlockDecoder, T> readRow, Consumer<T> consumer) {
        for (BlockFile.Block block : blocks) {
            if (block.table() == table) {
                var decoder = new BlockDecoder(block.readRows());
                for (int index = 0; index < block.rowCount(); index++) {
                    consumer.accept(readRow.apply(decoder));
                }
            }
        }
    }

    DeviceRow readDevice() {
        String deviceId = readDeviceId();
        int flags = bytes.readByte();
        return new DeviceRow(
                deviceId,
                readText(),
                readText(),
                readText(),
                (flags & 1) != 0,
                (flags & 2) != 0,
                readText(),
                readText(),
                readText(),
                readText(),
                readText());
    }

    DeviceLogRow readLogRow() {
        String deviceId = readDeviceId();
        timeMicros += bytes.readSignedLong();
        DeviceLogKind kind = KINDS.get(bytes.readByte());
        long lagMicros = bytes.readSignedLong();
        long requestSentMicros = readOptionalTime();
        return new DeviceLogRow(timeMicros, deviceId, kind, readCommand(), requestSentMicros, lagMicros);
    }

    AcknowledgedReadingsRow readAcknowledgedReadings() {
        String deviceId = readDeviceId();
        timeMicros += bytes.readSignedLong();
        return new AcknowledgedReadingsRow(
                timeMicros, deviceId, bytes.readVarint(), readInt(), readInt(), bytes.readSignedLong());
    }

    ReconnectRow readReconnect() {
        String deviceId = readDeviceId();
        timeMicros += bytes.readSignedLong();
        return new ReconnectRow(
                deviceId,
                bytes.readVarint(),
                timeMicros,
                readOptionalTime(),
                readInt(),
                readOptionalTime(),
                readOptionalTime());
    }

    RoundDevice readRoundDevice() {
        return new RoundDevice(readDeviceId(), readInt(), readBoolean());
    }

    ResultRowRecord readResultRow() {
        String deviceId = readDeviceId();
        return new ResultRowRecord(
                readText(),
                readText(),
                readInt(),
                deviceId,
                readBoolean() ? Double.valueOf(readDouble()) : null,
                readBoolean() ? Long.valueOf(bytes.readSignedLong()) : null,
                readBoolean() ? Integer.valueOf((int) bytes.readSignedLong()) : null,
                readInt(),
                readBoolean(),
                readBoolean() ? readRanges() : null,
                readBoolean() ? readShares() : null);
    }

    private @Nullable LoggedCommand readCommand() {
        int code = bytes.readByte();
        if (code != PartitionWriter.NEW_COMMAND) {
            return code == PartitionWriter.NO_COMMAND ? null : commands[code - PartitionWriter.CACHED_COMMAND];
        }
        var command = new LoggedCommand(
                bytes.readVarint(),
                bytes.readVarint(),
                readText(),
                readBoolean(),
                bytes.readVarint(),
                readText(),
                readText());
        commands[PartitionWriter.findCacheIndex(command)] = command;
        return command;
    }

    private List<IntervalRange> readRanges() {
        List<IntervalRange> ranges = new ArrayList<>();
        for (int count = readInt(); count > 0; count--) {
            ranges.add(new IntervalRange(readInt(), readInt()));
        }
        return ranges;
    }

    private Map<Integer, Double> readShares() {
        int count = readInt();
        Map<Integer, Double> shares = count == 0 ? Map.of() : new TreeMap<>();
        for (; count > 0; count--) {
            shares.put(readInt(), readDouble());
        }
        return shares;
    }

    private String readDeviceId() {
        device += (int) bytes.readSignedLong();
        return DeviceIds.formatId(device);
    }

    private long readOptionalTime() {
        long code = bytes.readVarint();
        return code == 0 ? 0 : timeMicros + ByteReader.decodeZigzag(code - 1);
    }

    private String readText() {
        return bytes.readString("text", Integer.MAX_VALUE);
    }

    private int readInt() {
        return (int) bytes.readVarint();
    }

    private boolean readBoolean() {
        return bytes.readByte() != 0;
    }

    private double readDouble() {
        return Double.longBitsToDouble(Long.reverseBytes(bytes.readVarint()));
    }
}
