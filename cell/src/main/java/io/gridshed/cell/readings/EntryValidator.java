package io.gridshed.cell.readings;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.protocol.wire.MalformedMessageException;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.readings.ReadingBatch;
import io.gridshed.settlement.readings.ReadingGrid;
import io.gridshed.settlement.readings.RegisterSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/** Finds what would keep an entry of the readings log from being applied. The answer depends only on the entry and the site's interval. */
record EntryValidator(ReadingGrid grid) {
    /** Four times a queue's largest entry. */
    private static final int MAX_UPLOAD_BYTES = 4 * ReadingBatch.MAX_BYTES;

    /** A well-formed chunk of another grid. */
    static final class OffGridException extends IllegalArgumentException {
        final int intervalSeconds;

        OffGridException(int intervalSeconds, ReadingGrid grid) {
            super("A chunk of intervalSeconds=" + intervalSeconds + " is not on the grid of intervalSeconds="
                    + grid.getIntervalSeconds());
            this.intervalSeconds = intervalSeconds;
        }
    }

    /**
     * Returns the decompressed chunks of an upload, and no bytes for any other entry.
     *
     * @throws IllegalArgumentException with the defect
     */
    @CanIgnoreReturnValue
    byte[] checkEntry(ReadingsEntry entry) {
        byte[] uploadedChunks = {};
        try {
            switch (entry.getCommandCase()) {
                case UPLOAD -> {
                    uploadedChunks = decompressChunks(
                            entry.getUpload().getCompressedChunks().toByteArray());
                    checkChunks(uploadedChunks);
                }
                case CORRECTION ->
                    checkChunks(entry.getCorrection().getPackedChunks().toByteArray());
                case ADD_TO_OUTBOX -> {
                    // Earlier releases stored any batch.
                    if (entry.getFormatVersion() > 4) {
                        checkChunks(entry.getAddToOutbox().getPackedChunks().toByteArray());
                    }
                }
                case STAGE_PREMISES -> checkPremisesBatch(entry.getStagePremises());
                case REGISTERS ->
                    entry.getRegisters()
                            .getRegistersList()
                            .forEach(device -> RegisterSet.parseBytes(device.getRegisters()));
                case EXPIRE_BEFORE_MILLIS -> checkTime(entry.getExpireBeforeMillis());
                case ARCHIVE_PARTITION ->
                    checkPartition(entry.getArchivePartition().getPartition());
                case ARCHIVE_PREMISES_PARTITION ->
                    checkPartition(entry.getArchivePremisesPartition().getPartition());
                case RESULT ->
                    entry.getResult().getBeginAttempt().getInputRangesList().forEach(EntryValidator::checkRange);
                default -> {}
            }
        } catch (MalformedMessageException | ZstdException | BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("Its chunks are malformed: " + e, e);
        }
        return uploadedChunks;
    }

    private static byte[] decompressChunks(byte[] frame) {
        long sizeBytes = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
        checkArgument(sizeBytes >= 0 && sizeBytes <= MAX_UPLOAD_BYTES, "An upload cannot have sizeBytes=%s", sizeBytes);
        return Zstd.decompress(frame, (int) sizeBytes);
    }

    private void checkChunks(byte[] packedChunks) {
        var cursor = new ReadingCursor();
        ReadingBatch.forEachChunk(ByteBuffer.wrap(packedChunks), (deviceIndex, bytes, offset, length) -> {
            checkArgument(
                    deviceIndex >= 0 && deviceIndex < DeviceIdTable.MAX_COUNT,
                    "No device has deviceIndex=%s",
                    deviceIndex);
            checkChunk(cursor.openChunk(bytes, offset, length), grid);
        });
    }

    private static void checkChunk(ReadingCursor cursor, ReadingGrid expectedGrid) {
        cursor.validateRemaining();
        if (!expectedGrid.isAligned(cursor.getFirstIntervalStartMillis(), cursor.getIntervalSeconds())) {
            throw new OffGridException(cursor.getIntervalSeconds(), expectedGrid);
        }
    }

    private void checkPremisesBatch(PremisesBatch batch) {
        ReadingGrid premisesGrid = PremisesGrid.createGrid(grid.getIntervalSeconds());
        var cursor = new ReadingCursor();
        long packedBytes = 0;
        for (MeterReadings meter : batch.getMetersList()) {
            checkId("meter_id", meter.getMeterId());
            meter.getHomes().getPeriodsList().forEach(period -> checkId("home_id", period.getHomeId()));
            for (SeriesChunk chunk : meter.getChunksList()) {
                for (ByteString bytes : Iterables.concat(List.of(chunk.getChunk()), chunk.getPartRevisionsList())) {
                    checkChunk(cursor.openChunk(bytes.toByteArray(), 0, bytes.size()), premisesGrid);
                    packedBytes += ReadingBatch.CHUNK_HEADER_BYTES + bytes.size();
                }
            }
        }
        checkArgument(
                packedBytes <= ReadingBatch.MAX_BYTES, "The chunks of one batch cannot have sizeBytes=%s", packedBytes);
    }

    private static void checkId(String field, String id) {
        checkArgument(
                DeviceIdTable.isValidId(id), "%s=%s must have 1 to %s bytes", field, id, DeviceIdTable.MAX_ID_BYTES);
    }

    private static void checkPartition(long partition) {
        checkArgument(partition == (int) partition, "No time is in partition=%s", partition);
    }

    private static void checkRange(TimeRange range) {
        checkArgument(
                range.getStartMillis() <= range.getEndMillis(),
                "start_millis=%s is after end_millis=%s",
                range.getStartMillis(),
                range.getEndMillis());
    }

    private static void checkTime(long timeMillis) {
        checkArgument(
                timeMillis >= -Limits.MAX_TIME_MILLIS && timeMillis <= Limits.MAX_TIME_MILLIS,
                "timeMillis=%s is out of range",
                timeMillis);
    }
}
