package io.gridshed.center.readings;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc;
import io.gridshed.server.readings.proto.RegionReadingsServiceGrpc.RegionReadingsServiceBlockingStub;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends the batches of one parsed file to the regions, in file order: once to be checked, then to be stored, and once more if rows can hide others. */
final class ReadingFileDelivery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(5);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);

    private final SeekableByteChannel batches;
    private final ReadingFileParser.Summary summary;
    private final UnaryOperator<ReadingFileBatch> batchCompleter;
    private final Function<String, SiteCaller> regionClients;
    private final CellMap cellMap;
    private final OutputStream reportOutput;
    private final ReadingFileReply.Builder totals = ReadingFileReply.newBuilder();

    /** Of an import. A correction that a longer row would hide is refused. */
    private final Set<Integer> rowLengths = new HashSet<>();

    private long storedCount;

    /** @param batchCompleter adds the fields that all batches of the request share */
    ReadingFileDelivery(
            SeekableByteChannel batches,
            ReadingFileParser.Summary summary,
            UnaryOperator<ReadingFileBatch> batchCompleter,
            Function<String, SiteCaller> regionClients,
            CellMap cellMap,
            OutputStream reportOutput) {
        this.cellMap = cellMap;
        this.batches = batches;
        this.summary = summary;
        this.batchCompleter = batchCompleter;
        this.regionClients = regionClients;
        this.reportOutput = reportOutput;
    }

    /** Throws if a region refuses a batch or is unreachable. */
    void checkBatches() throws IOException {
        batches.position(0);
        for (ReadingFileBatch batch = readBatch(); batch != null; batch = readBatch()) {
            if (!batch.hasCorrection()) {
                batch.getRunsList().forEach(run -> rowLengths.add(run.getReadingsPerRow()));
            }
            addReply(totals, callRegion(batch, RegionReadingsServiceBlockingStub::checkReadings));
        }
    }

    /** Stores the batches, and reports progress and the outcome. */
    void storeBatches() throws IOException {
        totals.clear();
        boolean isConfirmed = sendBatches(batch -> {
            addReply(totals, callRegion(batch, RegionReadingsServiceBlockingStub::storeReadings));
            storedCount += batch.getReadingCount();
        });
        if (isConfirmed && mayHaveHiddenRows()) {
            var finalTotals = ReadingFileReply.newBuilder();
            isConfirmed = sendBatches(batch ->
                    addReply(finalTotals, callRegion(batch, RegionReadingsServiceBlockingStub::checkReadings)));
            totals.setHiddenCount(finalTotals.getHiddenCount())
                    .clearHiddenProblems()
                    .addAllHiddenProblems(finalTotals.getHiddenProblemsList());
        }
        if (isConfirmed) {
            sendReport(Outcome.ACKNOWLEDGED, null);
        }
    }

    /** Whether a longer row counts instead of a row is final only once every batch is stored. */
    private boolean mayHaveHiddenRows() {
        return totals.getHiddenCount() > 0 || rowLengths.size() > 1;
    }

    /** Reports the progress. Returns false, and reports the outcome, if a region does not answer. */
    private boolean sendBatches(Consumer<ReadingFileBatch> sender) throws IOException {
        batches.position(0);
        var sinceReport = Stopwatch.createStarted();
        for (ReadingFileBatch batch = readBatch(); batch != null; batch = readBatch()) {
            try {
                sender.accept(batch);
            } catch (StatusRuntimeException e) {
                sendReport(
                        Outcome.UNKNOWN,
                        "Region %s did not confirm a batch (%s). Send the same file again; nothing counts twice."
                                .formatted(
                                        cellMap.getRegion(batch.getRegion()),
                                        e.getStatus().getDescription()));
                return false;
            }
            if (sinceReport.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
                sendReport(null, null);
                sinceReport.reset().start();
            }
        }
        return true;
    }

    void sendReport(@Nullable Outcome outcome, @Nullable String detail) throws IOException {
        long hiddenCount = Math.min(totals.getHiddenCount(), totals.getCountedCount() + totals.getRepeatedCount());
        long hiddenRepeatedCount =
                Math.clamp(totals.getHiddenRepeatedCount(), hiddenCount - totals.getCountedCount(), hiddenCount);
        new ReadingFileReport(
                        outcome,
                        detail,
                        summary.countReadings(),
                        storedCount,
                        totals.getCountedCount() - (hiddenCount - hiddenRepeatedCount),
                        totals.getRepeatedCount() - hiddenRepeatedCount,
                        totals.getConflictCount() + hiddenCount,
                        totals.getImpossibleCount(),
                        summary.unownedCount(),
                        Stream.of(summary.unownedProblems(), totals.getProblemsList(), totals.getHiddenProblemsList())
                                .flatMap(List::stream)
                                .limit(ReadingFileReport.MAX_PROBLEM_COUNT)
                                .toList(),
                        cellMap.sumByRegion(summary.readingCountByRegion(), Long::sum),
                        summary.estimatedCount(),
                        summary.missingCount(),
                        summary.skippedCount(),
                        summary.ignoredColumns(),
                        /* premises= */ null)
                .writeLine(reportOutput);
    }

    private @Nullable ReadingFileBatch readBatch() throws IOException {
        InputStream input = Channels.newInputStream(batches);
        ReadingFileBatch batch = ReadingFileBatch.parseDelimitedFrom(input);
        return batch == null ? null : batchCompleter.apply(batch);
    }

    private ReadingFileReply callRegion(
            ReadingFileBatch batch,
            BiFunction<RegionReadingsServiceBlockingStub, ReadingFileBatch, ReadingFileReply> method) {
        return regionClients
                .apply(batch.getRegion())
                .callSite(
                        CALL_TIMEOUT,
                        HEDGE_DELAY,
                        channel -> method.apply(RegionReadingsServiceGrpc.newBlockingStub(channel), batch));
    }

    private static void addReply(ReadingFileReply.Builder totals, ReadingFileReply reply) {
        totals.setCountedCount(totals.getCountedCount() + reply.getCountedCount())
                .setRepeatedCount(totals.getRepeatedCount() + reply.getRepeatedCount())
                .setConflictCount(totals.getConflictCount() + reply.getConflictCount())
                .setImpossibleCount(totals.getImpossibleCount() + reply.getImpossibleCount())
                .setHiddenCount(totals.getHiddenCount() + reply.getHiddenCount())
                .setHiddenRepeatedCount(totals.getHiddenRepeatedCount() + reply.getHiddenRepeatedCount())
                .addAllHiddenProblems(Iterables.limit(
                        reply.getHiddenProblemsList(),
                        ReadingFileReport.MAX_PROBLEM_COUNT - totals.getHiddenProblemsCount()))
                .addAllProblems(Iterables.limit(
                        reply.getProblemsList(), ReadingFileReport.MAX_PROBLEM_COUNT - totals.getProblemsCount()));
    }
}
