package io.gridshed.cell.control;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.ByteString;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellInputs;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.ControlTiming;
import io.gridshed.cellstate.EventRevision;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.cellstate.OwnershipEnds;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.SealPlanner;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.ConfirmationsEntry;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EntryFragment;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.ResetTimeEntry;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.cell.SealEventsEntry;
import io.gridshed.proto.forecast.TimeSeries;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.log.LargeRequestGate;
import io.gridshed.server.task.Signal;
import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jctools.queues.MpscArrayQueue;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that one node appends to its region's control log, and when it may acknowledge it.
 *
 * <p>The class has no thread and no socket of its own, so a simulation can run it. Its owner calls
 * {@link #runMaintenance} periodically from one thread. Any thread may call the other methods. No public one blocks.
 */
public final class ControlLog implements ControlPlane {
    private static final Logger LOG = LoggerFactory.getLogger(ControlLog.class);
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMillis(300);
    private static final int FRAGMENT_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - 1024;
    private static final int MAX_QUEUED_OPT_OUT_COUNT = 1 << 17;

    private record LocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {}

    private final LargeRequestGate largeRequests = new LargeRequestGate();
    private final ReplicatedLog log;
    private final List<ReplicatedLog> dependentLogs = new CopyOnWriteArrayList<>();
    private final CellStateMachine state;
    private final CellClock clock;
    private final CellObservations observations;
    private final TimeSource timeSource;
    private final EffectTracker effects;
    private volatile Supplier<CompletableFuture<Void>> sendFence = () -> CompletableFuture.completedFuture(null);
    private final SendWindowAdjuster sendWindow;
    private final LeadershipTimer leadership;
    private final SequenceGate sequenceGate;
    private final MpscArrayQueue<LocalOptOut> optOuts = new MpscArrayQueue<>(MAX_QUEUED_OPT_OUT_COUNT);
    private volatile BooleanSupplier isRetired = () -> false;
    private CompletableFuture<?> optOutAppend = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> sendWindowAppend = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> conflictCancelAppend = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> timeAppend = CompletableFuture.completedFuture(null);

    /** @param log drives {@code state} through a {@link ControlStateMachine} */
    public ControlLog(
            ReplicatedLog log,
            CellStateMachine state,
            CellClock clock,
            CellObservations observations,
            TimeSource timeSource) {
        this.log = log;
        this.state = state;
        this.clock = clock;
        this.observations = observations;
        this.timeSource = timeSource;
        sendWindow = new SendWindowAdjuster(timeSource);
        leadership = new LeadershipTimer(timeSource);
        effects = new EffectTracker(state, observations, timeSource);
        sequenceGate = new SequenceGate(
                change -> appendEntry(entry -> entry.setRegistryChange(change)),
                () -> state.getHeader().getLastCenterSequence(),
                timeSource::getMonotonicNanos);
    }

    @Override
    public CellStateMachine getState() {
        return state;
    }

    @Override
    public long getRegionTimeMillis() {
        return clock.getTimeMillis();
    }

    @Override
    public boolean isClockValid() {
        return clock.isValid(state.getLoggedTimeMillis()) && !isRetired.getAsBoolean();
    }

    /** A replaced node gets no further clock samples, so its time counts as invalid at once, and it serves nothing. */
    void setRetirementCheck(BooleanSupplier check) {
        isRetired = check;
    }

    @Override
    public boolean isClockConfirmed() {
        return clock.isConfirmed() && isClockValid();
    }

    @Override
    public boolean isLeader() {
        return log.getStatus().isLeader();
    }

    @Override
    public CompletableFuture<Void> startReadBarrier() {
        long startNanos = timeSource.getMonotonicNanos();
        return log.readBarrier().thenAccept(_ -> sendWindow.recordBarrier(startNanos));
    }

    @Override
    public CompletableFuture<ControlResult> appendRound(RoundEntry round) {
        return appendEntry(entry -> entry.setRound(round));
    }

    /** On the leader, seals the events that are due, and blocks until that is committed. */
    void sealDueEvents(DispatchSettings settings, int readingIntervalSeconds) {
        List<String> eventIds = isLeader() && isClockValid()
                ? SealPlanner.selectEventIds(state, getRegionTimeMillis(), settings)
                : List.of();
        if (!eventIds.isEmpty()) {
            var seal = SealEventsEntry.newBuilder()
                    .addAllEventIds(eventIds)
                    .setReadingIntervalSeconds(readingIntervalSeconds);
            appendEntry(entry -> entry.setSealEvents(seal)).join();
        }
    }

    @Override
    public CompletableFuture<ControlResult> appendLoads(TimeSeries loads) {
        return appendEntry(entry -> entry.setLoads(loads));
    }

    @Override
    public CompletableFuture<ControlResult> appendPresence(PresenceEntry presence) {
        return appendEntry(entry -> entry.setPresence(presence));
    }

    @Override
    public CompletableFuture<ControlResult> appendConfirmations(ConfirmationsEntry confirmations) {
        return appendEntry(entry -> entry.setConfirmations(confirmations));
    }

    @Override
    public void submitLocalOptOut(int deviceIndex, int keyGeneration, int counter, boolean isOptedOut) {
        if (OptOutReports.isUncommitted(state, deviceIndex, counter, isOptedOut)) {
            optOuts.offer(new LocalOptOut(deviceIndex, keyGeneration, counter, isOptedOut));
        }
    }

    /** Names the cell {@code cellId}, unless it already has a name. */
    public CompletableFuture<ControlResult> initializeCell(String cellId) {
        return appendEntry(entry -> entry.setInitializeCellId(cellId));
    }

    /** Commits the center's state of an event, and completes when it is in effect. */
    public CompletableFuture<ControlResult> deliverEvent(EventSpec spec) {
        CompletableFuture<ControlResult> commit = appendEntry(entry -> entry.setEventSpec(spec));
        return commit.thenCompose(_ -> spec.getIsCancelled()
                        || supersedesCommands(spec.toBuilder().clearFence().build())
                ? awaitCommandChange(commit)
                : commit);
    }

    /** Commits a registry change, and completes when it is in effect. A repeated change waits as the first one does. */
    public CompletableFuture<ControlResult> applyRegistryChange(RegistryChange change) {
        if (change.hasEarlyCopies()) {
            // It acknowledges nothing, and no change waits for it.
            return appendEntry(entry -> entry.setRegistryChange(change));
        }
        CompletableFuture<ControlResult> commit = sequenceGate.appendInOrder(change);
        List<RegistryChange> changes = change.hasBatch() ? change.getBatch().getChangesList() : List.of(change);
        return awaitRestrictions(commit, changes)
                .thenCombine(
                        commit.thenCompose(
                                _ -> hasRegroupedUnreleasedDevice(changes) ? awaitCommandChange(commit) : commit),
                        (result, _) -> result);
    }

    /** Returns whether {@code changes} may have taken a device from a group under whose name a connector can still send its curtailment. */
    private boolean hasRegroupedUnreleasedDevice(List<RegistryChange> changes) {
        long minChangeMillis = state.getLoggedTimeMillis() - ControlTiming.MAX_LEASE.toMillis();
        if (changes.stream().noneMatch(part -> part.hasEnrollDevices() || part.hasEnrollPackedDevices())) {
            return false;
        }
        RoaringBitmap regrouped = Bitmaps.filterBitmap(
                state.findUnconfirmedDevices(),
                deviceIndex -> state.getRegistry().getGroupChangeMillis(deviceIndex) > minChangeMillis);
        return !regrouped.isEmpty() && RoaringBitmap.intersects(regrouped, findEnrolledDevices(changes));
    }

    private CompletableFuture<ControlResult> awaitRestrictions(
            CompletableFuture<ControlResult> commit, List<RegistryChange> changes) {
        if (changes.stream().noneMatch(part -> part.hasAddRestriction() || part.hasReleaseDevices())) {
            return commit.thenCompose(result -> {
                RoaringBitmap devices = result.getRejection() == Rejection.REJECTION_NONE
                        ? findRestrictedEnrollments(changes)
                        : new RoaringBitmap();
                return devices.isEmpty() ? commit : awaitEffect(commit, () -> devices);
            });
        }
        return awaitEffect(commit, () -> {
            RoaringBitmap devices = findRestrictedEnrollments(changes);
            for (RegistryChange part : changes) {
                devices.or(findRestrictedDevices(part.getAddRestriction()));
                devices.or(findDevices(part.getReleaseDevices().getDeviceIdsList()));
            }
            return devices;
        });
    }

    /** Commits an action of the region's own API, and completes when it is in effect. */
    public CompletableFuture<ControlResult> applyLocalAction(LocalAction action) {
        CompletableFuture<ControlResult> commit = largeRequests.submitRequest(
                action.getSerializedSize(), () -> appendEntry(entry -> entry.setLocalAction(action)));
        if (action.hasCancel()) {
            return awaitCommandChange(commit);
        }
        return action.hasNarrowRestrictionId()
                ? commit
                : awaitEffect(commit, () -> findRestrictedDevices(action.getAddRestriction()));
    }

    /** Commits the entry that raises the log to {@code version}, unless it has that. Every member must support it. */
    CompletableFuture<?> raiseClusterVersion(int version) {
        return state.getClusterVersion() >= version
                ? CompletableFuture.completedFuture(null)
                : log.appendEntry(ClusterVersion.createEntry(version));
    }

    /** Lowers the logged time to that of the other sites. Returns nothing unless they agree on an earlier time. */
    Optional<CompletableFuture<ControlResult>> resetTime(String principal) {
        return clock.findTimeBehindLog(state.getLoggedTimeMillis()).stream()
                .mapToObj(timeMillis -> state.startEntry(timeMillis)
                        .setResetTime(ResetTimeEntry.newBuilder().setPrincipal(principal))
                        .build())
                .findFirst()
                .map(entry -> log.appendEntry(entry.toByteArray()).thenApply(ControlLog::parseResult));
    }

    /** Completes acknowledgements, commits queued opt-outs and, on the leader, commits whatever time has made due. */
    public void runMaintenance() {
        effects.completeDueWaits();
        sequenceGate.completeDueWaits();
        if (!isClockValid()) {
            return;
        }
        if (optOutAppend.isDone() && !optOuts.isEmpty()) {
            optOutAppend = logFailure("opt-outs", appendQueuedOptOuts());
        }
        adjustSendWindow();
        if (conflictCancelAppend.isDone() && isLeader() && conflictsWithArchive()) {
            cancelOpenEvents();
        }
        boolean isInDoubt = clock.isElapsedTimeInDoubt();
        AdvanceTimeEntry advance = AdvanceTimeEntry.newBuilder()
                .setIsElapsedTimeInDoubt(isInDoubt)
                .setIsTimeUnconfirmed(!clock.isConfirmed())
                .setAwaitsConfirmations(leadership.awaitsConfirmations(isLeader()))
                .build();
        if (timeAppend.isDone() && (isInDoubt || (isLeader() && state.isWorkDue(getRegionTimeMillis(), advance)))) {
            timeAppend = logFailure(
                    "a time advance",
                    appendEntry(entry -> entry.setAdvanceTime(advance)).thenRun(clock::clearDoubt));
        }
    }

    /** A cell that lacks archived entries may lack exemptions, and a cut-off one gets no cancel from the center. */
    private void cancelOpenEvents() {
        if (state.getEvents().stream().anyMatch(CellEvent::isOpen)) {
            LocalAction.Builder action = LocalAction.newBuilder()
                    .setRequestId("archive-conflict-" + state.getAppliedIndex())
                    .setPrincipal("archive")
                    .setReason("The cell lacks entries that its archive has")
                    .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true).setIsRampLimited(true));
            conflictCancelAppend = logFailure("a cancel", appendEntry(entry -> entry.setLocalAction(action)));
        }
    }

    /** Any node may lengthen the window. Only the leader shortens it, since most nodes may have prompt barriers. */
    private void adjustSendWindow() {
        boolean isLong = state.getHeader().getIsSendWindowLong();
        if (sendWindow.selectLongWindow(isLong) != isLong && sendWindowAppend.isDone() && (!isLong || isLeader())) {
            LOG.info("Changing the send window after the durations of read barriers: is_long={}", !isLong);
            sendWindowAppend = logFailure("a send window", appendEntry(entry -> entry.setIsSendWindowLong(!isLong)));
        }
    }

    private CompletableFuture<?> appendQueuedOptOuts() {
        LocalOptOutEntry.Builder batch = LocalOptOutEntry.newBuilder();
        optOuts.drain(
                optOut -> {
                    if (OptOutReports.isUncommitted(
                            state, optOut.deviceIndex(), optOut.counter(), optOut.isOptedOut())) {
                        batch.addDeviceIndexes(optOut.deviceIndex())
                                .addCounters(optOut.counter())
                                .addKeyGenerations(optOut.keyGeneration())
                                .addIsOptedOut(optOut.isOptedOut());
                    }
                },
                MAX_QUEUED_OPT_OUT_COUNT);
        return batch.getDeviceIndexesCount() == 0
                ? CompletableFuture.completedFuture(null)
                : appendEntry(entry -> entry.setLocalOptOuts(batch));
    }

    /** Returns whether {@code spec} differs from the revision before it in more than its target. */
    private boolean supersedesCommands(EventSpec spec) {
        return state.findEvent(spec.getEventId()).stream()
                .flatMap(event -> event.revisions().reversed().stream())
                .map(EventRevision::spec)
                .filter(previous -> previous.getRevision() < spec.getRevision())
                .limit(1)
                .anyMatch(previous -> !spec.equals(previous.toBuilder()
                        .setRevision(spec.getRevision())
                        .setTargetWatts(spec.getTargetWatts())
                        .build()));
    }

    /**
     * Ends the ownership periods of the devices that {@code change} has released, and returns {@code result} with their transfer records.
     * Call it when the release is in effect; it blocks.
     */
    ControlResult closeOwnership(RegistryChange change, ControlResult result, int intervalSeconds) {
        if (result.getRejection() != Rejection.REJECTION_NONE) {
            return result;
        }
        var ends = new OwnershipEnds(state, change);
        ends.planEntry(observations::filterConfirmedDevices, this::getRegionTimeMillis, intervalSeconds)
                .ifPresent(close -> {
                    // An end never changes, so one from a clock that is far ahead would keep the devices out of all
                    // events.
                    if (!isClockConfirmed()) {
                        throw new LogUnavailableException("No other site has confirmed this region's time");
                    }
                    appendEntry(entry -> entry.setCloseOwnership(close)).join();
                });
        return ends.addTransferRecords(result);
    }

    /** Fetches the confirmations that acknowledgements await. It blocks. */
    void fetchConfirmations() {
        effects.fetchConfirmations();
    }

    /** @param newSendFence starts a wait for the connectors that may still send a replaced curtailment */
    public void setSendFence(Supplier<CompletableFuture<Void>> newSendFence) {
        sendFence = newSendFence;
    }

    /** Completes when neither a node nor a connector can send a curtailment that the entry has replaced. */
    private CompletableFuture<ControlResult> awaitCommandChange(CompletableFuture<ControlResult> commit) {
        return awaitEffect(commit, RoaringBitmap::new)
                .thenCombine(commit.thenCompose(_ -> sendFence.get()), (result, _) -> result);
    }

    private CompletableFuture<ControlResult> awaitEffect(
            CompletableFuture<ControlResult> commit, Supplier<RoaringBitmap> findDevices) {
        return commit.thenCompose(result -> result.getRejection() == Rejection.REJECTION_NONE
                ? effects.awaitEffect(findDevices.get()).thenApply(_ -> result)
                : CompletableFuture.completedFuture(result));
    }

    private RoaringBitmap findRestrictedDevices(Restriction restriction) {
        return state.findRestrictedDevices(restriction.getRestrictionId()).orElseGet(RoaringBitmap::new);
    }

    /** Returns the commanded devices of {@code changes} that a restriction covers, which may be one of their new home. */
    private RoaringBitmap findRestrictedEnrollments(List<RegistryChange> changes) {
        if (state.streamRestrictions().findAny().isEmpty()) {
            return new RoaringBitmap();
        }
        return state.filterRestrictedDevices(Bitmaps.filterBitmap(
                findEnrolledDevices(changes), deviceIndex -> !state.isNeverCommanded(deviceIndex)));
    }

    private RoaringBitmap findEnrolledDevices(List<RegistryChange> changes) {
        return findDevices(changes.stream()
                .flatMap(change -> CellInputs.listEnrolledDevices(change).stream())
                .map(DeviceRecord::getDeviceId)
                .toList());
    }

    private RoaringBitmap findDevices(List<String> deviceIds) {
        return RoaringBitmap.bitmapOfUnordered(deviceIds.stream()
                .mapToInt(state.getRegistry()::findDeviceIndex)
                .filter(deviceIndex -> deviceIndex != DeviceIdTable.NOT_FOUND)
                .toArray());
    }

    private CompletableFuture<ControlResult> appendEntry(Consumer<ControlEntry.Builder> setContent) {
        // Logged time never decreases, so one entry from a clock that is far ahead would end every event.
        if (!isClockValid()) {
            return CompletableFuture.failedFuture(new LogUnavailableException(
                    clock.isContradicted()
                            ? "Other sites contradict this region's time. Check the clocks of all hosts."
                            : "This node's region time does not yet agree with its cell"));
        }
        ControlEntry.Builder entry = state.startEntry(getRegionTimeMillis());
        setContent.accept(entry);
        byte[] bytes = entry.build().toByteArray();
        return bytes.length <= ReplicatedLog.MAX_ENTRY_BYTES
                ? log.appendEntry(bytes).thenApply(ControlLog::parseResult)
                : appendFragments(bytes, UUID.randomUUID().toString(), 0);
    }

    private CompletableFuture<ControlResult> appendFragments(byte[] bytes, String entryId, int fragmentIndex) {
        int fragmentCount = Math.ceilDiv(bytes.length, FRAGMENT_BYTES);
        int offset = fragmentIndex * FRAGMENT_BYTES;
        var fragment = EntryFragment.newBuilder()
                .setEntryId(entryId)
                .setFragmentIndex(fragmentIndex)
                .setFragmentCount(fragmentCount)
                .setContent(ByteString.copyFrom(bytes, offset, Math.min(FRAGMENT_BYTES, bytes.length - offset)));
        return appendEntry(entry -> entry.setFragment(fragment))
                .thenCompose(
                        result -> fragmentIndex + 1 < fragmentCount && result.getRejection() == Rejection.REJECTION_NONE
                                ? appendFragments(bytes, entryId, fragmentIndex + 1)
                                : CompletableFuture.completedFuture(result));
    }

    private static ControlResult parseResult(AppliedEntry applied) {
        return parseMessage(ControlResult.parser(), applied.result(), "The result at index=" + applied.index());
    }

    /** Devices repeat their opt-outs and due work stays due, so a failed append needs no other handling. */
    private static CompletableFuture<?> logFailure(String description, CompletableFuture<?> append) {
        return append.exceptionally(failure -> {
            LOG.info("Could not commit {}: {}", description, failure.getMessage());
            return null;
        });
    }

    @Override
    public boolean conflictsWithArchive() {
        return log.conflictsWithArchive() || dependentLogs.stream().anyMatch(ReplicatedLog::conflictsWithArchive);
    }

    /** See {@link ReplicatedLog#isArchiveBehind}. */
    boolean isArchiveBehind() {
        return log.isArchiveBehind();
    }

    /** Returns once the archive has every applied entry, or after a short timeout, since an operator's action must work without it. */
    void awaitArchiveBriefly(TimedWaiter waiter) {
        var archived = new Signal(waiter);
        var _ = log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).whenComplete((_, _) -> archived.notifyWaiter());
        try {
            archived.awaitNotification(ARCHIVE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Makes a conflict of the cell's other log count as one of the cell. */
    void addDependentLog(ReplicatedLog dependentLog) {
        dependentLogs.add(dependentLog);
    }

    /**
     * Returns {@code result} once the archive has what a rebuild could not send again. A restored cell must neither own what
     * another has adopted, nor lack the usage of what it has adopted.
     */
    ControlResult awaitArchivedChange(RegistryChange change, ControlResult result) {
        if (result.getTransferRecordsCount() > 0 || isSentOnlyOnce(change)) {
            log.awaitArchived(ArchiveScope.APPLIED_ENTRIES).join();
        }
        return result;
    }

    private static boolean isSentOnlyOnce(RegistryChange change) {
        return change.hasAdoptDevices()
                || change.hasPutTemperatures()
                || change.getPutFeederLimits().getMaxReboundWattsMap().values().stream()
                        .anyMatch(watts -> watts <= 0)
                || change.getBatch().getChangesList().stream().anyMatch(ControlLog::isSentOnlyOnce);
    }
}
