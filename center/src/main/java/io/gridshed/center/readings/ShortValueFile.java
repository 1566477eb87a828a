package io.gridshed.center.readings;

import com.google.common.io.ByteStreams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.MeterValueSink;
import io.gridshed.files.readings.MeterValueSink.MeterKey;
import io.gridshed.server.node.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups a file's {@link ShortValue}s, and all values of a correction, by series, in any order of rows and in bounded memory. The values are partitioned by a hash of their
 * meter into blocks of one temporary file, and read back one partition at a time. Not thread-safe.
 */
final class ShortValueFile implements Closeable {
    static final int PARTITION_COUNT = 1024;

    private static final int BLOCK_BYTES = 8192;

    /** About 110 MB of heap. A file of the largest size with evenly distributed meters has a quarter of this as rows. */
    private static final int MAX_PARTITION_VALUE_COUNT = 2_000_000;

    private final String fileName;
    private final SeekableByteChannel channel;
    private final OutputStream output;
    private final Partition[] partitions = new Partition[PARTITION_COUNT];
    private long fileBytes;

    record SeriesKey(MeterKey meter, int seriesCode) {}

    private static final class Partition {
        final FastByteArrayOutputStream block = new FastByteArrayOutputStream();
        final CodedOutputStream encoder = CodedOutputStream.newInstance(block, /* bufferSize= */ 128);

        /** The start and the end of each written block. */
        final LongArrayList blockOffsets = new LongArrayList();

        int valueCount;
    }

    ShortValueFile(String fileName, NodeContext context) {
        this.fileName = fileName;
        channel = context.openTemporaryFile();
        output = context.openStagingStream(channel);
        Arrays.setAll(partitions, _ -> new Partition());
    }

    void addValue(MeterKey meter, int seriesCode, ShortValue value) throws IOException {
        Partition partition = partitions[Math.floorMod(HashCommon.mix(meter.id().hashCode()), PARTITION_COUNT)];
        if (++partition.valueCount > MAX_PARTITION_VALUE_COUNT) {
            throw new InvalidInputException(
                    "%s, line %d: the file has too many corrected values or values of short intervals; split it by meter or by day"
                            .formatted(fileName, value.lineNumber()));
        }
        CodedOutputStream encoder = partition.encoder;
        encoder.writeUInt32NoTag(MeterValueSink.KEY_COLUMNS.indexOf(meter.column()));
        encoder.writeStringNoTag(meter.id());
        encoder.writeUInt32NoTag(seriesCode);
        encoder.writeUInt64NoTag(value.lineNumber());
        encoder.writeUInt64NoTag(value.startSeconds());
        encoder.writeUInt32NoTag(value.seconds());
        encoder.writeSInt64NoTag(value.milliwattHours());
        encoder.writeUInt32NoTag(value.quality());
        encoder.writeUInt64NoTag(value.revision());
        encoder.flush();
        if (partition.block.length >= BLOCK_BYTES) {
            output.write(partition.block.array, 0, partition.block.length);
            partition.blockOffsets.add(fileBytes);
            fileBytes += partition.block.length;
            partition.blockOffsets.add(fileBytes);
            partition.block.reset();
        }
    }

    /** Returns each series' values in the order of their addition. No value may be added afterwards. */
    Map<SeriesKey, List<ShortValue>> readPartition(int partitionIndex) throws IOException {
        Partition partition = partitions[partitionIndex];
        Map<SeriesKey, List<ShortValue>> valuesBySeries = new LinkedHashMap<>();
        for (int index = 0; index < partition.blockOffsets.size(); index += 2) {
            long startOffset = partition.blockOffsets.getLong(index);
            byte[] block = new byte[(int) (partition.blockOffsets.getLong(index + 1) - startOffset)];
            ByteStreams.readFully(Channels.newInputStream(channel.position(startOffset)), block);
            decodeBlock(CodedInputStream.newInstance(block), valuesBySeries);
        }
        decodeBlock(CodedInputStream.newInstance(partition.block.array, 0, partition.block.length), valuesBySeries);
        return valuesBySeries;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static void decodeBlock(CodedInputStream input, Map<SeriesKey, List<ShortValue>> valuesBySeries)
            throws IOException {
        while (!input.isAtEnd()) {
            var meter = new MeterKey(MeterValueSink.KEY_COLUMNS.get(input.readUInt32()), input.readString());
            valuesBySeries
                    .computeIfAbsent(new SeriesKey(meter, input.readUInt32()), _ -> new ArrayList<>())
                    .add(new ShortValue(
                            input.readUInt64(),
                            input.readUInt64(),
                            input.readUInt32(),
                            input.readSInt64(),
                            input.readUInt32(),
                            input.readUInt64()));
        }
    }
}
