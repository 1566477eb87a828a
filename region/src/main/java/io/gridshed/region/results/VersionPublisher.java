package io.gridshed.region.results;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.gridshed.api.config.RegionConfig;
import io.gridshed.api.node.NodeRuntime;
import io.gridshed.api.node.ThreadPriorities;
import io.gridshed.api.results.ResultEncoding;
import io.gridshed.core.readings.ReadingSource;
import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.results.EventParticipants;
import io.gridshed.core.results.EventWindow;
import io.gridshed.core.results.LostResults;
import io.gridshed.core.results.Manifest;
import io.gridshed.core.results.PublishedManifest;
import io.gridshed.core.results.RegionalManifest;
import io.gridshed.core.results.ResultSettings;
import io.gridshed.core.results.ResultStage;
import io.gridshed.core.results.proto.AddPart;
import io.gridshed.core.results.proto.BeginAttempt;
import io.gridshed.core.results.proto.PublishVersion;
import io.gridshed.core.results.proto.RegionResultEntry;
import io.gridshed.core.results.proto.ResultEntryOutcome;
import io.gridshed.core.verification.BaselineMethod;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.region.control.ControlPlane;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ReplicatedLog;
import io.grpc.Status;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes result versions and commits them to the readings log, one at a time. Thread-safe. */
final class VersionPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionPublisher.class);

    /** Limits how long readings wait in the log behind result rows. */
    private static final int CONCURRENT_PART_COUNT = 32;

    private static final int MAX_WAITING_REQUEST_COUNT = 16;
    private static final int WORKER_NICE_INCREMENT = 15;

    private final NodeRuntime runtime;
    private final RegionConfig region;
    private final ResultSettings settings;
    private final PrivateKey signingKey;
    private final ControlPlane control;
    private final ReadingSource source;
    private final ReplicatedLog log;
    private final ResultStore store;
    private final ReentrantLock attemptLock = new ReentrantLock(true);

    private final ForkJoinPool workers =
            new ForkJoinPool(Runtime.getRuntime().availableProcessors(), BackgroundWorker::new, null, false);

    VersionPublisher(
            NodeRuntime runtime,
            RegionConfig region,
            ResultSettings settings,
            PrivateKey signingKey,
            ControlPlane control,
            ReadingSource source,
            ReplicatedLog log,
            ResultStore store) {
        this.runtime = runtime;
        this.region = region;
        this.settings = settings;
        this.signingKey = signingKey;
        this.control = control;
        this.source = source;
        this.log = log;
        this.store = store;
    }

    /** Returns whether this node may publish. Two publishers would be safe, but would discard each other's attempts. */
    boolean canPublish() {
        return log.getStatus().isLeader()
                && control.isClockValid()
                && control.getState().isDispatchEnabled();
    }

    /** Returns whether the center lists a version that this cell lacks, and whose chain it thus cannot continue. */
    boolean hasLostVersions(String eventId) {
        int listedVersion = control.getState().getListedResultVersion(eventId);
        return listedVersion > 0 && store.findVersion(eventId, listedVersion).isEmpty();
    }

    /**
     * Returns a version that includes everything committed before the call. That is the newest existing version if its
     * rows, parameters and stage would be the same.
     *
     * @param method null for that of the preceding version, or the configured one
     * @throws io.grpc.StatusRuntimeException if the event is unknown or running, or another node has to publish
     */
    PublishedManifest<RegionalManifest> publishVersion(String eventId, @Nullable BaselineMethod method, String reason) {
        if (!canPublish() || attemptLock.getQueueLength() >= MAX_WAITING_REQUEST_COUNT) {
            throw Status.UNAVAILABLE
                    .withDescription("This node does not lead the readings log, or has too many result requests")
                    .asRuntimeException();
        }
        attemptLock.lock();
        try {
            control.startReadBarrier().join();
            log.readBarrier().join();
            if (hasLostVersions(eventId)) {
                throw Status.FAILED_PRECONDITION
                        .withDescription(
                                "region=%s lost version=%d of event_id=%s and its readings in a rebuild, so that version stays the newest"
                                        .formatted(
                                                region.name(),
                                                control.getState().getListedResultVersion(eventId),
                                                eventId))
                        .asRuntimeException();
            }
            if (store.isClosed(eventId)) {
                throw Status.FAILED_PRECONDITION
                        .withDescription(
                                "event_id=%s is past evidence_retention_days in region=%s, so its newest version is the last"
                                        .formatted(eventId, region.name()))
                        .asRuntimeException();
            }
            return runAttempt(eventId, method, reason);
        } finally {
            attemptLock.unlock();
        }
    }

    /** Lets retention delete the readings that only events past {@code evidence_retention_days} depend on. */
    void releaseExpiredEvidence() {
        if (settings.evidenceRetentionDays() == 0 || !canPublish()) {
            return;
        }
        long beforeMillis = Instant.ofEpochMilli(control.getRegionTimeMillis() - ResultStore.MAX_INPUT_AGE_MILLIS)
                .minus(Duration.ofDays(settings.evidenceRetentionDays()))
                .truncatedTo(ChronoUnit.DAYS)
                .toEpochMilli();
        // The lock keeps the inputs of a running attempt pinned.
        if (beforeMillis > store.getReleasedBeforeMillis() && attemptLock.tryLock()) {
            try {
                appendEntry(RegionResultEntry.newBuilder().setReleaseEvidenceBeforeMillis(beforeMillis))
                        .join();
            } finally {
                attemptLock.unlock();
            }
        }
    }

    @Override
    public void close() {
        workers.shutdownNow();
    }

    private PublishedManifest<RegionalManifest> runAttempt(
            String eventId, @Nullable BaselineMethod method, String reason) {
        long controlIndex = control.getState().getAppliedIndex();
        List<RegionEvent> events = control.getState().getEvents().stream()
                .flatMap(event -> event.findAsOf(controlIndex).stream())
                .toList();
        RegionEvent event = findEndedEvent(events, eventId);
        List<RegionEvent> otherEvents = events.stream()
                .filter(other -> !other.getEventId().equals(eventId)
                        && !other.selectedDevices().isEmpty())
                .toList();
        PublishedVersion previous = Iterables.getLast(store.getVersions(eventId), null);
        RegionalManifest previousManifest = previous == null ? null : previous.getManifest();
        LostResults lost = LostResults.findLostResults(control.getState(), this::hasLostVersions);
        VerificationParameters requested = createParameters(event, otherEvents, lost, method, previousManifest);
        // Decided before the cut, so that a final version holds every reading that arrived in time.
        ResultStage stage = determineStage(requested, previousManifest);

        // Retention cannot remove the inputs once this entry has applied, so availability is checked afterwards.
        long attemptId = appendEntry(RegionResultEntry.newBuilder()
                        .setBeginAttempt(
                                BeginAttempt.newBuilder().addAllInputRanges(StoredReadings.listInputRanges(requested))))
                .join();
        StoredReadings readings = new StoredReadings(source, attemptId, requested).limitLookBack();
        VerificationParameters parameters = readings.parameters();
        var participants = new EventParticipants(
                event,
                otherEvents,
                control.getState().getRegistry(),
                parameters,
                lost.listCreditedIntervals(parameters));
        ComputedVersion content =
                runtime.runComputation(() -> ComputedVersion.computeVersion(participants, readings, previous, workers));
        String rowsRoot = content.computeRowsRoot();
        if (previous != null
                && stage != ResultStage.FINAL
                && previous.getManifest().rowsRoot().equals(rowsRoot)
                && previous.getManifest().parameters().equals(parameters)) {
            return previous.published();
        }

        RegionalManifest manifest = new RegionalManifest(
                Manifest.FORMAT_VERSION,
                eventId,
                region.name(),
                Math.max(lost.getMinVersion(eventId), previousManifest == null ? 1 : previousManifest.version() + 1),
                previous == null ? "" : previous.published().hash(),
                stage,
                describeReason(reason, previousManifest),
                Instant.ofEpochMilli(control.getRegionTimeMillis()),
                new RegionalManifest.Cut(controlIndex, attemptId),
                parameters,
                content.pages().size(),
                rowsRoot,
                content.summary().computeTotals(),
                content.summary().summarizeStrata(content.controlSums()),
                content.summary().summarizeIntervals(),
                lost.findLostPeriod(event));
        return commitVersion(manifest, content.listParts(attemptId));
    }

    private static String describeReason(String reason, @Nullable RegionalManifest previous) {
        return previous == null || previous.parameters().resolveMethodVersion() == VerificationParameters.METHOD_VERSION
                ? reason
                : "%s; the method version changed from %d to %d"
                        .formatted(
                                reason,
                                previous.parameters().resolveMethodVersion(),
                                VerificationParameters.METHOD_VERSION);
    }

    private RegionEvent findEndedEvent(List<RegionEvent> events, String eventId) {
        RegionEvent event = events.stream()
                .filter(candidate -> candidate.getEventId().equals(eventId))
                .findFirst()
                .orElseThrow(() -> Status.NOT_FOUND
                        .withDescription("region=%s has no event_id=%s".formatted(region.name(), eventId))
                        .asRuntimeException());
        if (event.isRunning()) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("event_id=%s has no result yet: it runs in region=%s until %s"
                            .formatted(
                                    eventId,
                                    region.name(),
                                    Instant.ofEpochMilli(event.getSpec().getEndMillis())))
                    .asRuntimeException();
        }
        return event;
    }

    private VerificationParameters createParameters(
            RegionEvent event,
            List<RegionEvent> otherEvents,
            LostResults lost,
            @Nullable BaselineMethod method,
            @Nullable RegionalManifest previous) {
        int intervalSeconds = source.getIntervalSeconds();
        EventWindow window = EventWindow.computeWindow(event, intervalSeconds);
        Instant windowStart = Instant.ofEpochMilli(window.startMillis());
        LocalDate eventDate = LocalDate.ofInstant(windowStart, region.timeZone());
        List<LocalDate> eventDays = Stream.concat(
                        otherEvents.stream().map(other -> EventWindow.computeWindow(other, intervalSeconds)),
                        lost.streamWindows())
                .flatMap(other -> other.listDates(region.timeZone()).stream())
                .filter(date -> isInLookBack(date, eventDate) && !date.equals(eventDate))
                .toList();
        BaselineMethod defaultMethod =
                previous == null ? settings.method() : previous.parameters().method();
        return new VerificationParameters(
                method == null ? defaultMethod : method,
                windowStart,
                Instant.ofEpochMilli(window.endMillis()),
                intervalSeconds,
                region.timeZone(),
                region.holidays().stream()
                        .filter(date -> isInLookBack(date, eventDate))
                        .toList(),
                eventDays,
                previous == null
                        ? VerificationParameters.MAX_LOOK_BACK_DAYS
                        : previous.parameters().lookBackDays(),
                settings.minimumControlCount(),
                VerificationParameters.METHOD_VERSION,
                EventParticipants.describeEvent(event, intervalSeconds, control.getRegionTimeMillis()));
    }

    /** Other dates stay out of the parameters, so that they cause no new version. */
    private static boolean isInLookBack(LocalDate date, LocalDate eventDate) {
        return !date.isAfter(eventDate)
                && !date.isBefore(eventDate.minusDays(VerificationParameters.MAX_LOOK_BACK_DAYS));
    }

    private ResultStage determineStage(VerificationParameters parameters, @Nullable RegionalManifest previous) {
        if (previous != null && previous.stage() != ResultStage.PROVISIONAL) {
            return ResultStage.RESTATEMENT;
        }
        long finalMillis =
                parameters.windowEnd().plusSeconds(settings.finalDelayS()).toEpochMilli();
        return control.getRegionTimeMillis() >= finalMillis ? ResultStage.FINAL : ResultStage.PROVISIONAL;
    }

    private PublishedManifest<RegionalManifest> commitVersion(RegionalManifest manifest, List<AddPart> parts) {
        for (List<AddPart> batch : Lists.partition(parts, CONCURRENT_PART_COUNT)) {
            batch.stream()
                    .map(part -> appendEntry(RegionResultEntry.newBuilder().setAddPart(part)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        PublishedManifest<RegionalManifest> published = ResultEncoding.signManifest(manifest, signingKey);
        appendEntry(RegionResultEntry.newBuilder()
                        .setPublishVersion(PublishVersion.newBuilder()
                                .setAttemptId(manifest.cut().readingsIndex())
                                .setEventId(manifest.eventId())
                                .setPreviousHash(manifest.previousHash())
                                .setPartCount(parts.size())
                                .setManifest(published.signed().toProto())))
                .join();
        LOG.info(
                "Published event_id={} version={} stage={} treated_count={} shed_wh={}",
                manifest.eventId(),
                manifest.version(),
                manifest.stage(),
                manifest.totals().treatedCount(),
                manifest.totals().shedWh());
        return published;
    }

    /** Returns a future of the entry's index, which fails if the store rejects the entry. */
    private CompletableFuture<Long> appendEntry(RegionResultEntry.Builder entry) {
        return log.appendEntry(entry.build().toByteArray()).thenApply(VersionPublisher::getAcceptedIndex);
    }

    private static long getAcceptedIndex(AppliedEntry applied) {
        String rejection = parseMessage(
                        ResultEntryOutcome.parser(), applied.result(), "The outcome at index=" + applied.index())
                .getRejection();
        if (!rejection.isEmpty()) {
            throw Status.UNAVAILABLE.withDescription(rejection).asRuntimeException();
        }
        return applied.index();
    }

    /** Uses only the CPU time that commands and uploads leave. */
    private static final class BackgroundWorker extends ForkJoinWorkerThread {
        BackgroundWorker(ForkJoinPool pool) {
            super(pool);
        }

        @Override
        protected void onStart() {
            ThreadPriorities.lowerCurrentThread(WORKER_NICE_INCREMENT);
        }
    }
}
