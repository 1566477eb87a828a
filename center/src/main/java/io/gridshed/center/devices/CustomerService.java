package io.gridshed.center.devices;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.gridshed.center.exemptions.ExemptionService;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.RestrictionKind;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.server.registry.RegistryReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a customer's app may do for one home. Nothing here reads or removes an exemption. */
public record CustomerService(CenterReplica replica, RegistryReader registry, ExemptionService exemptions) {
    private static final String HOME_PATH = "/v1/homes/{home_id}";

    /** Each device takes a call to its region. */
    private static final int MAX_HOME_DEVICE_COUNT = 100;

    /** The curtailments of a home's devices, newest first. Some are missing, and {@code isComplete} is false, while a region is cut off. */
    public record HomeEvents(List<Participation> items, boolean isComplete) {}

    /** One device's curtailment. A future {@code end} is the planned one. */
    public record Participation(
            String eventId,
            String deviceId,
            DeviceType deviceType,
            Instant start,
            @Nullable Instant end) {}

    /** Without either field, the opt-out holds until it is removed. */
    public record OptOutRequest(
            @Nullable String eventId, @Nullable Instant until) {}

    /** The opt-outs in force for any device of a home. */
    public record OptOuts(List<OptOut> items) {}

    /** Only the principal that added an opt-out can remove it here. */
    public record OptOut(
            String exemptionId,
            @Nullable String eventId,
            @Nullable Instant until,
            boolean isRemovable) {}

    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "GET",
                                HOME_PATH + "/events",
                                Permission.SERVE_CUSTOMERS,
                                "List a home's past, present and commanded curtailments")
                        .respondWithJson(HomeEvents.class, request -> listEvents(getHomeId(request))),
                Route.defineRoute("GET", HOME_PATH + "/opt-outs", Permission.SERVE_CUSTOMERS, "List a home's opt-outs")
                        .respondWithJson(OptOuts.class, this::listOptOuts),
                Route.defineRoute("POST", HOME_PATH + "/opt-outs", Permission.SERVE_CUSTOMERS, "Opt a home out")
                        .acceptJson(OptOutRequest.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> addOptOut(request, request.readJson(OptOutRequest.class))),
                Route.defineRoute(
                                "DELETE",
                                HOME_PATH + "/opt-outs/{exemption_id}",
                                Permission.SERVE_CUSTOMERS,
                                "Remove an opt-out that the caller added")
                        .respondWithJson(OperationResponse.class, this::removeOptOut));
    }

    private HomeEvents listEvents(String homeId) {
        Map<String, RangeSet<Long>> memberships = findMemberships(homeId);
        List<DeviceDetails> devices = memberships.keySet().stream()
                .gather(Gatherers.mapConcurrent(MAX_HOME_DEVICE_COUNT, registry::getDevice))
                .toList();
        return new HomeEvents(
                devices.stream()
                        .flatMap(device -> listParticipations(device).stream()
                                .flatMap(participation -> clipParticipation(
                                        participation, requireNonNull(memberships.get(device.deviceId())))))
                        .sorted(Comparator.comparing(Participation::start).reversed())
                        .toList(),
                devices.stream()
                        .allMatch(device -> device.live() != null
                                && device.live().missingHistoryRegions().isEmpty()));
    }

    /** Returns, by device that is still enrolled, the times at which it was in the home. */
    private Map<String, RangeSet<Long>> findMemberships(String homeId) {
        var _ = listDeviceIds(homeId);
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        Map<String, RangeSet<Long>> memberships = new LinkedHashMap<>();
        replica.readState(CenterState::getHomeHistory).findMemberships(homeId).forEach((index, times) -> {
            if (!directory.getFinalRegion(index).isEmpty()) {
                memberships.put(directory.getDeviceId(index), times);
            }
        });
        return memberships;
    }

    /** Returns the parts of {@code participation} within {@code times}. The rest is another household's. */
    private static Stream<Participation> clipParticipation(Participation participation, RangeSet<Long> times) {
        long startMillis = participation.start().toEpochMilli();
        Instant end = participation.end();
        return times
                .subRangeSet(
                        end == null
                                ? Range.atLeast(startMillis)
                                : Range.closedOpen(startMillis, Math.max(startMillis, end.toEpochMilli())))
                .asRanges()
                .stream()
                .map(part -> new Participation(
                        participation.eventId(),
                        participation.deviceId(),
                        participation.deviceType(),
                        Instant.ofEpochMilli(part.lowerEndpoint()),
                        part.hasUpperBound() ? Instant.ofEpochMilli(part.upperEndpoint()) : null));
    }

    /** Joins the successive curtail commands of one event. A curtailment that was released before its start is left out. */
    private static List<Participation> listParticipations(DeviceDetails device) {
        DeviceDetails.Live live = device.live();
        if (live == null) {
            return List.of();
        }
        List<Participation> participations = new ArrayList<>();
        DeviceDetails.Command open = null;
        for (DeviceDetails.Command command : live.commands()) {
            boolean isContinued =
                    open != null && command.isCurtailment() && command.eventId().equals(open.eventId());
            if (open != null && !isContinued && command.start().isAfter(open.start())) {
                participations.add(new Participation(
                        open.eventId(), device.deviceId(), device.deviceType(), open.start(), command.start()));
            }
            if (open == null || !isContinued || command.time().isBefore(open.start())) {
                open = command.isCurtailment() ? command : null;
            }
        }
        if (open != null) {
            participations.add(new Participation(
                    open.eventId(),
                    device.deviceId(),
                    device.deviceType(),
                    open.start(),
                    live.curtailment() == null ? null : live.curtailment().until()));
        }
        return participations;
    }

    private OptOuts listOptOuts(Request request) {
        List<String> deviceIds = listDeviceIds(getHomeId(request));
        long nowMillis = replica.getEarliestEpochMillis();
        List<Restriction> restrictions = replica.readState(state -> state.getDirectory().findDevices(deviceIds).stream()
                .boxed()
                .flatMap(index -> state.getRestrictions().listDeviceRestrictions(index, nowMillis).stream())
                .toList());
        return new OptOuts(restrictions.stream()
                .filter(restriction -> restriction.getKind() == RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .map(restriction -> new OptOut(
                        restriction.getRestrictionId(),
                        Strings.emptyToNull(restriction.getEventId()),
                        RegionViews.toInstant(restriction.getEndMillis()),
                        isOwnOptOut(request, restriction.getRestrictionId())))
                .distinct()
                .toList());
    }

    private OperationResponse addOptOut(Request request, OptOutRequest optOut) {
        return exemptions.addExemption(
                Caller.fromRequest(request),
                new ExemptionRequest(
                        ExemptionKind.OPT_OUT,
                        null,
                        List.of(getHomeId(request)),
                        null,
                        optOut.until(),
                        optOut.eventId()));
    }

    /** Any other identifier gets the answer of an unknown one, so that it confirms no exemption. */
    private OperationResponse removeOptOut(Request request) {
        String exemptionId = request.getPathParameter("exemption_id");
        replica.awaitBarrier();
        if (!isOwnOptOut(request, exemptionId)) {
            throw ProblemType.NOT_FOUND.createException(
                    "The caller has added no such opt-out for home_id=" + getHomeId(request));
        }
        return exemptions.removeExemption(Caller.fromRequest(request), exemptionId);
    }

    private boolean isOwnOptOut(Request request, String exemptionId) {
        return replica.readState(state -> state.getRestrictions().findRestriction(exemptionId))
                .filter(record -> record.getRestriction().getKind() == RestrictionKind.RESTRICTION_KIND_OPT_OUT
                        && record.getPrincipal().equals(request.getPrincipal().name())
                        && (record.getIsRemoved()
                                || record.getRestriction().getHomeIdsList().contains(getHomeId(request))))
                .isPresent();
    }

    private List<String> listDeviceIds(String homeId) {
        List<String> deviceIds = registry.listHomeDeviceIds(homeId);
        if (deviceIds.isEmpty()) {
            throw ProblemType.NOT_FOUND.createException("Unknown home_id: " + homeId);
        }
        Checks.checkInput(
                deviceIds.size() <= MAX_HOME_DEVICE_COUNT,
                "home_id=%s has more than %d devices".formatted(homeId, MAX_HOME_DEVICE_COUNT));
        return deviceIds;
    }

    private static String getHomeId(Request request) {
        return Checks.normalizeName(request.getPathParameter("home_id"));
    }
}
