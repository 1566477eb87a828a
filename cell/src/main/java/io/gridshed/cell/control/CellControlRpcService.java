package io.gridshed.cell.control;

import static io.gridshed.server.rpc.RpcResponses.completeCall;
import static io.gridshed.server.rpc.RpcResponses.sendResponse;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.proto.forecast.CapacityForecast;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.format.ClusterVersion;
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
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.cell.proto.RoundDevices;
import io.gridshed.server.registry.LocalActionPages;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The RPC service that the center calls. Each call blocks its own virtual thread. */
public final class CellControlRpcService extends RegionControlServiceGrpc.RegionControlServiceImplBase {
    private static final Logger LOG = LoggerFactory.getLogger(CellControlRpcService.class);
    private static final int DEVICE_IDS_PER_MESSAGE = 20_000;

    private final ControlLog control;
    private final CellStateMachine state;
    private final StatusReader statusReader;
    private final CapacityQuoter quoter;
    private final RandomGenerator random;
    private final int readingIntervalSeconds;
    private final ScanLimit ordinaryQuotes =
            new ScanLimit("quotes", Math.max(1, Runtime.getRuntime().availableProcessors() / 2), 1024);
    private final ScanLimit previews = new ScanLimit("previews", 1, 8);
    /** A read of a small event mostly waits for the other nodes. */
    private final ScanLimit forecasts = new ScanLimit("forecasts", 1, 4);

    private final ScanLimit eventReads = new ScanLimit("event reads", 4, 256);

    private final SharedReads<GetEventStatusRequest, RegionEventStatus> eventStatuses =
            new SharedReads<>(request -> eventReads.runScan(() -> readEventStatus(request)));

    public CellControlRpcService(
            ControlLog control,
            StatusReader statusReader,
            CapacityQuoter quoter,
            RandomGenerator random,
            int readingIntervalSeconds) {
        this.control = control;
        this.state = control.getState();
        this.statusReader = statusReader;
        this.quoter = quoter;
        this.random = random;
        this.readingIntervalSeconds = readingIntervalSeconds;
    }

    @Override
    public void getRegionStatus(GetRegionStatusRequest request, StreamObserver<RegionStatus> observer) {
        sendResponse(observer, () -> {
            awaitCurrentState();
            if (state.getHeader().getCellId().isEmpty()) {
                control.initializeCell(new UUID(random.nextLong(), random.nextLong()).toString())
                        .join();
            }
            return statusReader.getRegionStatus().toBuilder()
                    .setStandingQuote(quoter.getStandingQuote())
                    .setAvailable(quoter.getAvailablePower())
                    .setShed(quoter.getShedPower())
                    .build();
        });
    }

    @Override
    public void raiseClusterVersion(
            RaiseClusterVersionRequest request, StreamObserver<RaiseClusterVersionResponse> observer) {
        sendResponse(observer, () -> {
            if (request.getVersion() > ClusterVersion.NEWEST) {
                throw createError(
                        Status.INVALID_ARGUMENT, "This node does not support version=" + request.getVersion());
            }
            control.raiseClusterVersion(request.getVersion()).join();
            return RaiseClusterVersionResponse.getDefaultInstance();
        });
    }

    @Override
    public void quoteEvent(EventSpec spec, StreamObserver<CapacityQuote> observer) {
        sendResponse(observer, () -> {
            awaitQuotableState();
            if (EventPriorities.isPreview(spec)) {
                return previews.runScan(() -> quoter.quoteCapacity(spec));
            }
            return EventPriorities.isEmergency(spec)
                    ? quoter.quoteCapacity(spec)
                    : ordinaryQuotes.runScan(() -> quoter.quoteCapacity(spec));
        });
    }

    @Override
    public void forecastCapacity(EventSpec spec, StreamObserver<CapacityForecast> observer) {
        sendResponse(observer, () -> {
            awaitQuotableState();
            return forecasts.runScan(() -> quoter.forecastCapacity(spec));
        });
    }

    private void awaitQuotableState() {
        awaitCurrentState();
        if (!state.isDispatchEnabled()) {
            throw createError(Status.FAILED_PRECONDITION, "The cell has no epoch, or is being rebuilt");
        }
    }

    @Override
    public void deliverEvent(EventSpec spec, StreamObserver<DeliverEventResponse> observer) {
        sendResponse(observer, () -> {
            LOG.debug("stage=delivered event_id={} revision={}", spec.getEventId(), spec.getRevision());
            // An answer acknowledges the change, but devices that this cell does not serve yet would not receive it.
            if (!state.isDispatchEnabled()) {
                throw createError(Status.UNAVAILABLE, "The cell has no epoch, or is being rebuilt");
            }
            DeliverEventResponse.Builder response = DeliverEventResponse.newBuilder()
                    .setResult(control.deliverEvent(spec).join());
            state.findEvent(spec.getEventId())
                    .ifPresent(event -> response.setAppliedRevision(event.getEffectiveRevision())
                            .setIsCancelledLocally(event.isCancelledLocally())
                            .setCancelHardEndMillis(
                                    spec.getIsCancelled() || event.getEffectiveRevision() < spec.getRevision()
                                            ? event.getLastHardEndMillis()
                                            : 0)
                            .setPhase(event.getPhase()));
            return response.build();
        });
    }

    @Override
    public void applyRegistryChange(RegistryChange change, StreamObserver<ControlResult> observer) {
        sendResponse(
                observer,
                () -> control.awaitArchivedChange(
                        change,
                        control.closeOwnership(
                                change, control.applyRegistryChange(change).join(), readingIntervalSeconds)));
    }

    @Override
    public void getEventStatus(GetEventStatusRequest request, StreamObserver<RegionEventStatus> observer) {
        sendResponse(observer, () -> {
            awaitCurrentState();
            return eventStatuses.readValue(request);
        });
    }

    @Override
    public void getRoundDevices(GetRoundDevicesRequest request, StreamObserver<RoundDevices> observer) {
        completeCall(observer, () -> {
            awaitCurrentState();
            CellEvent event = getEvent(request.getEventId());
            if (request.getRoundNumber() < 1 || request.getRoundNumber() > event.getRoundNumber()) {
                throw createError(
                        Status.NOT_FOUND,
                        "event_id=" + request.getEventId() + " has no round_number=" + request.getRoundNumber());
            }
            AssignmentChange change =
                    event.rounds().get(request.getRoundNumber() - 1).change();
            for (List<String> deviceIds : partitionDeviceIds(change.addedDevices())) {
                observer.onNext(RoundDevices.newBuilder()
                        .addAllAddedDeviceIds(deviceIds)
                        .build());
            }
            for (List<String> deviceIds : partitionDeviceIds(change.releasedDevices())) {
                observer.onNext(RoundDevices.newBuilder()
                        .addAllReleasedDeviceIds(deviceIds)
                        .build());
            }
        });
    }

    @Override
    public void getDeviceStatus(GetDeviceStatusRequest request, StreamObserver<RegionDeviceStatus> observer) {
        sendResponse(observer, () -> {
            awaitCurrentState();
            return statusReader
                    .findDeviceStatus(request.getDeviceId())
                    .orElseThrow(() -> createError(Status.NOT_FOUND, "Unknown device_id=" + request.getDeviceId()));
        });
    }

    @Override
    public void listLocalActions(ListLocalActionsRequest request, StreamObserver<ListLocalActionsResponse> observer) {
        sendResponse(observer, () -> {
            awaitCurrentState();
            return LocalActionPages.readPage(state, request);
        });
    }

    @Override
    public void listOwnershipLists(ListOwnershipListsRequest request, StreamObserver<OwnershipLists> observer) {
        completeCall(observer, () -> {
            awaitCurrentState();
            if (!state.isDispatchEnabled()) {
                throw createError(Status.UNAVAILABLE, "The cell has no epoch, or is being rebuilt");
            }
            DeviceRegistry registry = state.getRegistry();
            RoaringBitmap devices = Bitmaps.filterBitmap(
                    RoaringBitmap.bitmapOfRange(0, registry.getDeviceCount()),
                    deviceIndex -> !registry.getOwnershipPeriods(deviceIndex).equals(OwnershipPeriods.ALWAYS_LOCAL));
            for (List<Integer> chunk : Iterables.partition(devices, DEVICE_IDS_PER_MESSAGE)) {
                OwnershipLists.Builder lists = OwnershipLists.newBuilder();
                chunk.forEach(deviceIndex -> lists.addDeviceIds(registry.getDeviceId(deviceIndex))
                        .addLists(registry.getOwnershipPeriods(deviceIndex).list()));
                observer.onNext(lists.build());
            }
        });
    }

    private void awaitCurrentState() {
        control.startReadBarrier().join();
        if (!control.isClockValid()) {
            throw createError(Status.UNAVAILABLE, "This node's region time does not yet agree with its cell");
        }
    }

    private RegionEventStatus readEventStatus(GetEventStatusRequest request) {
        // Read before the event, which can then only be newer.
        long appliedIndex = state.getAppliedIndex();
        return statusReader.getEventStatus(getEvent(request.getEventId()), request.getAfterRoundNumber()).toBuilder()
                .setAppliedIndex(appliedIndex)
                .build();
    }

    private CellEvent getEvent(String eventId) {
        return state.findEvent(eventId).orElseThrow(() -> createError(Status.NOT_FOUND, "Unknown event_id=" + eventId));
    }

    private Iterable<List<String>> partitionDeviceIds(RoaringBitmap devices) {
        return Iterables.partition(
                Iterables.transform(devices, state.getRegistry()::getDeviceId), DEVICE_IDS_PER_MESSAGE);
    }

    private static StatusRuntimeException createError(Status status, String description) {
        return status.withDescription(description).asRuntimeException();
    }
}
