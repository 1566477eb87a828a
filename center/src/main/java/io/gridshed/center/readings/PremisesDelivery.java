package io.gridshed.center.readings;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.proto.premises.MeterRecord;
import io.gridshed.proto.premises.PremisesBatch;
import io.gridshed.proto.readings.CorrectionRecord;
import io.gridshed.proto.readings.PremisesCommit;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.readings.proto.PremisesBatchReply;
import io.gridshed.server.readings.proto.RegionPremisesServiceGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One attempt to deliver an import: stages its batches in every region, and only then commits it in each. */
public final class PremisesDelivery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(10);

    private final NodeContext context;
    private final PremisesBatches batches;
    private final @Nullable CorrectionRecord correction;
    private final String importId = UUID.randomUUID().toString();
    private final Map<String, Integer> batchCounts = new TreeMap<>();
    private final Map<String, PremisesBatchReply> repliesByRegion = new TreeMap<>();
    private long storedCount;

    private record Call(String region, InputStream input, CompletableFuture<PremisesBatchReply> reply) {}

    /** @param correction null for an import */
    PremisesDelivery(NodeContext context, PremisesBatches batches, @Nullable CorrectionRecord correction) {
        this.context = context;
        this.batches = batches;
        this.correction = correction;
    }

    /** Sends every region the homes of those of {@code meterIds} whose home has ever changed or has another meter, so that its stored readings follow. */
    public static void deliverHomes(NodeContext context, MeterRegistry registry, Collection<String> meterIds)
            throws IOException {
        try (var batches = new PremisesBatches(context)) {
            for (String meterId : meterIds) {
                MeterRecord record = registry.getMeter(meterId);
                if (record.getHomeVersion() > 0
                        || record.getPeriodsList().stream()
                                .anyMatch(period ->
                                        !registry.listConcurrentMeterIds(period).isEmpty())) {
                    batches.addMeter(
                            PremisesBatches.createMeter(meterId, record).build(),
                            context.config().getCellNames());
                }
            }
            var delivery = new PremisesDelivery(context, batches, /* correction= */ null);
            delivery.sendBatches(/* isDryRun= */ false, () -> {});
            delivery.commitImport();
        }
    }

    /** Is called after each batch. */
    @FunctionalInterface
    interface ProgressListener {
        void reportProgress() throws IOException;
    }

    /** Sends one batch at a time to each region, and to all regions at once. */
    void sendBatches(boolean isDryRun, ProgressListener progressListener) throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Deque<Call> calls = new ArrayDeque<>();
            for (String region : batches.getRegions()) {
                startCall(region, batches.openBatches(region), isDryRun, executor)
                        .ifPresent(calls::add);
            }
            for (Call call = calls.poll(); call != null; call = calls.poll()) {
                PremisesBatchReply reply = Futures.awaitResult(call.reply());
                startCall(call.region(), call.input(), isDryRun, executor).ifPresent(calls::add);
                repliesByRegion.merge(call.region(), reply, PremisesDelivery::addReplies);
                storedCount += isDryRun ? 0 : countReadings(reply);
                progressListener.reportProgress();
            }
        }
    }

    private Optional<Call> startCall(String region, InputStream input, boolean isDryRun, Executor executor)
            throws IOException {
        var next = PremisesBatch.newBuilder();
        if (!next.mergeDelimitedFrom(input)) {
            return Optional.empty();
        }
        PremisesBatch batch = next.setImportId(importId)
                .setIsCorrection(correction != null)
                .setBatchNumber(batchCounts.merge(region, 1, Integer::sum) - 1)
                .build();
        return Optional.of(new Call(
                region,
                input,
                CompletableFuture.supplyAsync(
                        () -> callRegion(
                                context, region, stub -> isDryRun ? stub.checkBatch(batch) : stub.stageBatch(batch)),
                        executor)));
    }

    void commitImport() {
        batchCounts.forEach((region, batchCount) -> {
            PremisesBatchReply reply = requireNonNull(repliesByRegion.get(region));
            var commit = PremisesCommit.newBuilder().setImportId(importId).setBatchCount(batchCount);
            if (correction != null) {
                commit.setCorrection(correction.toBuilder().setReadingCount(countReadings(reply)));
            }
            PremisesCommit request = commit.build();
            if (callRegion(context, region, stub -> stub.commitImport(request)).getIsRepeated()) {
                repliesByRegion.put(
                        region,
                        reply.toBuilder()
                                .setRepeatedCount(reply.getRepeatedCount() + reply.getCountedCount())
                                .clearCountedCount()
                                .clearRevisedCount()
                                .build());
            }
        });
    }

    PremisesBatchReply getTotals() {
        return repliesByRegion.values().stream()
                .reduce(PremisesBatchReply.getDefaultInstance(), PremisesDelivery::addReplies);
    }

    /** Returns each problem once, with the regions that have it. */
    List<String> listProblems() {
        Map<String, Set<String>> regionsByProblem = new LinkedHashMap<>();
        repliesByRegion.forEach((region, reply) -> reply.getProblemsList()
                .forEach(problem -> regionsByProblem
                        .computeIfAbsent(problem, _ -> new TreeSet<>())
                        .add(context.config().getCellMap().getRegion(region))));
        return regionsByProblem.entrySet().stream()
                .map(entry -> entry.getKey() + " in region " + String.join(" and ", entry.getValue()))
                .toList();
    }

    long getStoredCount() {
        return storedCount;
    }

    Map<String, Long> getReadingCounts() {
        return context.config()
                .getCellMap()
                .sumByRegion(Maps.transformValues(repliesByRegion, PremisesDelivery::countReadings), Long::sum);
    }

    static <T> T callRegion(
            NodeContext context,
            String region,
            Function<RegionPremisesServiceGrpc.RegionPremisesServiceBlockingStub, T> method) {
        return context.channels()
                .getSiteClient(region)
                .callSite(
                        CALL_TIMEOUT,
                        HEDGE_DELAY,
                        channel -> method.apply(RegionPremisesServiceGrpc.newBlockingStub(channel)));
    }

    private static long countReadings(PremisesBatchReply reply) {
        return reply.getCountedCount() + reply.getRepeatedCount() + reply.getConflictCount() + reply.getRejectedCount();
    }

    private static PremisesBatchReply addReplies(PremisesBatchReply first, PremisesBatchReply second) {
        return first.toBuilder()
                .setCountedCount(first.getCountedCount() + second.getCountedCount())
                .setRevisedCount(first.getRevisedCount() + second.getRevisedCount())
                .setRepeatedCount(first.getRepeatedCount() + second.getRepeatedCount())
                .setConflictCount(first.getConflictCount() + second.getConflictCount())
                .setRejectedCount(first.getRejectedCount() + second.getRejectedCount())
                .addAllProblems(Iterables.limit(
                        second.getProblemsList(), ReadingFileReport.MAX_PROBLEM_COUNT - first.getProblemsCount()))
                .build();
    }
}
