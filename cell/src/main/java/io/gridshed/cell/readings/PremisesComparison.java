package io.gridshed.cell.readings;

import static io.gridshed.settlement.premises.ValueStatus.hasEnergy;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.ReadingCursor;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.server.readings.proto.PremisesBatchReply;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.CorrectionTrial;
import io.gridshed.settlement.premises.MeterTable;
import io.gridshed.settlement.premises.PartRevision;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.premises.RegisterValues;
import io.gridshed.settlement.premises.SeriesValues;
import io.gridshed.settlement.premises.SeriesValues.Effect;
import io.gridshed.settlement.premises.ValueStatus;
import io.gridshed.settlement.readings.ReadingGrid;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Classifies the readings of one batch against the stored ones, and leaves out those that are rejected or can never count. */
final class PremisesComparison {
    private static final int MAX_PROBLEM_COUNT = 20;
    /** The meters of one read times its intervals. */
    private static final int MAX_CELL_COUNT = 100_000;

    private final PremisesView view;
    private final MeterTable meters;
    private final ReadingGrid grid;
    private final PremisesBatch batch;
    private final TimeCheck timeCheck;
    private final PremisesBatch.Builder reducedBatch;
    private final PremisesBatchReply.Builder reply = PremisesBatchReply.newBuilder();
    private final ReadingCursor cursor = new ReadingCursor();
    private final ReadingChunk.Builder retainedValues;

    @FunctionalInterface
    interface TimeCheck {
        /** Returns why a reading from {@code startMillis} to {@code endMillis} cannot be stored, or null if it can. */
        @Nullable
        String findRejection(long startMillis, long endMillis);

        /** Returns how the report counts the rejected reading from {@code startMillis}, or null for "rejected". */
        default @Nullable Effect findEffect(long startMillis) {
            return null;
        }
    }

    /** @param position in the batch */
    private record Extent(int position, int meterIndex, long firstInterval, long endInterval) {}

    /** @param seriesEffect disregards the register's other channels */
    private record AddedReading(long startInterval, int status, long rank, Effect seriesEffect) {}

    private record AddedChunk(SeriesChunk chunk, List<AddedReading> readings) {}

    /** @param view includes the earlier batches of the same import */
    PremisesComparison(PremisesView view, PremisesBatch batch, TimeCheck timeCheck) {
        this.view = view;
        this.batch = batch;
        this.timeCheck = timeCheck;
        meters = view.tables().meters();
        grid = view.series().grid;
        retainedValues = new ReadingChunk.Builder(grid.getIntervalSeconds());
        reducedBatch = batch.toBuilder();
    }

    /** Returns the batch to store. It must have each meter once. */
    PremisesBatch compareBatch() {
        List<Extent> group = new ArrayList<>();
        long firstInterval = Integer.MAX_VALUE;
        long endInterval = 0;
        // In this order, the meters of one block of the store share a read.
        for (Extent extent : IntStream.range(0, batch.getMetersCount())
                .mapToObj(this::measureExtent)
                .filter(measured -> measured.endInterval() > 0)
                .sorted(Comparator.comparingInt(Extent::meterIndex))
                .toList()) {
            long intervalCount =
                    Math.max(endInterval, extent.endInterval()) - Math.min(firstInterval, extent.firstInterval());
            if (intervalCount * group.size() > MAX_CELL_COUNT) {
                compareGroup(group, firstInterval, endInterval);
                group.clear();
            }
            firstInterval = group.isEmpty() ? extent.firstInterval() : Math.min(firstInterval, extent.firstInterval());
            endInterval = group.isEmpty() ? extent.endInterval() : Math.max(endInterval, extent.endInterval());
            group.add(extent);
        }
        if (!group.isEmpty()) {
            compareGroup(group, firstInterval, endInterval);
        }
        return reducedBatch.build();
    }

    PremisesBatchReply getReply() {
        return reply.build();
    }

    /** Removes the meter's rejected readings, and returns the range of the others. */
    private Extent measureExtent(int position) {
        MeterReadings meter = batch.getMeters(position);
        List<SeriesChunk> chunks = new ArrayList<>();
        meter.getChunksList().forEach(chunk -> addStorableParts(meter, chunk, timeCheck, chunks));
        reducedBatch.setMeters(position, meter.toBuilder().clearChunks().addAllChunks(chunks));
        long firstInterval = Integer.MAX_VALUE;
        long endInterval = 0;
        for (SeriesChunk chunk : chunks) {
            long startInterval = openChunk(chunk);
            firstInterval = Math.min(firstInterval, startInterval);
            endInterval = Math.max(endInterval, startInterval + cursor.getReadingCount());
        }
        return new Extent(position, meters.findMeterIndex(meter.getMeterId()), firstInterval, endInterval);
    }

    private void addStorableParts(MeterReadings meter, SeriesChunk chunk, TimeCheck check, List<SeriesChunk> parts) {
        long firstInterval = openChunk(chunk);
        if (check.findRejection(
                        grid.getStartMillis(firstInterval),
                        grid.getStartMillis(firstInterval + cursor.getReadingCount()))
                == null) {
            parts.add(chunk);
            return;
        }
        String rejection = null;
        long readingEndMillis = 0;
        while (cursor.advanceReading()) {
            long startMillis = cursor.getIntervalStartMillis();
            if (startMillis >= readingEndMillis) {
                readingEndMillis =
                        startMillis + grid.getStartMillis(ValueStatus.getIntervalCount((int) cursor.getIndex()));
                String previousRejection = rejection;
                rejection = check.findRejection(startMillis, readingEndMillis);
                boolean isReading = !chunk.getIsCopy() && hasEnergy((int) cursor.getIndex());
                if (rejection != null
                        && countRejection(check.findEffect(startMillis), isReading)
                        && (!rejection.equals(previousRejection) || reply.getProblemsCount() == 0)) {
                    addProblem(meter, chunk, startMillis, rejection);
                }
            }
            while (rejection == null
                    && !retainedValues.tryAdd(
                            startMillis, cursor.getEnergyWattHours(), 0, cursor.getEpoch(), cursor.getIndex())) {
                finishPart(chunk, parts);
            }
        }
        finishPart(chunk, parts);
    }

    /** Returns whether the rejection is a problem. A conflict is one for a missing value and a copy too. */
    private boolean countRejection(@Nullable Effect effect, boolean isReading) {
        if (isReading && effect == null) {
            reply.setRejectedCount(reply.getRejectedCount() + 1);
        } else if (isReading && effect != null) {
            countEffect(effect);
        }
        return effect == null ? isReading : effect == Effect.CONFLICTED;
    }

    private void finishPart(SeriesChunk chunk, List<SeriesChunk> parts) {
        if (retainedValues.getReadingCount() > 0) {
            ReadingChunk retained = retainedValues.build();
            Range<Long> timeRange = Range.closedOpen(retained.getFirstIntervalStartMillis(), retained.getEndMillis());
            parts.add(chunk.toBuilder()
                    .setChunk(ByteString.copyFrom(retained.getEncoded()))
                    .clearPartRevisions()
                    .addAllPartRevisions(Iterables.filter(
                            chunk.getPartRevisionsList(),
                            part -> timeRange.contains(PartRevision.getIntervalStartMillis(part))))
                    .build());
        }
    }

    private void compareGroup(List<Extent> group, long firstInterval, long endInterval) {
        // A stored row that overlaps a reading can extend beyond it.
        int marginCount = PremisesGrid.getMaxIntervalCount(grid) - 1;
        long readStart = firstInterval - marginCount;
        int readCount = (int) (endInterval + marginCount - readStart);
        // A daily file follows all that is stored, and needs no read.
        var overlappingSeries = new RoaringBitmap();
        for (Extent extent : group) {
            IntCollection seriesIndexes = getSeriesIndexes(extent).values();
            if (seriesIndexes
                    .intStream()
                    .anyMatch(seriesIndex -> meters.getEndInterval(seriesIndex) > extent.firstInterval())) {
                overlappingSeries.add(seriesIndexes.toIntArray());
            }
        }
        Int2ObjectMap<SeriesValues> stored = view.readSeries(overlappingSeries, readStart, readCount);
        for (Extent extent : group) {
            MeterReadings meter = reducedBatch.getMeters(extent.position());
            Int2IntMap seriesIndexes = getSeriesIndexes(extent);
            IntFunction<SeriesValues> getSeries = seriesCode -> requireNonNullElseGet(
                    stored.get(seriesIndexes.getOrDefault(seriesCode, -1)),
                    () -> new SeriesValues(readStart, readCount));
            MeterReadings.Builder reduced = meter.toBuilder().clearChunks();
            Multimaps.index(
                            ImmutableList.sortedCopyOf(
                                    Comparator.comparingInt(SeriesChunk::getSeriesCode), meter.getChunksList()),
                            chunk -> chunk.getSeriesCode() / Channel.COUNT)
                    .asMap()
                    .forEach((register, chunks) -> reduced.addAllChunks(
                            compareRegister(meter, chunks, RegisterValues.collectSeries(register, getSeries))));
            reducedBatch.setMeters(extent.position(), reduced);
        }
    }

    /** Adds {@code chunks} to {@code register}, and returns the parts of them to store. */
    private List<SeriesChunk> compareRegister(
            MeterReadings meter, Collection<SeriesChunk> chunks, RegisterValues register) {
        CorrectionTrial trial = batch.getIsCorrection()
                ? new CorrectionTrial(
                        register,
                        chunks.stream()
                                .flatMap(chunk -> CorrectionCheck.decodeValues(chunk, grid).stream())
                                .toList())
                : null;
        var chunkOffsets = new BitSet();
        for (SeriesChunk chunk : chunks) {
            int startOffset = register.getOffset(openChunk(chunk));
            chunkOffsets.set(startOffset, startOffset + cursor.getReadingCount());
        }
        BitSet previousOffsets = register.findRowOffsets(chunkOffsets);
        List<SeriesChunk> storedChunks = new ArrayList<>();
        List<AddedChunk> addedChunks = new ArrayList<>();
        for (SeriesChunk whole : chunks) {
            TimeCheck check =
                    trial == null ? new RevisionCheck(whole, register, grid) : new CorrectionCheck(whole, trial, grid);
            List<SeriesChunk> parts = new ArrayList<>();
            addStorableParts(meter, whole, check, parts);
            for (SeriesChunk chunk : parts) {
                addedChunks.add(new AddedChunk(chunk, new ArrayList<>()));
                boolean hasEffect = addChunk(
                        chunk,
                        register.getSeries(Channel.fromSeriesCode(chunk.getSeriesCode())),
                        addedChunks.getLast().readings());
                if (hasEffect || (check instanceof RevisionCheck revisions && revisions.hasNewerPart())) {
                    storedChunks.add(chunk);
                }
            }
        }
        // Whether a reading counts depends on all channels of its register.
        var rowOffsets = new RegisterValues.RowOffsets(previousOffsets, register.findRowOffsets(chunkOffsets));
        addedChunks.forEach(added -> reportChunk(meter, added.chunk(), added.readings(), register, rowOffsets));
        return storedChunks;
    }

    /** Appends to {@code readings}, and returns whether any value counts in its series. One that does not count now never will. */
    private boolean addChunk(SeriesChunk chunk, SeriesValues values, List<AddedReading> readings) {
        chunk.getPartRevisionsList()
                .forEach(part -> values.addPartRevision(
                        grid.getInterval(PartRevision.getIntervalStartMillis(part)), PartRevision.decodeChunk(part)));
        boolean hasEffect = false;
        long readingStart = openChunk(chunk);
        Effect effect = Effect.REPEATED;
        for (long interval = readingStart; cursor.advanceReading(); interval++) {
            int status = (int) cursor.getIndex();
            long rank = SeriesValues.computeRank(
                    status, cursor.getEpoch(), batch.getIsCorrection(), SeriesValues.PENDING_COMMIT_INDEX);
            Effect partEffect = values.addValue(
                    interval, cursor.getEnergyWattHours(), status, rank, SeriesValues.PENDING_COMMIT_INDEX);
            hasEffect |= partEffect == Effect.COUNTED || partEffect == Effect.REVISED;
            effect = Comparators.max(effect, partEffect);
            if (interval + 1 == readingStart + ValueStatus.getIntervalCount(status)) {
                readings.add(new AddedReading(readingStart, status, rank, effect));
                readingStart = interval + 1;
                effect = Effect.REPEATED;
            }
        }
        return hasEffect;
    }

    /** A copy is not counted, but its conflicts are problems, since the regions then have different values. */
    private void reportChunk(
            MeterReadings meter,
            SeriesChunk chunk,
            List<AddedReading> readings,
            RegisterValues register,
            RegisterValues.RowOffsets rowOffsets) {
        Channel channel = Channel.fromSeriesCode(chunk.getSeriesCode());
        boolean hasConflict = false;
        for (AddedReading reading : readings) {
            boolean isWithdrawn = hasEnergy(reading.status())
                    && register.conflictsWithWithdrawal(
                            channel, reading.startInterval(), reading.status(), reading.rank());
            Effect effect = isWithdrawn ? Effect.CONFLICTED : reading.seriesEffect();
            if (effect != Effect.CONFLICTED && hasEnergy(reading.status())) {
                Effect registerEffect =
                        register.classifyReading(channel, reading.startInterval(), reading.status(), reading.rank());
                effect = registerEffect == Effect.COUNTED ? effect : registerEffect;
            }
            boolean isHidden = (effect == Effect.COUNTED || effect == Effect.REVISED)
                    && register.hasHiddenEnergy(
                            channel, reading.startInterval(), reading.status(), reading.rank(), rowOffsets);
            effect = isHidden ? Effect.CONFLICTED : effect;
            if (!chunk.getIsCopy() && hasEnergy(reading.status())) {
                countEffect(effect);
            } else if (!chunk.getIsCopy() && reading.seriesEffect() == Effect.REVISED) {
                reply.setRevisedCount(reply.getRevisedCount() + 1);
            }
            if (effect == Effect.CONFLICTED && !hasConflict) {
                hasConflict = true;
                addProblem(
                        meter,
                        chunk,
                        grid.getStartMillis(reading.startInterval()),
                        describeConflict(reading, isWithdrawn, isHidden));
            }
        }
    }

    private static String describeConflict(AddedReading reading, boolean isWithdrawn, boolean isHidden) {
        if (isWithdrawn) {
            return "has no revision and needs 'readings correct', because a file with a revision left it missing";
        }
        if (isHidden) {
            return hasEnergy(reading.status())
                    ? "is missing until both directions have whole rows for it. Send them in one file"
                    : "is missing in one direction, which hides the newer value of the other. Send a value for it, or 0";
        }
        return reading.seriesEffect() == Effect.CONFLICTED
                ? "already has another value of the same revision"
                : "already has a reading of another length, or another energy in its net or directional channels";
    }

    private void countEffect(Effect effect) {
        switch (effect) {
            case REPEATED -> reply.setRepeatedCount(reply.getRepeatedCount() + 1);
            case CONFLICTED -> reply.setConflictCount(reply.getConflictCount() + 1);
            case COUNTED -> reply.setCountedCount(reply.getCountedCount() + 1);
            case REVISED ->
                reply.setCountedCount(reply.getCountedCount() + 1).setRevisedCount(reply.getRevisedCount() + 1);
        }
    }

    private void addProblem(MeterReadings meter, SeriesChunk chunk, long startMillis, String predicate) {
        if (reply.getProblemsCount() < MAX_PROBLEM_COUNT) {
            reply.addProblems("from line %d: the interval of meter_id=%s at %s %s"
                    .formatted(
                            chunk.getLineNumber(), meter.getMeterId(), Instant.ofEpochMilli(startMillis), predicate));
        }
    }

    private Int2IntMap getSeriesIndexes(Extent extent) {
        return extent.meterIndex() == DeviceIdTable.NOT_FOUND
                ? new Int2IntArrayMap()
                : meters.getSeriesIndexes(extent.meterIndex());
    }

    /** Returns the chunk's first interval. */
    private long openChunk(SeriesChunk chunk) {
        byte[] bytes = chunk.getChunk().toByteArray();
        return grid.getInterval(cursor.openChunk(bytes, 0, bytes.length).getFirstIntervalStartMillis());
    }
}
