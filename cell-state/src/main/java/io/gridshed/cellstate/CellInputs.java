package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.protocol.message.Limits.checkRange;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.selection.EventDesigns;
import io.gridshed.cellstate.selection.SurveyCells;
import io.gridshed.proto.cell.ActionSettings;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.EventStep;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalOptOutEntry;
import io.gridshed.proto.cell.OwnershipLists;
import io.gridshed.proto.cell.PresenceEntry;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RedirectDevices;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.cell.TransferRecord;
import io.gridshed.protocol.message.ComfortLimit;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.Limits;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.registry.device.PackedRecords;
import io.gridshed.registry.format.Bitmaps;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The checks that an entry passes before it changes anything. Each throws {@link IllegalArgumentException} with the
 * field and its value. A value that passes cannot make the state machine or a desired state throw.
 */
public final class CellInputs {
    /** 2100-01-01T00:00:00Z. Release times are stored as unsigned 32-bit seconds. */
    public static final long MAX_TIME_MILLIS = 4_102_444_800_000L;

    /** The longest window, ramp, duration limit or rest time. */
    public static final Duration MAX_DURATION = Duration.ofDays(366);

    /** A power report that is older is of no use as feedback. */
    public static final int MAX_REFRESH_SECONDS = 5400;

    private CellInputs() {}

    public static void checkDeviceRecord(DeviceRecord device) {
        checkId("device_id", device.getDeviceId());
        checkDeviceType(device.getDeviceType());
        checkRange("rated_watts", device.getRatedWatts(), 0, Integer.MAX_VALUE);
        checkRange("metering_kind", device.getMeteringKind(), 0, MeteringKind.ALL.size() - 1);
        checkRange("refresh_seconds", device.getRefreshSeconds(), 0, MAX_REFRESH_SECONDS);
        checkRange("meter_export_limit_watts", device.getMeterExportLimitWatts(), 0, MeterRange.MAX_WATTS);
        checkRange("meter_import_limit_watts", device.getMeterImportLimitWatts(), 0, MeterRange.MAX_WATTS);
        Limits.checkIdentifier("home_id", device.getHomeId());
        Limits.checkIdentifier("substation", device.getSubstation());
        Limits.checkIdentifier("feeder", device.getFeeder());
        Limits.checkIdentifier("program", device.getProgram());
        Limits.checkIdentifier("connector", device.getConnector());
        Limits.checkIdentifier("vendor_group", device.getVendorGroup());
        checkRange("expiry_enforcer", device.getExpiryEnforcer(), 0, ExpiryEnforcer.ALL.size() - 1);
        checkRange("comfort_minimum_tenths", device.getComfortMinimumTenths(), 0, ComfortLimit.MAX_TENTHS);
        checkRange("comfort_maximum_tenths", device.getComfortMaximumTenths(), 0, ComfortLimit.MAX_TENTHS);
    }

    /** Of a cancel, only the identifier, revision and ramp are checked, so that nothing else can refuse it. */
    public static void checkEventSpec(EventSpec spec) {
        checkId("event_id", spec.getEventId());
        checkRange("revision", spec.getRevision(), spec.getIsCancelled() ? 0 : 1, Integer.MAX_VALUE);
        checkDuration("cancel_ramp_millis", spec.getCancelRampMillis());
        if (spec.getIsCancelled()) {
            return;
        }
        checkRange("target_watts", spec.getTargetWatts(), 0, Long.MAX_VALUE);
        checkTime("start_millis", spec.getStartMillis());
        checkRange("end_millis", spec.getEndMillis(), spec.getStartMillis(), MAX_TIME_MILLIS);
        checkDuration("restore_window_millis", spec.getRestoreWindowMillis());
        checkDuration("ramp_in_millis", spec.getRampInMillis());
        checkDuration("precool_millis", spec.getPrecoolMillis());
        checkDuration("min_window_millis", spec.getReturnLimits().getMinWindowMillis());
        checkArgument(!spec.hasPosition(), "position is set in a delivery");
        long previousEndMillis = Long.MIN_VALUE;
        for (EventStep step : spec.getStepsList()) {
            checkRange("steps.start_millis", step.getStartMillis(), previousEndMillis, step.getEndMillis());
            checkRange("steps.end_millis", step.getEndMillis(), step.getStartMillis(), spec.getEndMillis());
            checkRange("steps.watts", step.getWatts(), 0, Long.MAX_VALUE);
            previousEndMillis = step.getEndMillis();
        }
        spec.getScope().getDeviceTypesList().forEach(CellInputs::checkDeviceType);
        checkActions(spec.getActions());
    }

    public static void checkProgram(Program program) {
        checkId("name", program.getName());
        checkRange("max_events_per_season", program.getMaxEventsPerSeason(), 0, Integer.MAX_VALUE);
        checkDuration("max_event_duration_millis", program.getMaxEventDurationMillis());
        checkDuration("min_rest_millis", program.getMinRestMillis());
        checkTime("season_start_millis", program.getSeasonStartMillis());
    }

    public static void checkRestriction(Restriction restriction) {
        checkArgument(!restriction.getRestrictionId().isEmpty(), "restriction_id is empty");
        checkArgument(
                restriction.getKind() != RestrictionKind.UNRECOGNIZED,
                "kind=%s is unknown",
                restriction.getKindValue());
        checkRange("end_millis", restriction.getEndMillis(), 0, Long.MAX_VALUE);
        checkArgument(
                restriction.getEventId().isEmpty() || restriction.getKind() == RestrictionKind.RESTRICTION_KIND_OPT_OUT,
                "event_id=%s is set on an exemption, which applies to all events",
                restriction.getEventId());
    }

    /** Returns the records that {@code change} enrolls, in either form. */
    public static List<DeviceRecord> listEnrolledDevices(RegistryChange change) {
        return change.hasEnrollPackedDevices()
                ? PackedRecords.decodeRecords(change.getEnrollPackedDevices())
                : change.getEnrollDevices().getDevicesList();
    }

    static void checkEntry(ControlEntry entry) {
        checkTime("time_millis", entry.getTimeMillis());
        switch (entry.getEntryCase()) {
            case INITIALIZE_CELL_ID -> checkId("initialize_cell_id", entry.getInitializeCellId());
            case REGISTRY_CHANGE -> checkRegistryChange(entry.getRegistryChange());
            case EVENT_SPEC -> checkEventSpec(entry.getEventSpec());
            case ROUND -> {
                checkTime("not_before_millis", entry.getRound().getNotBeforeMillis());
                checkActions(entry.getRound().getDefaultActions());
                Bitmaps.decodeBitmap(entry.getRound().getAddedDevices());
                Bitmaps.decodeBitmap(entry.getRound().getReleasedDevices());
                EventDesigns.findCandidates(entry.getRound().getDesign());
                EventDesigns.findCandidates(entry.getRound().getLateDesign());
            }
            case SEAL_EVENTS ->
                checkArgument(
                        entry.getSealEvents().getReadingIntervalSeconds() > 0,
                        "reading_interval_seconds=%s must be positive",
                        entry.getSealEvents().getReadingIntervalSeconds());
            case LOADS -> TimeSeriesStore.checkSeries(entry.getLoads());
            case PRESENCE -> checkPresence(entry.getPresence());
            case LOCAL_OPT_OUTS -> checkLocalOptOuts(entry.getLocalOptOuts());
            case LOCAL_ACTION -> checkLocalAction(entry.getLocalAction());
            case CONFIRMATIONS -> Bitmaps.decodeBitmap(entry.getConfirmations().getDevices());
            case CLOSE_OWNERSHIP -> {
                Bitmaps.decodeBitmap(entry.getCloseOwnership().getConfirmedDevices());
                entry.getCloseOwnership().getCohortsList().forEach(cohort -> {
                    checkTime("end_millis", cohort.getEndMillis());
                    Bitmaps.decodeBitmap(cohort.getDevices());
                });
            }
            case ADVANCE_TIME, RESET_TIME, FRAGMENT, IS_SEND_WINDOW_LONG -> {}
            case ENTRY_NOT_SET -> throw new IllegalArgumentException("The entry is empty");
        }
    }

    private static void checkPresence(PresenceEntry entry) {
        entry.getBlockPatchesList().forEach(patch -> {
            Bitmaps.decodeBitmap(patch.getToggledDevices());
            patch.getCellShiftsList().forEach(shift -> Bitmaps.decodeBitmap(shift.getOffsets()));
        });
        Bitmaps.decodeBitmaps(List.of(
                entry.getReportingDevices(),
                entry.getSilentDevices(),
                entry.getDisqualifiedDevices(),
                entry.getQualifiedDevices()));
        entry.getPower()
                .getCellsList()
                .forEach(sums -> checkRange("cell", sums.getCell(), 0, SurveyCells.CELL_COUNT - 1));
    }

    private static void checkRegistryChange(RegistryChange change) {
        checkRange("center_sequence", change.getCenterSequence(), 1, Long.MAX_VALUE);
        switch (change.getChangeCase()) {
            case SET_EPOCH -> checkId("cell_id", change.getSetEpoch().getCellId());
            case ENROLL_DEVICES -> listEnrolledDevices(change).forEach(CellInputs::checkDeviceRecord);
            // The decoder limits the length of every identifier.
            case ENROLL_PACKED_DEVICES ->
                PackedRecords.decodeRecords(change.getEnrollPackedDevices())
                        .streamExtremeRecords()
                        .forEach(CellInputs::checkDeviceRecord);
            case ADOPT_DEVICES -> change.getAdoptDevices().getRecordsList().forEach(CellInputs::checkTransferRecord);
            case ADOPTION_PART -> change.getAdoptionPart().getRecordsList().forEach(CellInputs::checkTransferRecord);
            case RESTORE_DEPARTURES ->
                change.getRestoreDepartures()
                        .getDeparturesList()
                        .forEach(departure -> checkDeviceRecord(departure.getDevice()));
            case PUT_OWNERSHIP_LISTS -> {
                OwnershipLists lists = change.getPutOwnershipLists();
                checkSameLength("lists", lists.getListsCount(), lists.getDeviceIdsCount());
                lists.getListsList().forEach(OwnershipPeriods::checkList);
            }
            case REDIRECT_DEVICES -> {
                RedirectDevices redirects = change.getRedirectDevices();
                redirects.getDevicesList().forEach(CellInputs::checkDeviceRecord);
                checkSameLength(
                        "destination_regions", redirects.getDestinationRegionsCount(), redirects.getDevicesCount());
            }
            case BATCH ->
                change.getBatch().getChangesList().forEach(part -> {
                    // These could give a device a second state under the entry's one sequence number.
                    checkArgument(
                            !part.hasBatch()
                                    && !part.hasSetEpoch()
                                    && !part.hasAdoptDevices()
                                    && !part.hasAdoptionPart()
                                    && !part.hasRestoreDepartures()
                                    && !part.hasRedirectDevices(),
                            "A batch cannot hold change=%s",
                            part.getChangeCase());
                    checkRegistryChange(part);
                });
            case EARLY_COPIES ->
                change.getEarlyCopies().getChangesList().forEach(copy -> {
                    checkArgument(
                            copy.hasAddRestriction() || copy.hasRevokeTokens(),
                            "change=%s cannot be applied early",
                            copy.getChangeCase());
                    checkRegistryChange(copy);
                });
            case END_OPT_OUTS_EVENT_ID -> checkId("end_opt_outs_event_id", change.getEndOptOutsEventId());
            case RESTORE_EVENTS -> {
                Set<String> eventIds = new HashSet<>();
                for (EventSpec spec : Iterables.concat(
                        change.getRestoreEvents().getOpenEventsList(),
                        change.getRestoreEvents().getClosedEventsList())) {
                    checkEventSpec(spec);
                    checkArgument(eventIds.add(spec.getEventId()), "event_id=%s is listed twice", spec.getEventId());
                }
            }
            case PUT_TEMPERATURES -> TimeSeriesStore.checkSeries(change.getPutTemperatures());
            case PUT_PROGRAM -> checkProgram(change.getPutProgram());
            case ADD_RESTRICTION -> checkRestriction(change.getAddRestriction());
            case FINISH_REBUILD,
                    PUT_FEEDER_LIMITS,
                    RELEASE_DEVICES,
                    NARROW_RESTRICTION,
                    REMOVE_RESTRICTIONS,
                    REVOKE_TOKENS,
                    PUT_TOPOLOGY,
                    STORE_DECISION_COPY -> {}
            case CHANGE_NOT_SET -> throw new IllegalArgumentException("The registry change is empty");
        }
    }

    private static void checkTransferRecord(TransferRecord record) {
        checkArgument(
                record.getEventDates().getEventIdHashesCount()
                        == record.getEventDates().getEndSecondsCount(),
                "event_id_hashes and end_seconds differ in length");
        checkDeviceRecord(record.getDevice());
        OwnershipPeriods.checkList(record.getOwnership());
        checkTime("last_curtailment_end_millis", record.getLastCurtailmentEndMillis());
        record.getRestrictionsList().forEach(CellInputs::checkRestriction);
    }

    private static void checkLocalOptOuts(LocalOptOutEntry entry) {
        if (entry.getKeyGenerationsCount() > 0) {
            checkSameLength("key_generations", entry.getKeyGenerationsCount(), entry.getDeviceIndexesCount());
        }
        checkSameLength("counters", entry.getCountersCount(), entry.getDeviceIndexesCount());
        checkSameLength("is_opted_out", entry.getIsOptedOutCount(), entry.getDeviceIndexesCount());
    }

    private static void checkLocalAction(LocalAction action) {
        checkArgument(!action.getRequestId().isEmpty(), "request_id is empty");
        switch (action.getActionCase()) {
            case CANCEL -> {
                action.getCancel().getEventIdsList().forEach(eventId -> checkId("event_id", eventId));
                checkDuration("ramp_millis", action.getCancel().getRampMillis());
            }
            case ADD_RESTRICTION -> checkRestriction(action.getAddRestriction());
            case REMOVE_RESTRICTIONS, RECORDED_ACTION, REFUSED_ACTION, NARROW_RESTRICTION_ID -> {}
            case ACTION_NOT_SET -> throw new IllegalArgumentException("The local action is empty");
        }
    }

    private static void checkDeviceType(int deviceType) {
        checkRange("device_type", deviceType, 0, DeviceType.ALL.size() - 1);
    }

    private static void checkActions(ActionSettings actions) {
        DeviceType.ALL.forEach(deviceType -> ShadowView.createAction(actions, deviceType));
    }

    private static void checkId(String name, String id) {
        checkArgument(!id.isEmpty(), "%s is empty", name);
        Limits.checkIdentifier(name, id);
    }

    private static void checkSameLength(String name, int length, int expectedLength) {
        checkArgument(length == expectedLength, "%s has %s elements; expected %s", name, length, expectedLength);
    }

    private static void checkTime(String name, long timeMillis) {
        checkRange(name, timeMillis, 0, MAX_TIME_MILLIS);
    }

    private static void checkDuration(String name, long durationMillis) {
        checkRange(name, durationMillis, 0, MAX_DURATION.toMillis());
    }
}
