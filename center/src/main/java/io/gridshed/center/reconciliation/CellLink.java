package io.gridshed.center.reconciliation;

import com.google.common.collect.ImmutableList;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import io.gridshed.server.cell.proto.GetDeviceStatusRequest;
import io.gridshed.server.cell.proto.GetEventStatusRequest;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.GetRoundDevicesRequest;
import io.gridshed.server.cell.proto.ListLocalActionsRequest;
import io.gridshed.server.cell.proto.ListLocalActionsResponse;
import io.gridshed.server.cell.proto.ListOwnershipListsRequest;
import io.gridshed.server.cell.proto.RaiseClusterVersionRequest;
import io.gridshed.server.cell.proto.RaiseClusterVersionResponse;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc.RegionControlServiceBlockingStub;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.cell.proto.RoundDevices;
import io.gridshed.server.node.Futures;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls from this center node to one region, and what the last status call found. Thread-safe. A call that no node
 * answers fails with {@link StatusRuntimeException}.
 */
public final class CellLink {
    /** After this delay a call also goes to the next node. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

    private static final Duration FORECAST_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration FORECAST_HEDGE_DELAY = Duration.ofSeconds(5);

    private static final Duration DEVICE_STATUS_HEDGE_DELAY = Duration.ofMillis(50);

    /** Longer, because each further request makes every node of the cell scan its devices of the event. */
    private static final Duration EVENT_STATUS_HEDGE_DELAY = Duration.ofMillis(120);

    /** The same for deliveries, which are part of reach time. A repeated delivery costs one small entry. */
    private static final Duration DELIVERY_HEDGE_DELAY = Duration.ofMillis(120);

    /** The same for an event's quotes. Every region waits for the slowest, and the node that answers gets the delivery. */
    private static final Duration QUOTE_HEDGE_DELAY = Duration.ofMillis(50);

    /** How long an emergency of the whole region waits for a quote before the standing quote takes its place. */
    private static final Duration EMERGENCY_QUOTE_TIMEOUT = Duration.ofMillis(150);

    /** A registry change may be large or wait for devices, and each hedged copy costs a log entry. */
    private static final Duration CHANGE_HEDGE_DELAY = Duration.ofSeconds(2);

    /** Outlasts the slowest commit and the wait for its effect. A repetition would take as long again. */
    static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration STREAM_TIMEOUT = Duration.ofMinutes(2);

    /** A region that has been silent for the whole call timeout gets only this long, so that it delays no other. */
    private static final Duration CUT_OFF_CALL_TIMEOUT = Duration.ofMillis(500);

    /** Status calls are a second apart, so a longer gap between answers is an interruption. */
    private static final Duration MAX_CONTACT_GAP = Duration.ofSeconds(3);

    /** With more status reads in flight, a slow answer is likely to mean overload, which early hedges would add to. */
    private static final int MAX_EARLY_HEDGED_READ_COUNT = 8;

    private final AtomicInteger runningReadCount = new AtomicInteger();
    private final String region;
    private final SiteCaller client;
    private final TimeSource timeSource;
    private final Duration callTimeout;
    private volatile @Nullable Contact lastContact;

    private volatile boolean isCutOff;
    /** When the present series of uninterrupted contacts began. */
    private volatile long contactStartNanos;

    /**
     * An answer to a status call.
     *
     * @param timeMillis when it arrived, by the wall clock
     * @param sentNanos when the call started, by the monotonic clock
     * @param receivedNanos when it arrived, by the monotonic clock
     */
    public record Contact(RegionStatus status, long timeMillis, long sentNanos, long receivedNanos) {}

    public CellLink(String region, SiteCaller client, TimeSource timeSource, Duration callTimeout) {
        this.region = region;
        this.client = client;
        this.timeSource = timeSource;
        this.callTimeout = callTimeout;
    }

    public String getRegion() {
        return region;
    }

    /** Returns whether the last status call timed out. */
    public boolean isCutOff() {
        return isCutOff;
    }

    public Optional<Contact> getLastContact() {
        return Optional.ofNullable(lastContact);
    }

    /** Returns the last contact, unless it is older than {@link #MAX_CONTACT_GAP}. */
    public Optional<Contact> findRecentContact() {
        return getLastContact().filter(this::isRecent);
    }

    public RegionStatus fetchStatus() {
        long sentNanos = timeSource.getMonotonicNanos();
        try {
            RegionStatus status = Futures.awaitResult(callRegion(callTimeout, HEDGE_DELAY, this::requestStatus));

            if (!isRecent(lastContact)) {
                contactStartNanos = timeSource.getMonotonicNanos();
            }
            lastContact = new Contact(status, timeSource.getEpochMillis(), sentNanos, timeSource.getMonotonicNanos());
            isCutOff = false;
            return status;
        } catch (StatusRuntimeException e) {
            isCutOff = true;
            throw e;
        }
    }

    /** Every node and connector must support {@code version}. */
    public CompletableFuture<RaiseClusterVersionResponse> raiseClusterVersion(int version) {
        var request =
                RaiseClusterVersionRequest.newBuilder().setVersion(version).build();
        return callRegion(callTimeout, CHANGE_HEDGE_DELAY, stub -> stub.raiseClusterVersion(request));
    }

    /** An answer proves that the region had a quorum after this call. */
    public CompletableFuture<CapacityQuote> fetchQuote(EventSpec spec) {
        return EventPriorities.isEmergency(spec) && !EventPriorities.isPreview(spec) && !isCutOff
                ? fetchEmergencyQuote(spec)
                : requestQuote(spec);
    }

    public CompletableFuture<CapacityForecast> fetchForecast(EventSpec spec) {
        return callRegion(
                isCutOff ? CUT_OFF_CALL_TIMEOUT : FORECAST_TIMEOUT,
                FORECAST_HEDGE_DELAY,
                stub -> stub.forecastCapacity(spec));
    }

    /** Fetches an event's status with the rounds that follow {@code afterRound}. */
    public CompletableFuture<RegionEventStatus> fetchEventStatus(String eventId, int afterRound) {
        var request = GetEventStatusRequest.newBuilder()
                .setEventId(eventId)
                .setAfterRoundNumber(afterRound)
                .build();
        return readStatus(EVENT_STATUS_HEDGE_DELAY, stub -> stub.getEventStatus(request));
    }

    /** As {@link #fetchStatus}, but does not block, and fails quickly for a region that is cut off. */
    public CompletableFuture<RegionStatus> queryStatus() {
        return queryRegion(HEDGE_DELAY, this::requestStatus);
    }

    public CompletableFuture<RegionDeviceStatus> fetchDeviceStatus(String deviceId) {
        return readStatus(
                DEVICE_STATUS_HEDGE_DELAY,
                stub -> stub.getDeviceStatus(GetDeviceStatusRequest.newBuilder()
                        .setDeviceId(deviceId)
                        .build()));
    }

    /** Collects the whole stream, so that a failover cannot repeat a part of it. */
    public List<RoundDevices> fetchRoundDevices(String eventId, int round) {
        var request = GetRoundDevicesRequest.newBuilder()
                .setEventId(eventId)
                .setRoundNumber(round)
                .build();
        return Futures.awaitResult(callRegion(
                isCutOff ? callTimeout : STREAM_TIMEOUT,
                CHANGE_HEDGE_DELAY,
                stub -> ImmutableList.copyOf(stub.getRoundDevices(request))));
    }

    /** The calls between two status calls get only this long, so that a partition is noticed in time. */
    List<OwnershipLists> fetchOwnershipLists() {
        return Futures.awaitResult(callRegion(
                isCutOff ? callTimeout : STREAM_TIMEOUT,
                CHANGE_HEDGE_DELAY,
                stub -> ImmutableList.copyOf(stub.listOwnershipLists(ListOwnershipListsRequest.getDefaultInstance()))));
    }

    Duration getCallTimeout() {
        return callTimeout;
    }

    DeliverEventResponse deliverEvent(EventSpec spec, Duration timeout) {
        return Futures.awaitResult(callRegion(timeout, DELIVERY_HEDGE_DELAY, stub -> stub.deliverEvent(spec)));
    }

    CompletableFuture<ControlResult> applyChange(RegistryChange change) {
        return callRegion(CHANGE_TIMEOUT, CHANGE_HEDGE_DELAY, stub -> stub.applyRegistryChange(change));
    }

    ListLocalActionsResponse fetchLocalActions(
            long afterSequence, int deviceOffset, int maxDeviceCount, Duration timeout) {
        var request = ListLocalActionsRequest.newBuilder()
                .setAfterSequence(afterSequence)
                .setDeviceOffset(deviceOffset)
                .setMaxDeviceCount(maxDeviceCount)
                .build();
        return Futures.awaitResult(callRegion(timeout, HEDGE_DELAY, stub -> stub.listLocalActions(request)));
    }

    /** Returns the cancels among the actions at the region's own API that follow {@code afterSequence}. */
    public List<LocalAuditRecord> fetchLocalCancels(long afterSequence) {
        List<LocalAuditRecord> cancels = new ArrayList<>();
        long sequence = afterSequence;
        while (true) {
            List<LocalAuditRecord> records = fetchLocalActions(
                            sequence, /* deviceOffset= */ 0, /* maxDeviceCount= */ 1, getCallTimeout())
                    .getRecordsList();
            if (records.isEmpty()) {
                return cancels;
            }
            records.stream().filter(record -> record.getAction().hasCancel()).forEach(cancels::add);
            sequence = records.getLast().getSequence();
        }
    }

    private CompletableFuture<CapacityQuote> requestQuote(EventSpec spec) {
        return queryRegion(
                EventPriorities.isPreview(spec) ? HEDGE_DELAY : QUOTE_HEDGE_DELAY, stub -> stub.quoteEvent(spec));
    }

    /**
     * Keeps a region that is too busy to quote in the emergency. A status call proves the quorum as well and needs no
     * scan, and rebalancing corrects a share that rests on the standing quote.
     */
    private CompletableFuture<CapacityQuote> fetchEmergencyQuote(EventSpec spec) {
        CompletableFuture<RegionStatus> status = queryRegion(QUOTE_HEDGE_DELAY, this::requestStatus);
        CompletableFuture<CapacityQuote> quote = isWholeRegion(spec)
                ? callRegion(EMERGENCY_QUOTE_TIMEOUT, QUOTE_HEDGE_DELAY, stub -> stub.quoteEvent(spec))
                : requestQuote(spec);
        return quote.exceptionallyCompose(_ -> status.thenCompose(answer -> estimateQuote(spec, answer)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> requestQuote(spec))));
    }

    /** The standing quote is only an upper bound for a narrower scope, so that scope is taken to carry the target at most. */
    private static Optional<CapacityQuote> estimateQuote(EventSpec spec, RegionStatus status) {
        double capacityWatts = status.getStandingQuote().getCapacityWatts();
        if (status.getEpoch() == 0 || status.getIsRebuilding() || capacityWatts == 0) {
            return Optional.empty();
        }
        return Optional.of(
                isWholeRegion(spec)
                        ? status.getStandingQuote()
                        : CapacityQuote.newBuilder()
                                .setCapacityWatts(Math.min(capacityWatts, (double) spec.getTargetWatts()))
                                .build());
    }

    private static boolean isWholeRegion(EventSpec spec) {
        return spec.getScope().equals(EventScope.getDefaultInstance());
    }

    private RegionStatus requestStatus(RegionControlServiceBlockingStub stub) {
        return stub.getRegionStatus(GetRegionStatusRequest.getDefaultInstance());
    }

    private <R> CompletableFuture<R> readStatus(
            Duration earlyHedgeDelay, Function<RegionControlServiceBlockingStub, R> request) {
        boolean isBusy = runningReadCount.incrementAndGet() > MAX_EARLY_HEDGED_READ_COUNT;
        return queryRegion(isBusy ? HEDGE_DELAY : earlyHedgeDelay, request)
                .whenComplete((_, _) -> runningReadCount.decrementAndGet());
    }

    /** Fails with RESOURCE_EXHAUSTED if the region sheds the call, or lets it time out while it answers status calls. */
    private <R> CompletableFuture<R> queryRegion(
            Duration hedgeDelay, Function<RegionControlServiceBlockingStub, R> request) {
        if (isCutOff) {
            return callRegion(CUT_OFF_CALL_TIMEOUT, hedgeDelay, request);
        }
        long startNanos = timeSource.getMonotonicNanos();
        return callRegion(callTimeout, hedgeDelay, request)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Status.fromThrowable(failure).getCode() == Status.Code.UNAVAILABLE
                                        && hasKeptContactSince(startNanos)
                                ? Status.RESOURCE_EXHAUSTED.withCause(failure).asRuntimeException()
                                : failure));
    }

    private boolean hasKeptContactSince(long startNanos) {
        Contact contact = lastContact;
        return contact != null
                && contact.sentNanos() - startNanos > 0
                && contactStartNanos - startNanos < 0
                && isRecent(contact);
    }

    private boolean isRecent(@Nullable Contact contact) {
        return contact != null && timeSource.getMonotonicNanos() - contact.receivedNanos() < MAX_CONTACT_GAP.toNanos();
    }

    private <R> CompletableFuture<R> callRegion(
            Duration timeout, Duration hedgeDelay, Function<RegionControlServiceBlockingStub, R> request) {
        return client.callSiteAsync(
                timeout, hedgeDelay, channel -> request.apply(RegionControlServiceGrpc.newBlockingStub(channel)));
    }
}
