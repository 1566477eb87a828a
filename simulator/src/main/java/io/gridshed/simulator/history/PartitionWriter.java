package io.gridshed.simulator.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import io.gridshed.protocol.wire.ByteWriter;
import io.gridshed.settlement.verification.IntervalRange;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of one partition into blocks, which {@link BlockDecoder} reads. Not thread-safe. */
public final class PartitionWriter implements AcknowledgementLog {
    /** A row names a command by its index in a direct-mapped cache of the block, if it is there. */
    static final int COMMAND_CACHE_SIZE = 64;

    static final int NO_COMMAND = 0;
    static final int NEW_COMMAND = 1;
    static final int CACHED_COMMAND = 2;

    private static final int BLOCK_LENGTH = 32 << 10;

    /** Exceeds the numbers and identifiers of any row. */
    private static final int MAX_FIXED_ROW_LENGTH = 1 << 10;

    /** An interval's offset and its share, or two offsets. */
    private static final int MAX_LIST_ELEMENT_LENGTH = 16;

    private final int partition;
    private final Consumer<BlockFileWriter.FullBlock> output;
    private final @Nullable OpenBlock[] blocks = new OpenBlock[BinaryTable.values().length];

    /** Device numbers and times are stored as the difference from the previous row's. */
    private static final class OpenBlock {
        final ByteWriter bytes;
        final @Nullable LoggedCommand[] commands = new LoggedCommand[COMMAND_CACHE_SIZE];
        int rowCount;
        int device;
        long timeMicros;

        OpenBlock(int capacity) {
            bytes = new ByteWriter(capacity);
        }

        ByteWriter writeTime(long micros) {
            bytes.writeSigned(micros - timeMicros);
            timeMicros = micros;
            return bytes;
        }
    }

    PartitionWriter(int partition, Consumer<BlockFileWriter.FullBlock> output) {
        this.partition = partition;
        this.output = output;
    }

    public void addDevice(DeviceRow row) {
        List<String> texts = List.of(
                row.region(),
                row.feeder(),
                row.deviceType(),
                row.linkClass(),
                row.substation(),
                row.transport(),
                row.vendorCloud(),
                row.cell());
        ByteWriter bytes = beginRow(
                        BinaryTable.DEVICES,
                        DeviceIds.parseNumber(row.deviceId()),
                        3 * texts.stream().mapToInt(String::length).sum())
                .bytes;
        bytes.writeByte((row.isExempt() ? 1 : 0) | (row.isOptedOut() ? 2 : 0));
        texts.forEach(bytes::writeString);
    }

    /** The parameters are those of {@link DeviceLogRow}. */
    public void addLogRow(
            long timeMicros,
            int device,
            DeviceLogKind kind,
            @Nullable LoggedCommand command,
            long requestSentMicros,
            long lagMicros) {
        OpenBlock block = beginRow(BinaryTable.DEVICE_LOG, device, 0);
        ByteWriter bytes = block.writeTime(timeMicros).writeByte(kind.ordinal()).writeSigned(lagMicros);
        writeOptionalTime(bytes, requestSentMicros, timeMicros);
        if (command == null) {
            bytes.writeByte(NO_COMMAND);
            return;
        }
        int cacheIndex = findCacheIndex(command);
        if (command.equals(block.commands[cacheIndex])) {
            bytes.writeByte(CACHED_COMMAND + cacheIndex);
            return;
        }
        block.commands[cacheIndex] = command;
        bytes.writeByte(NEW_COMMAND)
                .writeVarint(command.epoch())
                .writeVarint(command.index())
                .writeString(command.eventId())
                .writeByte(command.isCurtailment() ? 1 : 0)
                .writeVarint(command.expiresAtMicros())
                .writeString(command.contentHash())
                .writeString(command.releaseHash());
    }

    @Override
    public void addAcknowledgedReadings(
            long timeMicros,
            int device,
            long firstIntervalStartSeconds,
            int intervalSeconds,
            int readingCount,
            long energyWattHours) {
        beginRow(BinaryTable.ACKNOWLEDGED_READINGS, device, 0)
                .writeTime(timeMicros)
                .writeVarint(firstIntervalStartSeconds)
                .writeVarint(intervalSeconds)
                .writeVarint(readingCount)
                .writeSigned(energyWattHours);
    }

    /** @param table {@link HistoryTables#RECONNECTS} or {@link HistoryTables#OUTAGE_RETURNS} */
    public void addReconnect(HistoryTable<ReconnectRow> table, ReconnectRow row) {
        ByteWriter bytes = beginRow(table.getBinaryTable(), DeviceIds.parseNumber(row.deviceId()), 0)
                .writeTime(row.linkUpMicros())
                .writeVarint(row.stepMicros());
        writeOptionalTime(bytes, row.currentStateMicros(), row.linkUpMicros());
        bytes.writeVarint(row.backlogReadingCount());
        writeOptionalTime(bytes, row.drainedMicros(), row.linkUpMicros());
        writeOptionalTime(bytes, row.firstContactMicros(), row.linkUpMicros());
    }

    /** @param roundIndex the round's position in {@link HistoryFile#ROUND_SUMMARIES} */
    public void addRoundDevice(int roundIndex, int device, boolean isAdded) {
        beginRow(BinaryTable.ROUND_DEVICES, device, 0)
                .bytes
                .writeVarint(roundIndex)
                .writeByte(isAdded ? 1 : 0);
    }

    public void addResultRow(ResultRowRecord row) {
        List<IntervalRange> ranges = requireNonNullElse(row.excludedIntervals(), List.of());
        Map<Integer, Double> shares = requireNonNullElse(row.partialShares(), Map.of());
        ByteWriter bytes = beginRow(
                        BinaryTable.RESULT_ROWS,
                        DeviceIds.parseNumber(row.deviceId()),
                        MAX_LIST_ELEMENT_LENGTH * (ranges.size() + shares.size()))
                .bytes;
        bytes.writeString(row.eventId()).writeString(row.region()).writeVarint(row.version());
        writeNullable(bytes, row.shedWattHours(), value -> writeDouble(bytes, value));
        writeNullable(bytes, row.actualWattHours(), bytes::writeSigned);
        writeNullable(bytes, row.readingCount(), count -> bytes.writeSigned(count));
        bytes.writeVarint(row.firstInterval()).writeByte(row.isControl() ? 1 : 0);
        writeNullable(bytes, row.excludedIntervals(), _ -> {
            bytes.writeVarint(ranges.size());
            ranges.forEach(range -> bytes.writeVarint(range.start()).writeVarint(range.end()));
        });
        writeNullable(bytes, row.partialShares(), _ -> {
            bytes.writeVarint(shares.size());
            shares.forEach((offset, share) -> writeDouble(bytes.writeVarint(offset), share));
        });
    }

    static int findCacheIndex(LoggedCommand command) {
        return command.contentHash().hashCode() & (COMMAND_CACHE_SIZE - 1);
    }

    void flushBlocks() {
        for (BinaryTable table : BinaryTable.values()) {
            flushBlock(table);
        }
    }

    private OpenBlock beginRow(BinaryTable table, int device, int variableLength) {
        checkArgument(device >= 0, "a row of table=%s names no simulated device", table);
        int maxLength = MAX_FIXED_ROW_LENGTH + variableLength;
        OpenBlock block = blocks[table.ordinal()];
        if (block == null || block.bytes.getLength() + maxLength > block.bytes.getArray().length) {
            flushBlock(table);
            block = new OpenBlock(Math.max(BLOCK_LENGTH, maxLength));
            blocks[table.ordinal()] = block;
        }
        block.rowCount++;
        block.bytes.writeSigned((long) device - block.device);
        block.device = device;
        return block;
    }

    private void flushBlock(BinaryTable table) {
        OpenBlock block = blocks[table.ordinal()];
        blocks[table.ordinal()] = null;
        if (block != null) {
            output.accept(new BlockFileWriter.FullBlock(table, partition, block.rowCount, block.bytes.toByteArray()));
        }
    }

    /** Writes 0, which stands for no time, as one byte. */
    private static void writeOptionalTime(ByteWriter bytes, long micros, long originMicros) {
        bytes.writeVarint(micros == 0 ? 0 : 1 + ByteWriter.encodeZigzag(micros - originMicros));
    }

    /** With its bytes reversed, a whole number is a short varint. */
    private static void writeDouble(ByteWriter bytes, double value) {
        bytes.writeVarint(Long.reverseBytes(Double.doubleToLongBits(value)));
    }

    private static <T> void writeNullable(ByteWriter bytes, @Nullable T value, Consumer<T> writer) {
        bytes.writeByte(value == null ? 0 : 1);
        if (value != null) {
            writer.accept(value);
        }
    }
}
