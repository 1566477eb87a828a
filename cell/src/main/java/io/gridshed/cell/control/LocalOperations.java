package io.gridshed.cell.control;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventHistory;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.CenterFence;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.dispatch.CommandedLoad;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.cell.ControlResult;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Fence;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.RecordedAction;
import io.gridshed.proto.cell.RefusedAction;
import io.gridshed.proto.cell.RegionHeader;
import io.gridshed.proto.cell.RegistryBatch;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.Spellings;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.auth.Authenticator;
import io.gridshed.server.cell.proto.RegionStatus;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.RegistryReader;
import io.gridshed.server.registry.ReturnViews;
import io.gridshed.server.registry.StepViews;
import io.gridshed.server.rpc.SiteCaller;
import io.gridshed.server.task.TimedWaiter;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What operators can do at a region without the center. Every method blocks.
 *
 * <p>A change takes an {@code action} that has its request identifier and principal. A request with an unknown subject is
 * logged as refused, so that its replay cannot take effect.
 */
public final class LocalOperations {
    private static final Pattern LATER_EVENT_ID = Pattern.compile("oe-[0-9a-f]{16}-[0-9]+");

    private final String region;
    private final ControlLog control;
    private final CellStateMachine state;
    private final StatusReader statusReader;
    private final TimedWaiter waiter;
    private final LocalEquipmentCheck equipment;
    private final Supplier<CellMap> getCellMap;

    public LocalOperations(String region, ControlLog control, StatusReader statusReader) {
        this(
                region,
                control,
                statusReader,
                TimedWaiter.SYSTEM,
                peer -> {
                    throw new IllegalStateException("No channel leads to region=" + peer);
                },
                () -> CellMap.ofSingleCells(List.of(region)));
    }

    LocalOperations(
            String region,
            ControlLog control,
            StatusReader statusReader,
            TimedWaiter waiter,
            Function<String, SiteCaller> sites,
            Supplier<CellMap> getCellMap) {
        this.getCellMap = getCellMap;
        equipment = new LocalEquipmentCheck(region, statusReader.createEquipmentReleases(), sites);
        this.waiter = waiter;
        this.region = region;
        this.control = control;
        this.state = control.getState();
        this.statusReader = statusReader;
    }

    /** Refuses an unknown event, so that a mistyped identifier cannot pass for a cancel. */
    public OperationResponse cancelEvent(LocalAction.Builder action, String eventId, CancelRequest request) {
        checkNotRestored();
        setCancel(action, LocalCancel.newBuilder().addEventIds(eventId), request);
        LocalAction.Builder requested = action.clone();
        action.getCancelBuilder().addAllEventIds(listLaterEventIds(eventId));
        commitChange(requested, action, "cancel_event", () -> findUnknownEvent(eventId));
        return createResponse(
                action, null, summarizeEvent(state.findEvent(eventId).orElseThrow()), null);
    }

    OperationResponse cancelAllEvents(LocalAction.Builder action, CancelRequest request) {
        checkNotRestored();
        ControlResult result =
                commitAction(setCancel(action, LocalCancel.newBuilder().setIsForAllEvents(true), request));
        return createResponse(action, "Cancelled event_ids=" + result.getCancelledEventIdsList(), null, null);
    }

    public OperationResponse addExemption(LocalAction.Builder action, ExemptionRequest request) {
        checkNotRestored();
        Instant until = request.until();
        if (isNewRequest(action) && until != null && until.toEpochMilli() <= control.getRegionTimeMillis()) {
            throw new InvalidInputException("until=" + until + " is in the past");
        }
        // A rebuilt cell has forgotten the idempotency keys of its predecessor, but not the identifiers that were
        // removed.
        Restriction.Builder restriction = RegionViews.createRestriction(
                region + " " + state.getHeader().getCellId(), action.getRequestId(), request)
                .toBuilder();
        Optional<Restriction> first = state.findAuditRecord(action.getRequestId())
                .map(LocalAuditRecord::getAction)
                .filter(LocalAction::hasAddRestriction)
                .map(LocalAction::getAddRestriction);
        first.map(Restriction::getRestrictionId).ifPresent(restriction::setRestrictionId);
        LocalAction.Builder requested =
                action.clone().setAddRestriction(restriction.clone().clearRestrictionId());
        // A replay must equal the first attempt, although other spellings may have been enrolled or removed since.
        restriction
                .clearHomeIds()
                .addAllHomeIds(first.<List<String>>map(Restriction::getHomeIdsList)
                        .filter(homeIds -> Spellings.addsOnlySpellings(homeIds, request.homeIds()))
                        .orElseGet(() -> state.listHomeSpellings(request.homeIds())))
                .clearDeviceIds()
                .addAllDeviceIds(first.<List<String>>map(Restriction::getDeviceIdsList)
                        .filter(deviceIds -> Spellings.addsOnlySpellings(deviceIds, request.deviceIds()))
                        .orElseGet(() -> state.listDeviceSpellings(request.deviceIds())));
        commitChange(
                requested, action.setAddRestriction(restriction), "add_exemption", () -> findUnknownSubject(request));
        return createResponse(action, null, null, restriction.getRestrictionId())
                .withUnreleasedEquipment(equipment.listUnreleasedRegions(restriction.getRestrictionId()), getCellMap());
    }

    /** Ends the exemption for the devices that this region owns. Those of other regions stay exempt. */
    OperationResponse removeExemption(LocalAction.Builder action, String exemptionId) {
        checkNotRestored();
        commitChange(
                action.setNarrowRestrictionId(exemptionId),
                "remove_exemption",
                () -> state.findRestrictedDevices(exemptionId)
                                .map(RoaringBitmap::isEmpty)
                                .orElse(true)
                        ? Optional.of(describeUnknownId("exemption_id", exemptionId))
                        : Optional.empty());
        return createResponse(action, null, null, exemptionId);
    }

    /**
     * Rejects the messages of a lost center from now on. One in a paused node or an uncommitted log entry could otherwise take
     * effect after a restore has read this cell's state.
     */
    CenterFence fenceCenter(CenterFence fence) {
        Checks.checkInput(fence.centerRetired(), "Retire every node of the center, and then set center_retired=true");
        control.startReadBarrier().join();
        RegionHeader header = state.getHeader();
        long maxEpoch = control.getRegionTimeMillis() + Duration.ofDays(1).toMillis();
        Checks.checkInput(
                header.getFenceEpoch() <= fence.epoch() && fence.epoch() <= maxEpoch,
                "epoch=%d must be between %d and %d. Check the clock of the machine that restores the center."
                        .formatted(fence.epoch(), header.getFenceEpoch(), maxEpoch));
        // A cell without an epoch must still accept the one that the backup has assigned to it.
        if (header.getEpoch() > 0) {
            control.applyRegistryChange(RegistryChange.newBuilder()
                            .setCenterSequence(header.getLastCenterSequence())
                            .setFence(Fence.newBuilder()
                                    .setCellId(header.getCellId())
                                    .setEpoch(fence.epoch()))
                            .setBatch(RegistryBatch.getDefaultInstance())
                            .build())
                    .join();
        }
        return fence;
    }

    /** Commits an action that changes no control state to the audit log. */
    void recordAction(String principal, String name, Object arguments) {
        commitAction(LocalAction.newBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .setPrincipal(principal)
                .setRecordedAction(RecordedAction.newBuilder()
                        .setName(name)
                        .setDetail(Mappers.JSON.valueToTree(arguments).toString())));
    }

    RegistryReader createRegistryReader() {
        return new LocalRegistryReader(region, control, statusReader, equipment);
    }

    /** The cursor counts the events that are older than the last one that was read. */
    Page<EventSummary> listEvents(PageRequest page, boolean isUnfinishedOnly) {
        control.startReadBarrier().join();
        EventHistory history = state.getEventHistory();
        long maxNumber = page.getNumericCursor(Long.MAX_VALUE);
        return Page.collectPage(
                isUnfinishedOnly
                        ? history.indexUnsealedEvents().headMap(maxNumber, true).descendingMap().entrySet().stream()
                                .filter(entry -> statusReader.isUnfinished(entry.getValue()))
                        : history.streamSummaries(maxNumber),
                page.limit(),
                entry -> Long.toString(entry.getKey() - 1),
                entry -> summarizeEvent(entry.getValue()));
    }

    int countRounds(String eventId) {
        return state.findEvent(eventId).map(CellEvent::getRoundNumber).orElse(0);
    }

    EventStatus getEventStatus(String eventId, int afterRoundNumber) {
        CellEvent event = readEvent(eventId);
        RegionEventStatus status =
                RegionViews.describeEvent(region, statusReader.getEventStatus(event, afterRoundNumber));
        return new EventStatus(
                summarizeEvent(event),
                status.measuredMw(),
                status.measuredMw() == null ? List.of(region) : List.of(),
                status.measurementAgeMs(),
                status.silentFraction(),
                status.estimatedMw(),
                status.shortfallMw(),
                status.plan() == null ? null : status.plan().sustainableUntil(),
                status.plan(),
                status.loadReturn(),
                CommandedLoad.resolveLimitPercent(event.getSpec().getCommandLimitPercent()),
                status.alarms(),
                status.assignedCount(),
                status.confirmedCount(),
                List.of(),
                List.of(),
                /* ageMs= */ 0,
                List.of(status),
                List.of(),
                List.of());
    }

    Page<LocalAuditEntry> listActions(PageRequest page, boolean isNewestFirst, Role role) {
        control.startReadBarrier().join();
        return page.readLog(
                state.getLastAuditSequence(),
                isNewestFirst,
                (afterSequence, maxCount) -> state.getAuditRecords(afterSequence, maxCount).stream()
                        .map(record -> LocalAuditEntry.fromRecord(record, role))
                        .toList());
    }

    /** Describes this region alone. The region does not know what the center has yet to deliver. */
    ClusterHealth getHealth(ZoneId timeZone) {
        control.startReadBarrier().join();
        RegionStatus status = statusReader.getRegionStatus();
        return new ClusterHealth(
                status.getNodeId(),
                null,
                List.of(new ClusterHealth.Region(
                        region,
                        timeZone,
                        RegionViews.classifyCell(status),
                        null,
                        Instant.ofEpochMilli(status.getRegionTimeMillis()),
                        status.getEpoch(),
                        status.getDeviceCount(),
                        status.getOnlineCount(),
                        status.getExemptCount(),
                        status.getOptedOutCount(),
                        0,
                        List.of(),
                        /* cell= */ null,
                        List.of())));
    }

    private Optional<String> findUnknownSubject(ExemptionRequest request) {
        DeviceRegistry registry = state.getRegistry();
        for (String deviceId : request.deviceIds()) {
            int deviceIndex = registry.findDeviceIndex(deviceId);
            if (deviceIndex == DeviceIdTable.NOT_FOUND || !registry.isOwned(deviceIndex)) {
                return Optional.of(describeUnknownId("device_id", deviceId));
            }
        }
        Set<String> knownHomeIds = state.findHomeDevices(request.homeIds()).stream()
                .mapToObj(registry::getHomeId)
                .collect(Collectors.toSet());
        for (String homeId : request.homeIds()) {
            if (!knownHomeIds.contains(homeId)) {
                return Optional.of(describeUnknownId("home_id", homeId));
            }
        }
        return Optional.ofNullable(request.eventId()).flatMap(this::findUnknownEvent);
    }

    /** Returns the unfinished events {@code ID-2}, {@code ID-3} and so on, if {@code eventId} identifies an OpenADR event. */
    List<String> listLaterEventIds(String eventId) {
        return state.getEvents().stream()
                .filter(event -> event.getPhase() != EventPhase.EVENT_PHASE_FINISHED)
                .map(CellEvent::getEventId)
                .filter(otherId -> otherId.startsWith(eventId + "-")
                        && LATER_EVENT_ID.matcher(otherId).matches())
                .toList();
    }

    private Optional<String> findUnknownEvent(String eventId) {
        return state.findEvent(eventId).isEmpty()
                ? Optional.of(describeUnknownId("event_id", eventId))
                : Optional.empty();
    }

    private boolean hasRampLimit(String eventId) {
        return state.findEvent(eventId)
                .map(CellEvent::getSpec)
                .filter(spec -> spec.getRampShareWattsPerMinute() > 0
                        || spec.getReturnLimits().getMaxRampWattsPerMinute() > 0)
                .isPresent();
    }

    private boolean isNewRequest(LocalAction.Builder action) {
        return state.findAuditRecord(action.getRequestId()).isEmpty();
    }

    public static LocalAction.Builder setCancel(
            LocalAction.Builder action, LocalCancel.Builder cancel, CancelRequest request) {
        return action.setReason(Strings.nullToEmpty(request.reason()))
                .setCancel(cancel.setRampMillis(request.getRampMillis()).setIsRampLimited(request.isRampLimited()));
    }

    private void commitChange(LocalAction.Builder action, String name, Supplier<Optional<String>> findUnknownSubject) {
        commitChange(action, action, name, findUnknownSubject);
    }

    /**
     * Commits {@code action} or, if its subject is unknown, its refusal.
     *
     * @param requested {@code action} without the values that depend on the cell's state. It identifies a refused request.
     */
    private void commitChange(
            LocalAction.Builder requested,
            LocalAction.Builder action,
            String name,
            Supplier<Optional<String>> findUnknownSubject) {
        Optional<String> refusal = isNewRequest(action) ? findUnknownSubject.get() : Optional.empty();
        ControlResult result = control.applyLocalAction(
                        refusal.map(detail -> createRefusedAction(requested, name, detail))
                                .orElseGet(action::build))
                .join();
        if (result.getRejection() == Rejection.REJECTION_UNKNOWN_DEVICE) {
            result = control.applyLocalAction(createRefusedAction(requested, name, result.getDetail()))
                    .join();
        }
        boolean isRefused = state.findAuditRecord(action.getRequestId())
                .filter(record -> record.getAction().hasRefusedAction())
                .isPresent();
        checkDecision(isRefused || action.hasCancel() ? requested : action, result);
    }

    private static LocalAction createRefusedAction(LocalAction.Builder action, String name, String detail) {
        return action.clone()
                .clearReason()
                .setRefusedAction(RefusedAction.newBuilder()
                        .setName(name)
                        .setDetail(detail)
                        .setFingerprint(computeFingerprint(action)))
                .build();
    }

    /** Hashes the encoding, because the log stores an unpaired surrogate as a question mark. */
    private static ByteString computeFingerprint(LocalAction.Builder action) {
        return ByteString.copyFrom(Hashing.sha256()
                .hashBytes(action.clone().clearTokenId().build().toByteArray())
                .asBytes());
    }

    private ControlResult commitAction(LocalAction.Builder action) {
        ControlResult result = control.applyLocalAction(action.build()).join();
        checkDecision(action, result);
        return result;
    }

    private void checkDecision(LocalAction.Builder action, ControlResult result) {
        if (result.getRejection() == Rejection.REJECTION_TOKEN_REVOKED) {
            throw Authenticator.createRefusal();
        }
        if (result.getRejection() != Rejection.REJECTION_NONE) {
            throw new InvalidInputException(result.getDetail());
        }
        // The first action with a request identifier decides, so this one took effect only if it equals that one.
        LocalAction.Builder recorded =
                state.findAuditRecord(action.getRequestId()).orElseThrow().getAction().toBuilder();
        if (recorded.hasCancel()
                && action.getCancel().getIsRampLimited()
                && recorded.getCancel().getEventIdsList().stream().noneMatch(this::hasRampLimit)) {
            // Releases without ramp limits did not record the field, which has no effect on such events.
            recorded.getCancelBuilder().setIsRampLimited(true);
        }
        if (recorded.getCancel().getIsForAllEvents()) {
            recorded.getCancelBuilder().clearEventIds();
        } else if (recorded.getCancel().getEventIdsCount() > 1) {
            // The record lists the requested event first, and then its replacements.
            String requestedId = recorded.getCancel().getEventIds(0);
            recorded.getCancelBuilder().clearEventIds().addEventIds(requestedId);
        }
        ByteString fingerprint = recorded.hasRefusedAction()
                ? recorded.getRefusedAction().getFingerprint()
                : computeFingerprint(recorded);
        if (!fingerprint.equals(computeFingerprint(action))) {
            throw ProblemType.IDEMPOTENCY_KEY_REUSED.createException(
                    "The idempotency key " + action.getRequestId() + " was used for a different request");
        }
        if (recorded.hasRefusedAction()) {
            throw ProblemType.NOT_FOUND.createException(
                    recorded.getRefusedAction().getDetail());
        }
        if (!action.hasRecordedAction()) {
            awaitArchiveBriefly();
        }
    }

    /** Until the center has merged an action, only the archive could return it after the cell's loss. */
    void awaitArchiveBriefly() {
        control.awaitArchiveBriefly(waiter);
    }

    List<String> listUnreleasedCells(String restrictionId) {
        return equipment.listUnreleasedRegions(restrictionId);
    }

    /**
     * Waits for a read barrier. Until its rebuild has finished, a restored or empty cell lacks events and devices of the
     * region, and may list devices that another region now commands, so it can acknowledge no change.
     */
    void checkNotRestored() {
        control.startReadBarrier().join();
        if (!state.isDispatchEnabled()) {
            throw new LogUnavailableException("region=" + region
                    + " takes no change until 'region rebuild' has finished. Send the request to the center.");
        }
    }

    private CellEvent readEvent(String eventId) {
        control.startReadBarrier().join();
        return state.findEvent(eventId)
                .orElseThrow(() -> ProblemType.NOT_FOUND.createException(describeUnknownId("event_id", eventId)));
    }

    /** The region knows only its own share, which it reports as the target. */
    CellMap getCellMap() {
        return getCellMap.get();
    }

    EventSummary summarizeEvent(CellEvent event) {
        EventState eventState =
                RegionViews.getState(event.getSpec(), event.getCancelMillis(), control.getRegionTimeMillis());
        double shareMw = RegionViews.getShareMw(event.getSpec(), eventState);
        EventSpec whole = EventSteps.getWholeSpec(event.getSpec());
        return new EventSummary(
                event.getEventId(),
                null,
                eventState,
                event.getSpec().getRevision(),
                RegionViews.describeScope(List.of(region), whole.getScope()),
                shareMw,
                Instant.ofEpochMilli(whole.getStartMillis()),
                Instant.ofEpochMilli(whole.getEndMillis()),
                Instant.ofEpochMilli(event.getLastHardEndMillis()),
                whole.getRestoreWindowMillis() / 1000,
                whole.getRampInMillis() / 1000,
                whole.getPriority(),
                Map.of(region, shareMw),
                List.of(),
                List.of(),
                StepViews.describeSteps(whole.getStepsList(), step -> EventSteps.getShareWatts(whole, step)),
                ReturnViews.describeShape(whole));
    }

    private OperationResponse createResponse(
            LocalAction.Builder action,
            @Nullable String detail,
            @Nullable EventSummary event,
            @Nullable String exemptionId) {
        return new OperationResponse(
                Outcome.ACKNOWLEDGED,
                action.getRequestId(),
                detail,
                event,
                exemptionId,
                List.of(region),
                List.of(),
                List.of());
    }

    private String describeUnknownId(String name, String value) {
        return "region=%s has no %s=%s".formatted(region, name, value);
    }
}
