package io.gridshed.migration.v4.region;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.migration.v4.device.LimitsV4.checkRange;

import io.gridshed.migration.v4.device.BitmapsV4;
import io.gridshed.migration.v4.device.ComfortLimitV4;
import io.gridshed.migration.v4.device.DeviceTypeV4;
import io.gridshed.migration.v4.device.LimitsV4;
import io.gridshed.migration.v4.device.MeterRangeV4;
import io.gridshed.migration.v4.device.MeteringKindV4;
import io.gridshed.migration.v4.device.PackedRecordsV4;
import io.gridshed.migration.v4.proto.ControlLogV4.ControlEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.LocalOptOutEntry;
import io.gridshed.migration.v4.proto.ControlLogV4.PresenceEntry;
import io.gridshed.migration.v4.proto.RegionModelV4.ActionSettings;
import io.gridshed.migration.v4.proto.RegionModelV4.DeviceRecord;
import io.gridshed.migration.v4.proto.RegionModelV4.EventSpec;
import io.gridshed.migration.v4.proto.RegionModelV4.LocalAction;
import io.gridshed.migration.v4.proto.RegionModelV4.Program;
import io.gridshed.migration.v4.proto.RegionModelV4.RedirectDevices;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.Restriction;
import io.gridshed.migration.v4.proto.RegionModelV4.RestrictionKind;
import io.gridshed.migration.v4.proto.RegionModelV4.TransferRecord;
import io.gridshed.migration.v4.selection.SurveyCellsV4;
import java.time.Duration;
import java.util.List;

/**
 * The checks that an entry passes before it changes anything. Each throws {@link IllegalArgumentException} with the
 * field and its value. A value that passes cannot make the state machine or a desired state throw.
 */
public final class RegionInputsV4 {
    /** 2100-01-01T00:00:00Z. Release times are stored as unsigned 32-bit seconds. */
    public static final long MAX_TIME_MILLIS = 4_102_444_800_000L;

    /** The longest window, ramp, duration limit or rest time. */
    public static final Duration MAX_DURATION = Duration.ofDays(366);

    /** A power report that is older is of no use as feedback. */
    public static final int MAX_REFRESH_SECONDS = 900;

    private RegionInputsV4() {}

    public static void checkDeviceRecord(DeviceRecord device) {
        checkId("device_id", device.getDeviceId());
        checkDeviceType(device.getDeviceType());
        checkRange("rated_watts", device.getRatedWatts(), 0, Integer.MAX_VALUE);
        checkRange("metering_kind", device.getMeteringKind(), 0, MeteringKindV4.ALL.size() - 1);
        checkRange("refresh_seconds", device.getRefreshSeconds(), 0, MAX_REFRESH_SECONDS);
        checkRange("meter_export_limit_watts", device.getMeterExportLimitWatts(), 0, MeterRangeV4.MAX_WATTS);
        checkRange("meter_import_limit_watts", device.getMeterImportLimitWatts(), 0, MeterRangeV4.MAX_WATTS);
        LimitsV4.checkIdentifier("home_id", device.getHomeId());
        LimitsV4.checkIdentifier("substation", device.getSubstation());
        LimitsV4.checkIdentifier("feeder", device.getFeeder());
        LimitsV4.checkIdentifier("program", device.getProgram());
        checkRange("comfort_minimum_tenths", device.getComfortMinimumTenths(), 0, ComfortLimitV4.MAX_TENTHS);
        checkRange("comfort_maximum_tenths", device.getComfortMaximumTenths(), 0, ComfortLimitV4.MAX_TENTHS);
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
        spec.getScope().getDeviceTypesList().forEach(RegionInputsV4::checkDeviceType);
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
                ? PackedRecordsV4.decodeRecords(change.getEnrollPackedDevices())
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
                BitmapsV4.decodeBitmap(entry.getRound().getAddedDevices());
                BitmapsV4.decodeBitmap(entry.getRound().getReleasedDevices());
            }
            case PRESENCE -> checkPresence(entry.getPresence());
            case LOCAL_OPT_OUTS -> checkLocalOptOuts(entry.getLocalOptOuts());
            case LOCAL_ACTION -> checkLocalAction(entry.getLocalAction());
            case USAGE_WAIVER -> {
                checkTime("observed_millis", entry.getUsageWaiver().getObservedMillis());
                BitmapsV4.decodeBitmap(entry.getUsageWaiver().getDevices());
                BitmapsV4.decodeBitmap(entry.getUsageWaiver().getPostponedDevices());
                BitmapsV4.decodeBitmap(entry.getUsageWaiver().getAdoptedDevices());
                BitmapsV4.decodeBitmap(entry.getUsageWaiver().getReturnedDevices());
            }
            case ADVANCE_TIME, RESET_TIME, FRAGMENT, IS_SEND_WINDOW_LONG -> {}
            case ENTRY_NOT_SET -> throw new IllegalArgumentException("The entry is empty");
        }
    }

    private static void checkPresence(PresenceEntry entry) {
        BitmapsV4.decodeBitmaps(List.of(
                entry.getReportingDevices(),
                entry.getSilentDevices(),
                entry.getDisqualifiedDevices(),
                entry.getQualifiedDevices()));
        entry.getPower()
                .getCellsList()
                .forEach(sums -> checkRange("cell", sums.getCell(), 0, SurveyCellsV4.CELL_COUNT - 1));
    }

    private static void checkRegistryChange(RegistryChange change) {
        checkRange("center_sequence", change.getCenterSequence(), 1, Long.MAX_VALUE);
        switch (change.getChangeCase()) {
            case SET_EPOCH -> checkId("cell_id", change.getSetEpoch().getCellId());
            case ENROLL_DEVICES, ENROLL_PACKED_DEVICES ->
                listEnrolledDevices(change).forEach(RegionInputsV4::checkDeviceRecord);
            case ADOPT_DEVICES ->
                change.getAdoptDevices().getRecordsList().forEach(RegionInputsV4::checkTransferRecord);
            case ADOPTION_PART ->
                change.getAdoptionPart().getRecordsList().forEach(RegionInputsV4::checkTransferRecord);
            case RESTORE_ADOPTIONS ->
                change.getRestoreAdoptions().getRecordsList().forEach(RegionInputsV4::checkTransferRecord);
            case RESTORE_OWNERSHIP ->
                change.getRestoreOwnership().getHistoriesList().forEach(history -> {
                    checkDeviceRecord(history.getDevice());
                    checkRange("boundary_count", history.getBoundaryMillisCount(), 1, Integer.MAX_VALUE);
                    checkSameLength(
                            "source_regions",
                            history.getSourceRegionsCount(),
                            (history.getBoundaryMillisCount() + 1) / 2);
                });
            case REDIRECT_DEVICES -> {
                RedirectDevices redirects = change.getRedirectDevices();
                redirects.getDevicesList().forEach(RegionInputsV4::checkDeviceRecord);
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
                                    && !part.hasRestoreOwnership()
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
            case PUT_PROGRAM -> checkProgram(change.getPutProgram());
            case ADD_RESTRICTION -> checkRestriction(change.getAddRestriction());
            case FINISH_REBUILD,
                    RELEASE_DEVICES,
                    NARROW_RESTRICTION,
                    REMOVE_RESTRICTIONS,
                    REVOKE_TOKENS,
                    STORE_RECOVERY_RECORD -> {}
            case CHANGE_NOT_SET -> throw new IllegalArgumentException("The registry change is empty");
        }
    }

    private static void checkTransferRecord(TransferRecord record) {
        checkArgument(
                record.getEventDates().getEventIdHashesCount()
                        == record.getEventDates().getBeginSecondsCount(),
                "event_id_hashes and begin_seconds differ in length");
        checkDeviceRecord(record.getDevice());
        checkTime("transfer_millis", record.getTransferMillis());
        checkTime("last_release_millis", record.getLastReleaseMillis());
        record.getRestrictionsList().forEach(RegionInputsV4::checkRestriction);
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
        checkRange("device_type", deviceType, 0, DeviceTypeV4.ALL.size() - 1);
    }

    private static void checkActions(ActionSettings actions) {
        DeviceTypeV4.ALL.forEach(deviceType -> ShadowViewV4.createAction(actions, deviceType));
    }

    private static void checkId(String name, String id) {
        checkArgument(!id.isEmpty(), "%s is empty", name);
        LimitsV4.checkIdentifier(name, id);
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
