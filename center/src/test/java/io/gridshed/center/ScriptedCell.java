package io.gridshed.center;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.plan.EventPlan;
import io.gridshed.proto.plan.ReturnForecast;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import io.gridshed.server.cell.proto.GetEventStatusRequest;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.ListLocalActionsRequest;
import io.gridshed.server.cell.proto.ListLocalActionsResponse;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.cell.proto.RoundStatus;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A region's RPC service whose capacity, availability and answers to exemptions a test controls. */
public final class ScriptedCell extends RegionControlServiceGrpc.RegionControlServiceImplBase {
    final List<RegistryChange> appliedChanges = new CopyOnWriteArrayList<>();
    public final List<RegistryChange> decisionCopies = new CopyOnWriteArrayList<>();
    public final Map<String, EventSpec> events = new ConcurrentHashMap<>();
    /** These events have ended in the region, which accepts only their cancel. */
    public final Set<String> endedEventIds = ConcurrentHashMap.newKeySet();

    final List<Integer> messageSizes = new CopyOnWriteArrayList<>();
    final AtomicLong appliedIndex = new AtomicLong();
    public volatile boolean isStatusFailing;
    public volatile boolean isEventStatusFailing;
    public volatile boolean isSheddingQuotes;
    public volatile boolean reportsRunningRevisions;
    /** The center then merges none, as in the time between a local action and its next status call. */
    public volatile boolean omitsLocalActionsFromStatus;
    /** Of an event to the region, and of its local actions to the center. */
    volatile Duration deliveryDuration = Duration.ZERO;

    volatile ControlResult changeResult = ControlResult.getDefaultInstance();
    volatile CompletableFuture<Void> quotesReady = CompletableFuture.completedFuture(null);
    volatile CompletableFuture<Void> deliveriesReady = CompletableFuture.completedFuture(null);
    volatile Runnable beforeEventStatus = () -> {};
    volatile Runnable beforeChange = () -> {};
    public volatile Runnable beforeQuote = () -> {};
    final Semaphore statusCalls = new Semaphore(0);
    volatile RoundMeasurement measurement = RoundMeasurement.getDefaultInstance();
    volatile ReturnForecast returnForecast = ReturnForecast.getDefaultInstance();
    public volatile double capacityWatts = 1e6;
    public volatile BiConsumer<EventSpec, EventPlan.Builder> editQuotedPlan = (_, _) -> {};

    public volatile boolean isReachable = true;
    public volatile boolean isArchiveBehind;
    /** Exemptions are committed at once, and answered when this completes. */
    volatile CompletableFuture<Void> exemptionsInEffect = CompletableFuture.completedFuture(null);

    private volatile boolean isQuoteFailing;

    /** If set, it decides on each delivery and has the local actions. */
    public volatile @Nullable EventCell eventCell;

    /** As {@link #isReachable}, but a quote fails without the retries that last until the caller's timeout. */
    public void setCutOff(boolean isCutOff) {
        isQuoteFailing = isCutOff;
        isReachable = !isCutOff;
    }

    /** Returns a real cell that has applied what this one was sent. */
    public CellStateMachine replayCell(long nowMillis) {
        var cell = new CellStateMachine();
        Streams.concat(
                        Stream.of(CellStateMachine.createEntry(nowMillis).setInitializeCellId("cell")),
                        Stream.concat(appliedChanges.stream(), decisionCopies.stream())
                                .map(change ->
                                        CellStateMachine.createEntry(nowMillis).setRegistryChange(change)),
                        events.values().stream()
                                .map(spec ->
                                        CellStateMachine.createEntry(nowMillis).setEventSpec(spec)))
                .forEachOrdered(entry -> cell.applyEntry(cell.getAppliedIndex() + 1, entry.build()));
        return cell;
    }

    @Override
    public void getRegionStatus(GetRegionStatusRequest request, StreamObserver<RegionStatus> observer) {
        statusCalls.release();
        if (isStatusFailing) {
            observer.onError(Status.INTERNAL.asException());
            return;
        }
        sendResponse(
                observer,
                () -> RegionStatus.newBuilder()
                        .setCellId("cell")
                        .setIsArchiveBehind(isArchiveBehind)
                        .setStandingQuote(CapacityQuote.newBuilder().setCapacityWatts(capacityWatts))
                        .setAppliedIndex(appliedIndex.get())
                        .setEpoch(
                                appliedChanges.isEmpty()
                                        ? 0
                                        : appliedChanges
                                                .getFirst()
                                                .getSetEpoch()
                                                .getEpoch())
                        .setLastCenterSequence(getLastSequence())
                        .addAllUnfinishedEventIds(Sets.difference(events.keySet(), endedEventIds))
                        .putAllRunningEventRevisions(Maps.transformValues(
                                Maps.filterValues(events, spec -> reportsRunningRevisions && !spec.getIsCancelled()),
                                EventSpec::getRevision))
                        .setLastLocalActionSequence(
                                eventCell == null || omitsLocalActionsFromStatus
                                        ? 0
                                        : eventCell.listLocalActions(0).size())
                        .build());
    }

    @Override
    public void quoteEvent(EventSpec spec, StreamObserver<CapacityQuote> observer) {
        beforeQuote.run();
        quotesReady.join();
        if (isQuoteFailing) {
            observer.onError(Status.INTERNAL.asException());
            return;
        }
        if (isSheddingQuotes) {
            observer.onError(Status.RESOURCE_EXHAUSTED.asRuntimeException());
            return;
        }
        var quote = CapacityQuote.newBuilder().setCapacityWatts(capacityWatts).setPlan(createPlan());
        editQuotedPlan.accept(spec, quote.getPlanBuilder());
        sendResponse(observer, quote::build);
    }

    @Override
    public void deliverEvent(EventSpec spec, StreamObserver<DeliverEventResponse> observer) {
        deliveriesReady.join();
        Uninterruptibles.sleepUninterruptibly(deliveryDuration);
        sendResponse(observer, () -> {
            if (eventCell != null) {
                DeliverEventResponse.Builder response = eventCell.deliverEvent(spec);
                events.put(spec.getEventId(), spec);
                return response.setResult(ControlResult.newBuilder().setLogIndex(appliedIndex.incrementAndGet()))
                        .build();
            }
            EventSpec applied = events.merge(
                    spec.getEventId(),
                    spec,
                    (held, sent) -> sent.getRevision() > held.getRevision()
                                    && (sent.getIsCancelled() || !endedEventIds.contains(sent.getEventId()))
                            ? sent
                            : held);
            return DeliverEventResponse.newBuilder()
                    .setResult(ControlResult.newBuilder().setLogIndex(appliedIndex.incrementAndGet()))
                    .setAppliedRevision(applied.getRevision())
                    .build();
        });
    }

    @Override
    public void listLocalActions(ListLocalActionsRequest request, StreamObserver<ListLocalActionsResponse> observer) {
        Uninterruptibles.sleepUninterruptibly(deliveryDuration);
        sendResponse(
                observer,
                () -> ListLocalActionsResponse.newBuilder()
                        .setCellId("cell")
                        .addAllRecords(
                                eventCell == null ? List.of() : eventCell.listLocalActions(request.getAfterSequence()))
                        .build());
    }

    @Override
    public void applyRegistryChange(RegistryChange change, StreamObserver<ControlResult> observer) {
        beforeChange.run();
        if (!awaitSequence(change.getPreviousSequence())) {
            observer.onError(Status.UNAVAILABLE.asException());
            return;
        }
        sendResponse(observer, () -> {
            List<RegistryChange> changes = change.hasBatch() ? change.getBatch().getChangesList() : List.of(change);
            if (change.hasStoreDecisionCopy()) {
                decisionCopies.add(change);
            }
            synchronized (this) {
                if (change.getCenterSequence() > getLastSequence()) {
                    messageSizes.add(changes.size());
                    appliedChanges.addAll(changes.stream()
                            .filter(part -> part.getCenterSequence() > getLastSequence())
                            .toList());
                    notifyAll();
                }
            }
            if (changes.stream().anyMatch(RegistryChange::hasAddRestriction)) {
                exemptionsInEffect.join();
            }
            return changeResult;
        });
    }

    @Override
    public void getEventStatus(GetEventStatusRequest request, StreamObserver<RegionEventStatus> observer) {
        beforeEventStatus.run();
        if (isEventStatusFailing) {
            observer.onError(Status.INTERNAL.asException());
            return;
        }
        sendResponse(
                observer,
                () -> RegionEventStatus.newBuilder()
                        .setAppliedIndex(appliedIndex.get())
                        .setSpec(events.getOrDefault(request.getEventId(), EventSpec.getDefaultInstance()))
                        .setPlan(createPlan())
                        .setSelectedCount(1)
                        .setCurrentMeasurement(measurement)
                        .setLastRound(RoundStatus.newBuilder()
                                .setMeasurement(measurement.toBuilder().setCapacityWatts(capacityWatts)))
                        .build());
    }

    private synchronized boolean awaitSequence(long sequence) {
        try {
            for (int waitCount = 0; isReachable && getLastSequence() < sequence && waitCount < 50; waitCount++) {
                wait(100);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return getLastSequence() >= sequence;
    }

    private long getLastSequence() {
        return appliedChanges.isEmpty() ? 0 : appliedChanges.getLast().getCenterSequence();
    }

    private <T> void sendResponse(StreamObserver<T> observer, Supplier<T> response) {
        if (isReachable) {
            observer.onNext(response.get());
            observer.onCompleted();
        } else {
            observer.onError(Status.UNAVAILABLE.asException());
        }
    }

    private EventPlan createPlan() {
        return EventPlan.newBuilder()
                .setSustainedCapacityWatts(capacityWatts)
                .setExpectedCapacityWatts(capacityWatts)
                .addDurationMillis(1)
                .setReturnForecast(returnForecast)
                .addShedWatts(0)
                .build();
    }
}
