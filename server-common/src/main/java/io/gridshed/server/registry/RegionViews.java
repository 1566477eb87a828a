package io.gridshed.server.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import io.gridshed.cellstate.AssignmentChange;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.EventAlarm;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.ReboundMeasurement;
import io.gridshed.client.operator.RegionEventStatus;
import io.gridshed.client.operator.RoundStatus;
import io.gridshed.client.operator.Scope;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.proto.center.RestrictionRecord;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.registry.device.MeterRange;
import io.gridshed.server.cell.proto.DeviceCommand;
import io.gridshed.server.cell.proto.DeviceCurtailment;
import io.gridshed.server.cell.proto.RegionDeviceStatus;
import io.gridshed.server.cell.proto.RegionStatus;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between a region's messages and the operator API's records, for the center and the region's own API. */
public final class RegionViews {
    private static final double WATTS_PER_MW = 1e6;
    private static final double NORMAL_QUANTILE_95 = 1.96;
    public static final int MAX_LISTED_ID_COUNT = 100;

    private RegionViews() {}

    public static double toMegawatts(long watts) {
        return watts / WATTS_PER_MW;
    }

    /** Rounds to a watt. */
    public static double toMegawatts(double watts) {
        return toMegawatts(Math.round(watts));
    }

    public static long toWatts(double megawatts) {
        return Math.round(megawatts * WATTS_PER_MW);
    }

    public static RegionEventStatus describeEvent(
            String region, io.gridshed.server.cell.proto.RegionEventStatus status) {
        EventSpec spec = status.getSpec();
        RoundMeasurement measurement = status.getLastRound().getMeasurement();
        // Rounds stop with the event, so the last one describes the present only while the event runs.
        boolean isLive = status.hasLastRound() && status.getPhase() == EventPhase.EVENT_PHASE_RUNNING;
        EventState state = getState(spec, status.getCancelMillis(), status.getRegionTimeMillis());
        RoundMeasurement current = status.getCurrentMeasurement();
        return new RegionEventStatus(
                region,
                state,
                status.getIsCancelledLocally(),
                spec.getRevision(),
                getShareMw(spec, state),
                getShedMw(current),
                getMarginMw(current),
                getUnobservedMw(current),
                current.hasShedWatts() ? Math.max(0, status.getRegionTimeMillis() - current.getTimeMillis()) : null,
                current.hasShedWatts() ? current.getSilentFraction() : null,
                isLive ? toMegawatts(measurement.getCapacityWatts()) : null,
                current.hasShedWatts() ? toMegawatts(limitEstimatedWatts(current)) : null,
                current.hasShedWatts() ? toMegawatts(current.getSettlingWatts()) : null,
                isLive ? toMegawatts(measurement.getShortfallWatts()) : 0,
                isLive ? toMegawatts(measurement.getCommandedWatts()) : null,
                isLive ? toMegawatts(measurement.getCommandLimitWatts()) : null,
                isLive ? EventAlarm.listAlarms(measurement) : List.of(),
                status.getSelectedCount(),
                status.getAssignedCount(),
                status.getAssignedHomeCount(),
                status.getConfirmedCount(),
                status.getCurtailedCount(),
                status.getOptedOutCount(),
                status.getUnconfirmedReleaseCount(),
                status.getUnobservedCount(),
                toInstant(status.getUnconfirmedLeaseEndMillis()),
                // A plan that starts from an unknown shed is no better known.
                status.hasPlan() && measurement.hasShedWatts()
                        ? PlanViews.describePlan(status.getPlan(), status.getRegionTimeMillis())
                        : null,
                status.hasReturnForecast() ? ReturnViews.describeReturn(status.getReturnForecast()) : null,
                status.getReboundMeasurementsList().stream()
                        .map(rebound -> new ReboundMeasurement(
                                Instant.ofEpochMilli(rebound.getTimeMillis()),
                                getShedMw(rebound),
                                getMarginMw(rebound)))
                        .toList(),
                status.getRoundsList().stream().map(RegionViews::describeRound).toList(),
                /* cell= */ null,
                List.of(),
                List.of());
    }

    /** Returns the state of a cell that answers, taking it to be the registered one. */
    public static ClusterHealth.CellState classifyCell(RegionStatus status) {
        if (status.getEpoch() == 0) {
            return ClusterHealth.CellState.STARTING;
        }
        return status.getIsRebuilding() ? ClusterHealth.CellState.REBUILDING : ClusterHealth.CellState.READY;
    }

    /** @param cancelMillis 0 if the event had finished before its cancel arrived */
    public static EventState getState(EventSpec spec, long cancelMillis, long nowMillis) {
        EventSpec whole = EventSteps.getWholeSpec(spec);
        long hardEndMillis = CellEvent.computeScheduledHardEndMillis(whole);
        if (spec.getIsCancelled() && (cancelMillis != 0 || nowMillis < hardEndMillis)) {
            return EventState.CANCELLED;
        }
        EventState state =
                EventState.computeState(nowMillis, whole.getStartMillis(), whole.getEndMillis(), hardEndMillis);
        boolean isInOccurrence = spec.getStartMillis() <= nowMillis && nowMillis < spec.getEndMillis();
        return state == EventState.ACTIVE && !isInOccurrence ? EventState.PAUSED : state;
    }

    /** Returns the region's share of the step in force. */
    public static double getShareMw(EventSpec spec, EventState state) {
        return state == EventState.PAUSED ? 0 : toMegawatts(spec.getTargetWatts());
    }

    /** The estimate is a part of the shed, although noise can make the metered part negative. */
    private static double limitEstimatedWatts(RoundMeasurement measurement) {
        double shedWatts = measurement.getShedWatts();
        return Math.clamp(measurement.getEstimatedWatts(), Math.min(0, shedWatts), Math.max(0, shedWatts));
    }

    public static Scope describeScope(List<String> regions, EventScope scope) {
        return new Scope(
                nullIfEmpty(regions),
                nullIfEmpty(scope.getSubstationsList()),
                nullIfEmpty(scope.getFeedersList()),
                nullIfEmpty(scope.getDeviceTypesList().stream()
                        .map(DeviceType.ALL::get)
                        .toList()),
                nullIfEmpty(scope.getProgramsList()));
    }

    /** Describes a device as its region sees it. */
    public static DeviceDetails describeDevice(String region, RegionDeviceStatus status) {
        return describeDevice(
                status.getDevice(),
                region,
                status.getIsOwned() ? DeviceDetails.Enrollment.ENROLLED : DeviceDetails.Enrollment.REMOVED,
                status.getDestinationRegion(),
                status);
    }

    public static DeviceDetails describeDevice(
            DeviceRecord device,
            String region,
            DeviceDetails.Enrollment enrollment,
            String destinationRegion,
            @Nullable RegionDeviceStatus status) {
        MeterRange meterRange = MeterRange.fromRecord(device);
        return new DeviceDetails(
                device.getDeviceId(),
                region,
                enrollment,
                Strings.emptyToNull(destinationRegion),
                DeviceType.ALL.get(device.getDeviceType()),
                device.getRatedWatts() / 1e3,
                MeteringKind.ALL.get(device.getMeteringKind()),
                device.getRefreshSeconds(),
                meterRange.minimumWatts() / 1e3,
                meterRange.maximumWatts() / 1e3,
                Strings.emptyToNull(device.getHomeId()),
                Strings.emptyToNull(device.getSubstation()),
                Strings.emptyToNull(device.getFeeder()),
                Strings.emptyToNull(device.getProgram()),
                Strings.emptyToNull(device.getConnector()),
                Strings.emptyToNull(device.getVendorGroup()),
                ExpiryEnforcer.ALL.get(device.getExpiryEnforcer()),
                device.getComfortMinimumTenths() == 0 ? null : device.getComfortMinimumTenths() / 10.0,
                device.getComfortMaximumTenths() == 0 ? null : device.getComfortMaximumTenths() / 10.0,
                device.getKeyGeneration(),
                status == null ? null : describeLiveState(status),
                /* cell= */ null,
                /* destinationCell= */ null);
    }

    /** Describes a restriction as the center knows it. */
    public static Exemption describeRestriction(
            RestrictionRecord origin, List<String> pendingRegions, boolean coversNoDevice) {
        Restriction restriction = origin.getRestriction();
        return describeRestriction(
                restriction, restriction.getDeviceIdsCount(), origin, pendingRegions, coversNoDevice);
    }

    /** Describes a region's {@code restriction}, which needs only the first {@link #MAX_LISTED_ID_COUNT} of its {@code deviceCount} devices. */
    public static Exemption describeRestriction(Restriction restriction, int deviceCount) {
        return describeRestriction(restriction, deviceCount, null, List.of(), /* coversNoDevice= */ false);
    }

    private static Exemption describeRestriction(
            Restriction restriction,
            int deviceCount,
            @Nullable RestrictionRecord origin,
            List<String> pendingRegions,
            boolean coversNoDevice) {
        boolean hasIds = deviceCount + restriction.getHomeIdsCount() > 0;
        return new Exemption(
                restriction.getRestrictionId(),
                restriction.getKind() == RestrictionKind.RESTRICTION_KIND_OPT_OUT
                        ? ExemptionKind.OPT_OUT
                        : ExemptionKind.EXEMPTION,
                Strings.emptyToNull(restriction.getReason()),
                toInstant(restriction.getEndMillis()),
                Strings.emptyToNull(restriction.getEventId()),
                hasIds ? deviceCount : null,
                nullIfEmpty(restriction.getDeviceIdsList().stream()
                        .limit(MAX_LISTED_ID_COUNT)
                        .toList()),
                hasIds ? restriction.getHomeIdsCount() : null,
                nullIfEmpty(restriction.getHomeIdsList().stream()
                        .limit(MAX_LISTED_ID_COUNT)
                        .toList()),
                origin == null ? null : origin.getPrincipal(),
                origin == null ? null : origin.getSite(),
                origin == null ? null : toInstant(origin.getCreatedMillis()),
                nullIfEmpty(pendingRegions),
                coversNoDevice ? true : null);
    }

    /** The identifier follows from {@code site} and {@code requestId}. */
    public static Restriction createRestriction(String site, String requestId, ExemptionRequest request) {
        return Restriction.newBuilder()
                .setRestrictionId(deriveId("x-", site + " " + requestId))
                .setKind(
                        request.kind() == ExemptionKind.OPT_OUT
                                ? RestrictionKind.RESTRICTION_KIND_OPT_OUT
                                : RestrictionKind.RESTRICTION_KIND_EXEMPTION)
                .addAllDeviceIds(request.deviceIds())
                .addAllHomeIds(request.homeIds())
                .setReason(Strings.nullToEmpty(request.reason()))
                .setEndMillis(toEpochMillis(request.until()))
                .setEventId(Strings.nullToEmpty(request.eventId()))
                .build();
    }

    /** Returns {@code prefix} and 64 bits of the SHA-256 of {@code requestId}. */
    public static String deriveId(String prefix, String requestId) {
        return prefix + Hashing.sha256().hashString(requestId, UTF_8).toString().substring(0, 16);
    }

    /** Maps 0, which messages use for "none", to null. */
    public static @Nullable Instant toInstant(long epochMillis) {
        return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis);
    }

    public static long toEpochMillis(@Nullable Instant time) {
        return time == null ? 0 : time.toEpochMilli();
    }

    private static DeviceDetails.Live describeLiveState(RegionDeviceStatus status) {
        return new DeviceDetails.Live(
                status.getEpoch(),
                status.getIndex(),
                status.getIsCurtailment(),
                Strings.emptyToNull(status.getEventId()),
                toInstant(status.getExpiresAtMillis()),
                status.getIsConfirmed(),
                toInstant(status.getLastHeardMillis()),
                status.hasPowerWatts() ? status.getPowerWatts() / 1e3 : null,
                status.getIsOptedOutLocally(),
                status.getRestrictionsList().stream()
                        .map(restriction -> describeRestriction(restriction, restriction.getDeviceIdsCount()))
                        .toList(),
                status.getSeasonEventCount(),
                status.getCommandsList().stream()
                        .map(RegionViews::describeCommand)
                        .toList(),
                status.getFormerRegionsList(),
                toInstant(status.getIsOwned() ? status.getOwnershipStartMillis() : 0),
                status.hasCurtailment() ? describeCurtailment(status.getCurtailment()) : null,
                Strings.emptyToNull(status.getExclusion()),
                status.getIsDisqualified());
    }

    private static DeviceDetails.Curtailment describeCurtailment(DeviceCurtailment curtailment) {
        return new DeviceDetails.Curtailment(
                DeviceDetails.Phase.valueOf(curtailment.getPhase().name().substring("PHASE_".length())),
                curtailment.getEventId(),
                curtailment.getAction(),
                Instant.ofEpochMilli(curtailment.getEndMillis()));
    }

    private static DeviceDetails.Command describeCommand(DeviceCommand command) {
        return new DeviceDetails.Command(
                command.getEpoch(),
                command.getIndex(),
                Instant.ofEpochMilli(command.getTimeMillis()),
                Instant.ofEpochMilli(
                        command.getNotBeforeMillis() == 0 ? command.getTimeMillis() : command.getNotBeforeMillis()),
                command.getEventId(),
                command.getIsCurtailment(),
                AssignmentChange.formatCause(command.getCause()));
    }

    private static RoundStatus describeRound(io.gridshed.server.cell.proto.RoundStatus round) {
        return new RoundStatus(
                round.getRoundNumber(),
                Instant.ofEpochMilli(round.getTimeMillis()),
                round.getEventRevision(),
                round.getEpoch(),
                round.getLogIndex(),
                toMegawatts(round.getMeasurement().getTargetWatts()),
                getShedMw(round.getMeasurement()),
                getMarginMw(round.getMeasurement()),
                getUnobservedMw(round.getMeasurement()),
                round.getAddedCount(),
                round.getReleasedCount());
    }

    private static @Nullable Double getShedMw(RoundMeasurement measurement) {
        return measurement.hasShedWatts() ? toMegawatts(measurement.getShedWatts()) : null;
    }

    private static @Nullable Double getMarginMw(RoundMeasurement measurement) {
        return measurement.hasShedWatts()
                ? toMegawatts(
                        NORMAL_QUANTILE_95 * measurement.getStandardErrorWatts() + measurement.getUnobservedWatts())
                : null;
    }

    private static @Nullable Double getUnobservedMw(RoundMeasurement measurement) {
        return measurement.hasShedWatts() ? toMegawatts(measurement.getUnobservedWatts()) : null;
    }

    private static <T> @Nullable List<T> nullIfEmpty(List<T> values) {
        return values.isEmpty() ? null : values;
    }
}
