package io.gridshed.center.readings;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.protobuf.CodedOutputStream;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.MeterRecord;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.server.node.NodeContext;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.readings.ReadingBatch;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The batches of one import, in a temporary file per region. */
final class PremisesBatches implements Closeable {
    /** With the chunks and the periods that one more step adds, a batch stays below {@code ReadingBatch.MAX_BYTES}. */
    private static final int MAX_BATCH_BYTES = 700_000;

    private static final int CHUNKS_PER_STEP = 100;

    private final NodeContext context;
    private final Map<String, RegionFile> files = new TreeMap<>();
    private final Closer closer = Closer.create();

    /** The channels of each meter's first part, by the hash of its identifier. A collision only causes an unnecessary merge. */
    private final Int2IntMap channelMasks = new Int2IntOpenHashMap();

    private boolean hasSeparatedChannels;

    private static final class RegionFile {
        final SeekableByteChannel channel;
        final OutputStream output;
        final Map<String, MeterReadings> meters = new LinkedHashMap<>();
        int sizeBytes;

        RegionFile(SeekableByteChannel channel, NodeContext context) {
            this.channel = channel;
            output = new BufferedOutputStream(context.openStagingStream(channel), 1 << 16);
        }

        void writeBatch() throws IOException {
            if (!meters.isEmpty()) {
                PremisesBatch.newBuilder().addAllMeters(meters.values()).build().writeDelimitedTo(output);
                output.flush();
            }
            meters.clear();
            sizeBytes = 0;
        }
    }

    PremisesBatches(NodeContext context) {
        this.context = context;
    }

    static MeterReadings.Builder createMeter(String meterId, MeterRecord record) {
        return MeterReadings.newBuilder()
                .setMeterId(meterId)
                .setHomes(MeterRecord.newBuilder()
                        .setHomeVersion(record.getHomeVersion())
                        .addAllPeriods(MeterRegistry.reduceToHomes(record.getPeriodsList())));
    }

    void addMeter(MeterReadings meter, List<String> regions) throws IOException {
        recordChannels(meter);
        for (String region : regions) {
            RegionFile file = files.computeIfAbsent(
                    region, _ -> new RegionFile(closer.register(context.openTemporaryFile()), context));
            // A region compares the channels of a meter within one batch.
            if (meter.getChunksCount() > CHUNKS_PER_STEP
                    && file.sizeBytes + meter.getSerializedSize() > MAX_BATCH_BYTES) {
                file.writeBatch();
            }
            for (List<SeriesChunk> chunks : meter.getChunksCount() == 0
                    ? List.of(meter.getChunksList())
                    : Lists.partition(meter.getChunksList(), CHUNKS_PER_STEP)) {
                MeterReadings part = chunks.size() == meter.getChunksCount()
                        ? meter
                        : meter.toBuilder().clearChunks().addAllChunks(chunks).build();
                file.meters.merge(
                        meter.getMeterId(),
                        part,
                        (earlier, _) -> earlier.toBuilder().addAllChunks(chunks).build());
                file.sizeBytes += CodedOutputStream.computeMessageSize(PremisesBatch.METERS_FIELD_NUMBER, part);
                for (SeriesChunk chunk : chunks) {
                    file.sizeBytes += ReadingBatch.CHUNK_HEADER_BYTES * chunk.getPartRevisionsCount();
                }
                if (file.sizeBytes > MAX_BATCH_BYTES) {
                    file.writeBatch();
                }
            }
        }
    }

    /** Batches the meters again, each in one part, if the channels of any meter were added separately. Call it after the last meter. */
    void mergeSeparatedChannels() throws IOException {
        if (!hasSeparatedChannels) {
            return;
        }
        for (String region : List.copyOf(files.keySet())) {
            InputStream input = openBatches(region);
            long sizeBytes = requireNonNull(files.remove(region)).channel.size();
            try (var partitions = new MeterPartitions(context, sizeBytes)) {
                try (input) {
                    for (PremisesBatch batch = PremisesBatch.parseDelimitedFrom(input);
                            batch != null;
                            batch = PremisesBatch.parseDelimitedFrom(input)) {
                        for (MeterReadings part : batch.getMetersList()) {
                            partitions.addPart(part);
                        }
                    }
                }
                partitions.mergeParts(meter -> addMeter(meter, List.of(region)));
            }
        }
    }

    private void recordChannels(MeterReadings meter) {
        int channelMask = 0;
        for (SeriesChunk chunk : meter.getChunksList()) {
            channelMask |= 1 << (chunk.getSeriesCode() % Channel.COUNT);
        }
        if (channelMask != 0) {
            int firstMask = channelMasks.putIfAbsent(meter.getMeterId().hashCode(), channelMask);
            hasSeparatedChannels |= firstMask != 0 && (firstMask & channelMask) == 0;
        }
    }

    Set<String> getRegions() {
        return files.keySet();
    }

    /** Returns a region's batches, each preceded by its length. No meter may be added afterwards. */
    InputStream openBatches(String region) throws IOException {
        RegionFile file = requireNonNull(files.get(region));
        file.writeBatch();
        return new BufferedInputStream(Channels.newInputStream(file.channel.position(0)), 1 << 16);
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
