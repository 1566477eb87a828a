package io.gridshed.cell.readings;

import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingOutbox;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.readings.ReadingsExpiredException;
import java.util.ArrayList;
import java.util.List;

/** The outbox is in the heap. Once it is large, further readings wait in the store, and the outbox holds about 10 bytes per chunk. */
final class OutboxReferences {
    private static final int MAX_READING_COUNT = ReadingBatch.MAX_BYTES / ReadingOutbox.MAX_STORED_READING_BYTES;

    private OutboxReferences() {}

    /** Returns references to the chunks of {@code batch}. The readings of each fit into one batch. */
    static List<OutboxBatch.Builder> createReferences(ReadingBatch batch) {
        List<OutboxBatch.Builder> references = new ArrayList<>();
        int[] readingCount = {MAX_READING_COUNT};
        batch.forEachChunk((deviceIndex, bytes, offset, length) -> {
            ReadingChunk chunk = ReadingChunk.parseChunk(bytes, offset, length);
            readingCount[0] += chunk.getReadingCount();
            if (readingCount[0] > MAX_READING_COUNT) {
                references.add(OutboxBatch.newBuilder());
                readingCount[0] = chunk.getReadingCount();
            }
            OutboxBatch.Builder last = references.getLast();
            last.addStoredDeviceIndexes(deviceIndex)
                    .addStoredStartSeconds(chunk.getFirstIntervalStartMillis() / 1000)
                    .addStoredReadingCounts(chunk.getReadingCount())
                    .setEndMillis(Math.max(last.getEndMillis(), chunk.getEndMillis()));
        });
        return references;
    }

    /** Passes the readings that {@code batch} refers to to {@code consumer}. */
    static void forEachChunk(
            OutboxBatch batch, ReadingSource source, long readingsIndex, ReadingBatch.ChunkConsumer consumer) {
        for (int run = 0; run < batch.getStoredDeviceIndexesCount(); run++) {
            int deviceIndex = batch.getStoredDeviceIndexes(run);
            long startMillis = batch.getStoredStartSeconds(run) * 1000;
            long endMillis = startMillis + batch.getStoredReadingCounts(run) * 1000L * source.getIntervalSeconds();
            var query = new ReadingQuery(readingsIndex, deviceIndex, deviceIndex + 1, startMillis, endMillis);
            ReadingChunk.encodeAll(source.getIntervalSeconds(), readRun(source, query.withAppliedIndexes()))
                    .forEach(chunk ->
                            consumer.acceptChunk(deviceIndex, chunk.getEncoded(), 0, chunk.getEncoded().length));
        }
    }

    private static List<Reading> readRun(ReadingSource source, ReadingQuery query) {
        ReadingBlock block;
        try {
            block = source.readBlock(query);
        } catch (ReadingsExpiredException _) {
            // The destination rejects such a chunk too.
            return List.of();
        }
        int deviceIndex = query.firstDeviceIndex();
        List<Reading> readings = new ArrayList<>();
        for (int offset = 0; offset < block.getIntervalCount(); offset++) {
            long appliedIndex = block.getAppliedIndex(deviceIndex, offset);
            // A block has no epochs. The destination needs to know only whether the device sent one.
            long epoch = appliedIndex == 0 || ReadingMarkers.isMarker(appliedIndex) ? 0 : 1;
            if (block.getFlags(deviceIndex, offset) != 0) {
                readings.add(new Reading(
                        query.startMillis() + offset * 1000L * source.getIntervalSeconds(),
                        block.getEnergyWattHours(deviceIndex, offset),
                        block.getCurtailedSeconds(deviceIndex, offset),
                        new SequenceNumber(epoch, appliedIndex)));
            }
        }
        return readings;
    }
}
