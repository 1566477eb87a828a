package io.gridshed.cell.results;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.gridshed.cell.control.ControlPlane;
import io.gridshed.cell.readings.ReadingsStateMachine;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.proto.results.BeginAttempt;
import io.gridshed.proto.results.PublishVersion;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.ResultEntryOutcome;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.BackgroundWorkers;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.server.results.proto.ComputePageRequest;
import io.gridshed.server.results.proto.ComputedPage;
import io.gridshed.server.results.proto.MethodUse;
import io.gridshed.server.results.proto.PageInputs;
import io.gridshed.server.results.proto.SummedLoadRequest;
import io.gridshed.server.results.proto.VersionRequest;
import io.gridshed.settlement.premises.PremisesSource;
import io.gridshed.settlement.readings.ReadingSource;
import io.gridshed.settlement.results.Coverage;
import io.gridshed.settlement.results.LostResults;
import io.gridshed.settlement.results.Manifest;
import io.gridshed.settlement.results.PublishedManifest;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RegionalView;
import io.gridshed.settlement.results.ResourceHomes;
import io.gridshed.settlement.results.ResourceMembers;
import io.gridshed.settlement.results.ResultSettings;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultSummary;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.results.WindowIntervals;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import io.grpc.Status;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes result versions and commits them to the readings log, one at a time. Thread-safe. */
final class VersionPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(VersionPublisher.class);

    private static final int MAX_WAITING_REQUEST_COUNT = 16;

    private final VersionCalculator calculator;
    private final PageSharing sharing;
    private final BackgroundWorkers workers;
    private final RegionConfig region;

    /** The region can get further cells while the node runs. */
    private final Supplier<CellMap> getCellMap;

    private final ResultSettings settings;
    private final PrivateKey signingKey;
    private final ControlPlane control;
    private final ReadingSource source;
    private final PremisesSource premises;
    private final ReplicatedLog log;
    private final ResultStore store;
    private final ComputationProgress progress = new ComputationProgress();
    private final ReentrantLock attemptLock = new ReentrantLock(true);

    VersionPublisher(
            NodeContext context,
            ResultSettings settings,
            PrivateKey signingKey,
            ControlPlane control,
            ReadingSource source,
            PremisesSource premises,
            ReplicatedLog log,
            ResultStore store) {
        region = context.getRegion();
        getCellMap = () -> context.config().getCellMap();
        calculator = new VersionCalculator(context.runtime(), region, settings, control, source.getIntervalSeconds());
        sharing = new PageSharing(context, this::loadSharedInputs);
        workers = context.runtime().getBackgroundWorkers();
        this.settings = settings;
        this.signingKey = signingKey;
        this.control = control;
        this.source = source;
        this.premises = premises;
        this.log = log;
        this.store = store;
    }

    ComputationProgress getProgress() {
        return progress;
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

    /** Returns whether a lost version stays the newest. It does unless the event has had a later occurrence in this cell. */
    boolean isLostVersionFinal(String eventId) {
        return hasLostVersions(eventId)
                && control.getState()
                        .findEvent(eventId)
                        .filter(event -> LostResults.followsListedVersion(
                                control.getState().getEarlierResults(), event, source.getIntervalSeconds()))
                        .isEmpty();
    }

    /**
     * Returns a version that includes everything committed before the call. That is the newest existing version if its
     * rows, parameters and stage would be the same, apart from {@link FinalReleases}.
     *
     * @throws io.grpc.StatusRuntimeException if the event is unknown or running, or another node has to publish
     */
    PublishedManifest<RegionalManifest> publishVersion(VersionRequest request) {
        return runExclusively(request.getEventId(), () -> runAttempt(request));
    }

    /** Publishes a version with the settlement's method. */
    void publishVersion(String eventId, String reason) {
        publishVersion(VersionRequest.newBuilder()
                .setEventId(eventId)
                .setReason(reason)
                .build());
    }

    /** Computes the figures that a version with {@code method} would have, and commits nothing. */
    RegionalView computeView(String eventId, SettlementMethod method) {
        return runExclusively(eventId, () -> {
            VersionCalculator.ControlCut cut = calculator.captureCut(eventId, this::hasLostVersions);
            StoredReadings readings = openViewReadings(cut, method);
            ResultSummary summary = computeVersion(cut, readings, _ -> {}).summary();
            checkPremisesReadings(readings, summary.computeTotals());
            return new RegionalView(
                    getCellMap.get().getRegion(region.name()),
                    getCellMap.get().findVisibleName(region.name()),
                    new RegionalManifest.Cut(cut.controlIndex(), readings.readingsIndex()),
                    readings.parameters(),
                    summary.computeTotals(),
                    Objects.requireNonNull(summary.summarizeIntervals()),
                    cut.findLostPeriod());
        });
    }

    /** Measures the meters that the event's roster has in the request's homes. */
    SummedLoad computeSummedLoad(SummedLoadRequest request) {
        return runExclusively(request.getEventId(), () -> {
            VersionCalculator.ControlCut cut = calculator.captureCut(request.getEventId(), this::hasLostVersions);
            StoredReadings readings = openViewReadings(cut, SettlementMethod.parseName(request.getMethod()));
            VerificationParameters parameters = readings.parameters();
            var homes = new ResourceHomes();
            request.getMembersList()
                    .forEach(listed -> homes.addHomes(listed.getHomeHashesList(), listed.getExcludedTimesList()));
            ResourceMembers members =
                    calculator.findMembers(cut, readings, store.getVersions(request.getEventId()), homes);
            ReadingSource meters = parameters.resolveSource() == MeterSource.DEVICES
                    ? source
                    : premises.createHomeSource(parameters.intervalSeconds(), members::getMemberId);
            return SummedLoad.computeLoad(
                    parameters,
                    WindowIntervals.listDispatchedPeriods(cut.event()),
                    members,
                    members::getMemberId,
                    (first, end, range) -> readings.loadReadings(
                            meters, first, end, members.getMeters().selectRange(first, end), range),
                    request.getFloorsExports());
        });
    }

    private StoredReadings openViewReadings(VersionCalculator.ControlCut cut, SettlementMethod method) {
        PublishedVersion previous =
                Iterables.getLast(store.getVersions(cut.event().getEventId()), null);
        long readingsIndex = log.readBarrier().join();
        return new StoredReadings(source, premises, readingsIndex, createParameters(cut, method))
                .limitToRetained(
                        previous == null ? null : previous.getManifest().parameters());
    }

    /** Computes a page for the leader. Any voter may call it. */
    ComputedPage computeSharedPage(ComputePageRequest request) {
        LocalPages pages = sharing.getPages(request.getInputs());
        return workers.computeValue(() -> RemotePages.answerRequest(request, pages));
    }

    private PageSharing.Inputs loadSharedInputs(PageInputs inputs) {
        CompletableFuture.allOf(control.startReadBarrier(), log.readBarrier()).join();
        return createInputs(
                calculator.captureCut(inputs.getEventId(), inputs.getControlIndex(), this::hasLostVersions),
                new StoredReadings(source, premises, inputs.getReadingsIndex(), PageSharing.parseParameters(inputs)));
    }

    private ComputedVersion computeVersion(
            VersionCalculator.ControlCut cut, StoredReadings readings, Consumer<ComputedVersion.Page> pageConsumer) {
        PageSharing.Inputs inputs = createInputs(cut, readings);
        return calculator.computeVersion(inputs, sharing.listPeers(inputs), progress, pageConsumer);
    }

    private PageSharing.Inputs createInputs(VersionCalculator.ControlCut cut, StoredReadings readings) {
        return calculator.createInputs(
                cut, readings, store.getVersions(cut.event().getEventId()));
    }

    /** Runs {@code computation} after the waiting ones, on current state, if the event's inputs are intact. */
    private <T> T runExclusively(String eventId, Supplier<T> computation) {
        if (!canPublish() || attemptLock.getQueueLength() >= MAX_WAITING_REQUEST_COUNT) {
            throw Status.UNAVAILABLE
                    .withDescription("This node does not lead the readings log, or has too many result requests")
                    .asRuntimeException();
        }
        // The barriers need only follow the call, so they overlap the computations that are ahead of this one.
        CompletableFuture.allOf(control.startReadBarrier(), log.readBarrier()).join();
        attemptLock.lock();
        try {
            if (isLostVersionFinal(eventId)) {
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
            return computation.get();
        } finally {
            attemptLock.unlock();
        }
    }

    /** Lets retention delete the readings that only events past {@code evidence_retention_days} depend on. */
    void releaseExpiredEvidence() {
        sharing.expireInputs();
        if (settings.evidenceRetentionDays() == 0 || !canPublish() || !control.isClockConfirmed()) {
            return;
        }
        long beforeMillis = Instant.ofEpochMilli(control.getRegionTimeMillis() - ResultStore.MAX_INPUT_AGE_MILLIS)
                .minus(Duration.ofDays(settings.evidenceRetentionDays()))
                .truncatedTo(ChronoUnit.DAYS)
                .toEpochMilli();
        // The lock keeps the inputs of a running attempt pinned.
        if (beforeMillis > store.getReleasedBeforeMillis()
                && store.isPinned(Long.MIN_VALUE, beforeMillis + ResultStore.MAX_INPUT_AGE_MILLIS)
                && attemptLock.tryLock()) {
            try {
                appendEntry(RegionResultEntry.newBuilder().setReleaseEvidenceBeforeMillis(beforeMillis))
                        .join();
            } finally {
                attemptLock.unlock();
            }
        }
    }

    private PublishedManifest<RegionalManifest> runAttempt(VersionRequest request) {
        // A version that cannot be archived would block the reads of the earlier ones.
        log.awaitArchived(ArchiveScope.NEW_WRITE).join();
        String eventId = request.getEventId();
        VersionCalculator.ControlCut cut = calculator.captureCut(eventId, this::hasLostVersions);
        PublishedVersion previous = Iterables.getLast(store.getVersions(eventId), null);
        RegionalManifest previousManifest = previous == null ? null : previous.getManifest();
        VerificationParameters requested = createParameters(cut, selectMethod(request, previousManifest));
        // Decided before the cut, so that a final version holds every reading that arrived in time.
        ResultStage stage = cut.event().isOpen() ? ResultStage.PROVISIONAL : determineStage(cut, previousManifest);

        // Retention cannot remove the inputs once this entry has applied, so availability is checked afterwards.
        long attemptId = beginAttempt(request, requested);
        StoredReadings readings = new StoredReadings(source, premises, attemptId, requested)
                .limitToRetained(previousManifest == null ? null : previousManifest.parameters());
        VerificationParameters parameters = readings.parameters();
        var parts = new PartWriter(
                attemptId,
                previous == null ? (_, _, _) -> false : previous::isUnchanged,
                entry -> appendEntry(RegionResultEntry.newBuilder().setAddParts(entry))
                        .thenRun(() -> progress.countStoredParts(entry.getPartsCount())));
        ComputedVersion content = computeVersion(
                cut,
                readings,
                page -> parts.addPage(ByteString.copyFrom(page.root().asBytes()), page.content()));

        if (previous != null
                && stage != ResultStage.FINAL
                && !parts.hasChangedPage()
                && previous.getManifest().pageCount() == content.pageRoots().size()
                && previous.getManifest().parameters().equals(parameters)) {
            return previous.published();
        }

        RegionalManifest manifest = new RegionalManifest(
                Manifest.FORMAT_VERSION,
                eventId,
                getCellMap.get().getRegion(region.name()),
                getCellMap.get().findVisibleName(region.name()),
                Math.max(
                        cut.lost().getMinVersion(cut.event()),
                        previousManifest == null ? 1 : previousManifest.version() + 1),
                previous == null ? "" : previous.published().hash(),
                stage,
                describeReason(request.getReason(), previousManifest, parameters)
                        + describeLookBack(requested, parameters),
                Instant.ofEpochMilli(control.getRegionTimeMillis()),
                new RegionalManifest.Cut(cut.controlIndex(), attemptId),
                parameters,
                content.pageRoots().size(),
                content.computeRowsRoot(),
                content.summary().computeTotals(),
                content.summary().summarizeStrata(content.controlSums()),
                content.summary().summarizeIntervals(),
                cut.findLostPeriod());
        return commitVersion(manifest, parts.commitParts(content.controlSums()));
    }

    /** Returns the attempt's identifier. A change of method records its sequence even if it publishes no version. */
    private long beginAttempt(VersionRequest request, VerificationParameters parameters) {
        var attempt = BeginAttempt.newBuilder().addAllInputRanges(StoredReadings.listInputRanges(parameters));
        long sequence = request.getMethodChangeSequence();
        if (sequence != 0) {
            attempt.putMethodChangeSequences(request.getEventId(), sequence);
        }
        long attemptId = appendEntry(RegionResultEntry.newBuilder().setBeginAttempt(attempt))
                .join();
        if (sequence != 0 && sequence < store.getMethodChangeSequence(request.getEventId())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("A later request has superseded the change of event_id=%s to method=%s"
                            .formatted(request.getEventId(), request.getMethod()))
                    .asRuntimeException();
        }
        return attemptId;
    }

    private VerificationParameters createParameters(VersionCalculator.ControlCut cut, SettlementMethod method) {
        int gridSeconds =
                method.source() == MeterSource.PREMISES ? premises.getIntervalSeconds() : source.getIntervalSeconds();
        return calculator.createParameters(
                cut, method, gridSeconds, store.getVersions(cut.event().getEventId()));
    }

    /** The center changes a method only after each region's view, so this also keeps an early request from settling on no readings. */
    private void checkPremisesReadings(StoredReadings readings, ResultTotals totals) {
        Coverage coverage = Objects.requireNonNull(totals.coverage());
        VerificationParameters parameters = readings.parameters();
        if (parameters.resolveSource() == MeterSource.PREMISES
                && coverage.expectedIntervalCount() > 0
                && coverage.measuredIntervalCount() == 0) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "No treated home in region=%s has premises readings and a baseline from %s to %s. Import the meters and their readings first"
                                    .formatted(region.name(), parameters.windowStart(), parameters.windowEnd()))
                    .asRuntimeException();
        }
    }

    private SettlementMethod selectMethod(VersionRequest request, @Nullable RegionalManifest previous) {
        SettlementMethod settled = previous == null
                ? new SettlementMethod(MeterSource.DEVICES, settings.method())
                : previous.parameters().resolveSettlementMethod();
        SettlementMethod requested =
                request.getMethod().isEmpty() ? settled : SettlementMethod.parseName(request.getMethod());
        if (requested.equals(settled) || request.getMethodUse() == MethodUse.METHOD_USE_CHANGE) {
            return requested;
        }
        if (request.getMethodUse() == MethodUse.METHOD_USE_INITIAL) {
            return previous == null ? requested : settled;
        }
        throw Status.FAILED_PRECONDITION
                .withDescription(("event_id=%s is settled with method=%s. 'gridshed results view' shows it under"
                                + " method=%s and changes nothing; 'gridshed results change-method' changes the settlement")
                        .formatted(request.getEventId(), settled, requested))
                .asRuntimeException();
    }

    private static String describeReason(
            String reason, @Nullable RegionalManifest previous, VerificationParameters parameters) {
        return previous == null || previous.parameters().resolveMethodVersion() == parameters.resolveMethodVersion()
                ? reason
                : "%s; the method version changed from %d to %d"
                        .formatted(
                                reason,
                                previous.parameters().resolveMethodVersion(),
                                parameters.resolveMethodVersion());
    }

    private static String describeLookBack(VerificationParameters requested, VerificationParameters retained) {
        return retained.lookBackDays() == requested.lookBackDays()
                ? ""
                : "; retention limits the look-back to %d days".formatted(retained.lookBackDays());
    }

    private ResultStage determineStage(VersionCalculator.ControlCut cut, @Nullable RegionalManifest previous) {
        if (previous != null && previous.stage() != ResultStage.PROVISIONAL) {
            return ResultStage.RESTATEMENT;
        }
        long finalMillis = EventWindow.computeWindow(cut.event(), source.getIntervalSeconds())
                        .endMillis()
                + settings.finalDelayS() * 1000L;
        return control.getRegionTimeMillis() >= finalMillis ? ResultStage.FINAL : ResultStage.PROVISIONAL;
    }

    private PublishedManifest<RegionalManifest> commitVersion(RegionalManifest manifest, int partCount) {
        PublishedManifest<RegionalManifest> published = ResultEncoding.signManifest(manifest, signingKey);
        appendEntry(RegionResultEntry.newBuilder()
                        .setPublishVersion(PublishVersion.newBuilder()
                                .setAttemptId(manifest.cut().readingsIndex())
                                .setEventId(manifest.eventId())
                                .setPreviousHash(manifest.previousHash())
                                .setPartCount(partCount)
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
        return log.appendEntry(ReadingsStateMachine.createEntry()
                        .setResult(entry)
                        .build()
                        .toByteArray())
                .thenApply(VersionPublisher::getAcceptedIndex);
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
}
