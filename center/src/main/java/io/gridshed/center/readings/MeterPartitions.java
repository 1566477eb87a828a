package io.gridshed.center.readings;

import com.google.common.io.Closer;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.server.node.NodeContext;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Merges the encoded parts of each meter in bounded memory, through temporary files that a hash of the meter selects. Not thread-safe. */
final class MeterPartitions implements Closeable {
    private static final int PARTITION_BYTES = 4 << 20;

    /** Each stream checks the free disk space every 16 MiB, so all of them write at most half of the reserve unchecked. */
    private static final int MAX_PARTITION_COUNT = 32;

    /** A larger partition is merged in several steps, so one of its meters may keep several parts. */
    private static final int MAX_MERGED_BYTES = 4 * PARTITION_BYTES;

    private final NodeContext context;
    private final int partitionCount;
    private final Map<Integer, Partition> partitions = new LinkedHashMap<>();
    private final Closer closer = Closer.create();

    private record Partition(SeekableByteChannel channel, OutputStream output) {}

    @FunctionalInterface
    interface MeterConsumer {
        void acceptMeter(MeterReadings meter) throws IOException;
    }

    /** @param sizeBytes the encoded size of all parts */
    MeterPartitions(NodeContext context, long sizeBytes) {
        this.context = context;
        partitionCount = Math.clamp(Math.ceilDiv(sizeBytes, PARTITION_BYTES), 1, MAX_PARTITION_COUNT);
    }

    void addPart(MeterReadings part) throws IOException {
        int index = Math.floorMod(HashCommon.mix(part.getMeterId().hashCode()), partitionCount);
        part.writeDelimitedTo(
                partitions.computeIfAbsent(index, _ -> openPartition()).output());
    }

    /** Passes each meter to {@code consumer}, with its chunks in the order of their addition. No part may be added afterwards. */
    void mergeParts(MeterConsumer consumer) throws IOException {
        for (Partition partition : partitions.values()) {
            partition.output().flush();
            try (InputStream input = new BufferedInputStream(
                    Channels.newInputStream(partition.channel().position(0)))) {
                for (var meters = readMeters(input); !meters.isEmpty(); meters = readMeters(input)) {
                    for (MeterReadings.Builder meter : meters) {
                        consumer.acceptMeter(meter.build());
                    }
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private Partition openPartition() {
        SeekableByteChannel channel = closer.register(context.openTemporaryFile());
        return new Partition(channel, new BufferedOutputStream(context.openStagingStream(channel)));
    }

    private static List<MeterReadings.Builder> readMeters(InputStream input) throws IOException {
        Map<String, MeterReadings.Builder> meters = new LinkedHashMap<>();
        int sizeBytes = 0;
        while (sizeBytes < MAX_MERGED_BYTES) {
            MeterReadings part = MeterReadings.parseDelimitedFrom(input);
            if (part == null) {
                break;
            }
            meters.computeIfAbsent(part.getMeterId(), _ -> part.toBuilder().clearChunks())
                    .addAllChunks(part.getChunksList());
            sizeBytes += part.getSerializedSize();
        }
        return new ArrayList<>(meters.values());
    }
}
