package io.gridshed.cell.region;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.Problem;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ClusterHealth;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.EventStatus;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.HomeDetails;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import io.gridshed.server.cell.proto.CellReadRequest;
import io.gridshed.server.cell.proto.CellReadResponse;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.registry.CellSums;
import io.gridshed.server.registry.RegionViews;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One GET request, answered from every cell of the region. A cell that does not answer makes it fail, unless the response can name it. */
final class RegionRead {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

    /** The cells number their events independently, so each page of the region's list needs all of theirs. */
    private static final int MAX_EVENT_PAGE_COUNT = 10;

    private static final Comparator<EventSummary> NEWEST_FIRST = Comparator.comparing(EventSummary::start)
            .thenComparing(EventSummary::eventId)
            .reversed();

    private final RegionCells cells;
    private final Request request;
    private final CellReadRequest relayed;

    RegionRead(RegionCells cells, Route cellRoute, Request request) {
        this.cells = cells;
        this.request = request;
        CellReadRequest.Builder builder = CellReadRequest.newBuilder()
                .setPath(cellRoute.path())
                .setPrincipalJson(
                        Mappers.JSON.valueToTree(request.getPrincipal()).toString());
        PATH_PARAMETER
                .matcher(cellRoute.path())
                .results()
                .forEach(name -> builder.putParameters(
                        name.group(1), createValues(List.of(request.getPathParameter(name.group(1))))));
        cellRoute
                .queryParameters()
                .keySet()
                .forEach(name -> builder.putParameters(name, createValues(request.getQueryParameters(name))));
        relayed = builder.build();
    }

    /** Returns the response of one cell as it is. */
    ByteString readCell(String cell) {
        return getBody(fetchFromAll(List.of(cell), relayed).get(cell));
    }

    ClusterHealth getHealth() {
        Map<String, CellReadResponse> responses = fetchResponses(cells.listCells(), relayed);
        ZoneId timeZone = cells.context().getRegion().timeZone();
        List<ClusterHealth.Region> parts = cells.listCells().stream()
                .map(cell -> {
                    CellReadResponse response = responses.get(cell);
                    ClusterHealth.Region own = response == null
                            ? new ClusterHealth.Region(
                                    cell,
                                    timeZone,
                                    ClusterHealth.CellState.UNREACHABLE,
                                    "It does not answer this node.",
                                    null,
                                    null,
                                    null,
                                    null,
                                    null,
                                    null,
                                    0,
                                    List.of(),
                                    null,
                                    List.of())
                            : parseBody(response, ClusterHealth.class).regions().getFirst();
                    return new ClusterHealth.Region(
                            cells.getRegion(),
                            timeZone,
                            own.state(),
                            own.detail(),
                            own.lastContact(),
                            own.epoch(),
                            own.deviceCount(),
                            own.onlineCount(),
                            own.exemptCount(),
                            own.optedOutCount(),
                            0,
                            List.of(),
                            cell,
                            List.of());
                })
                .toList();
        return new ClusterHealth(cells.context().node().id(), null, List.of(CellSums.sumHealth(parts)));
    }

    EventStatus getEventStatus() {
        Map<String, CellReadResponse> responses = fetchResponses(cells.listCells(), relayed);
        return RegionEvents.sumStatuses(
                parseFound(responses, EventStatus.class), cells.listSilentCells(responses), cells.getCellMap());
    }

    /** A former cell still knows a device that has moved, so its owner's answer has precedence. */
    DeviceDetails getDevice() {
        Map<String, CellReadResponse> responses = fetchResponses(cells.listCells(), relayed);
        DeviceDetails device = Collections.min(
                parseFound(responses, DeviceDetails.class),
                Comparator.comparing((DeviceDetails part) -> part.enrollment() != DeviceDetails.Enrollment.ENROLLED)
                        .thenComparing(part -> part.enrollment() == DeviceDetails.Enrollment.REMOVED)
                        .thenComparing(
                                part -> part.live() == null ? 0 : part.live().epoch(), Comparator.reverseOrder()));
        if (device.enrollment() != DeviceDetails.Enrollment.ENROLLED) {
            checkAnswered(cells.listCells(), responses);
        }
        return device;
    }

    HomeDetails getHome() {
        List<HomeDetails> parts = parseFound(fetchFromAll(cells.listCells(), relayed), HomeDetails.class);
        return new HomeDetails(
                parts.getFirst().homeId(),
                parts.stream().flatMap(part -> part.devices().stream()).toList(),
                parts.getFirst().exemptions() == null
                        ? null
                        : mergeExemptions(parts.stream().flatMap(part -> requireNonNull(part.exemptions()).stream())));
    }

    /** Lists one cell after the other. The cursor is the cell's position, a hyphen and the cell's own cursor. */
    Page<DeviceDetails> listDevices() {
        PageRequest page = request.getPageRequest();
        Matcher cursor = Pattern.compile("(\\d{1,2})-(\\d*)").matcher(requireNonNullElse(page.cursor(), "0-"));
        Checks.checkInput(cursor.matches(), "cursor must be the next_cursor of an earlier response");
        List<String> cellNames = cells.listCells();
        List<DeviceDetails> devices = new ArrayList<>();
        String cellCursor = Strings.emptyToNull(cursor.group(2));
        for (int position = Integer.parseInt(cursor.group(1)); position < cellNames.size(); position++) {
            if (devices.size() == page.limit()) {
                return new Page<>(devices, position + "-");
            }
            Page<DeviceDetails> part = fetchPage(
                    cellNames.get(position),
                    new PageRequest(cellCursor, page.limit() - devices.size()),
                    DeviceDetails.class);
            devices.addAll(part.items());
            if (part.nextCursor() != null) {
                return new Page<>(devices, position + "-" + part.nextCursor());
            }
            cellCursor = null;
        }
        return new Page<>(devices, null);
    }

    /** Every cell lists by identifier, which is also its cursor. */
    Page<Exemption> listExemptions() {
        List<Page<Exemption>> pages = fetchFromAll(cells.listCells(), relayed).values().stream()
                .map(response -> parsePage(response, Exemption.class))
                .toList();
        List<Exemption> merged = mergeExemptions(pages.stream().flatMap(page -> page.items().stream()));
        List<Exemption> items = merged.subList(
                0, Math.min(merged.size(), request.getPageRequest().limit()));
        boolean hasMore = items.size() < merged.size() || pages.stream().anyMatch(page -> page.nextCursor() != null);
        return new Page<>(items, hasMore ? items.getLast().exemptionId() : null);
    }

    /** Lists the latest start first. The cursor is the last event's identifier. */
    Page<EventSummary> listEvents() {
        ListMultimap<String, EventSummary> sharesById = ArrayListMultimap.create();
        for (String cell : cells.listCells()) {
            String cursor = null;
            int pageCount = 0;
            do {
                Checks.checkInput(
                        ++pageCount <= MAX_EVENT_PAGE_COUNT,
                        "region=%s has too many events to sum them. Ask for unfinished_only, or name one of cells=%s as the cell."
                                .formatted(cells.getRegion(), cells.listCells()));
                Page<EventSummary> page =
                        fetchPage(cell, new PageRequest(cursor, PageRequest.MAX_LIMIT), EventSummary.class);
                page.items().forEach(share -> sharesById.put(share.eventId(), share));
                cursor = page.nextCursor();
            } while (cursor != null);
        }
        Map<String, EventSummary> eventsById = Map.copyOf(Maps.transformValues(
                Multimaps.asMap(sharesById), shares -> RegionEvents.sumSummaries(shares, cells.getCellMap())));
        PageRequest page = request.getPageRequest();
        EventSummary last = page.cursor() == null ? null : eventsById.get(page.cursor());
        Checks.checkInput(
                page.cursor() == null || last != null, "cursor names no listed event; read the list from its start");
        return Page.collectPage(
                eventsById.values().stream()
                        .filter(event -> last == null || NEWEST_FIRST.compare(last, event) < 0)
                        .sorted(NEWEST_FIRST),
                page.limit(),
                EventSummary::eventId,
                Function.identity());
    }

    private static List<Exemption> mergeExemptions(Stream<Exemption> parts) {
        return List.copyOf(parts.collect(Collectors.toMap(
                        Exemption::exemptionId, Function.identity(), RegionRead::addParts, TreeMap::new))
                .values());
    }

    private static Exemption addParts(Exemption first, Exemption second) {
        List<String> homeIds = joinIds(first.homeIds(), second.homeIds());
        // A home with devices in both cells counts once, as far as the lists show it.
        int sharedHomeCount = countIds(first.homeIds()) + countIds(second.homeIds()) - homeIds.size();
        return new Exemption(
                        first.exemptionId(),
                        first.kind(),
                        first.reason(),
                        first.until(),
                        first.eventId(),
                        requireNonNullElse(first.deviceCount(), 0) + requireNonNullElse(second.deviceCount(), 0),
                        limitIds(joinIds(first.deviceIds(), second.deviceIds())),
                        requireNonNullElse(first.homeCount(), 0)
                                + requireNonNullElse(second.homeCount(), 0)
                                - sharedHomeCount,
                        limitIds(homeIds),
                        first.principal(),
                        first.site(),
                        first.createdAt(),
                        /* pendingRegions= */ null,
                        /* coversNoDevice= */ null)
                .withPendingRegions(joinIds(first.pendingRegions(), second.pendingRegions()));
    }

    private static List<String> joinIds(@Nullable List<String> first, @Nullable List<String> second) {
        return Stream.of(first, second)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static int countIds(@Nullable List<String> ids) {
        return ids == null ? 0 : ids.size();
    }

    /** Returns null for no identifiers, so that the field is absent as in one cell's response. */
    private static @Nullable List<String> limitIds(List<String> ids) {
        return ids.isEmpty() ? null : ids.subList(0, Math.min(ids.size(), RegionViews.MAX_LISTED_ID_COUNT));
    }

    private <T> Page<T> fetchPage(String cell, PageRequest page, Class<T> itemType) {
        CellReadRequest pageRequest = relayed.toBuilder()
                .putParameters(
                        "cursor",
                        createValues(Optional.ofNullable(page.cursor()).stream().toList()))
                .putParameters("limit", createValues(List.of(Integer.toString(page.limit()))))
                .build();
        return parsePage(fetchFromAll(List.of(cell), pageRequest).get(cell), itemType);
    }

    private Map<String, CellReadResponse> fetchResponses(List<String> calledCells, CellReadRequest cellRequest) {
        return cells.callCells(calledCells, TIMEOUT, stub -> stub.readCell(cellRequest));
    }

    private Map<String, CellReadResponse> fetchFromAll(List<String> calledCells, CellReadRequest cellRequest) {
        Map<String, CellReadResponse> responses = fetchResponses(calledCells, cellRequest);
        checkAnswered(calledCells, responses);
        return responses;
    }

    private void checkAnswered(List<String> calledCells, Map<String, CellReadResponse> responses) {
        List<String> silentCells = calledCells.stream()
                .filter(cell -> !responses.containsKey(cell))
                .toList();
        if (!silentCells.isEmpty()) {
            throw ProblemType.UNAVAILABLE.createException(
                    "cells=%s of region=%s do not answer. To read one of cells=%s alone, name it as the cell."
                            .formatted(silentCells, cells.getRegion(), cells.listCells()));
        }
    }

    /** Returns the bodies of the cells that have the subject, and fails if none has. */
    private <T> List<T> parseFound(Map<String, CellReadResponse> responses, Class<T> type) {
        List<T> found = responses.values().stream()
                .filter(response ->
                        !response.hasProblemJson() || !parseProblem(response).hasType(ProblemType.NOT_FOUND))
                .map(response -> parseBody(response, type))
                .toList();
        if (found.isEmpty()) {
            checkAnswered(cells.listCells(), responses);
            throw ProblemType.NOT_FOUND.createException(
                    parseProblem(responses.values().iterator().next())
                            .detail()
                            .replaceFirst("^region=\\S+", "region=" + cells.getRegion()));
        }
        return found;
    }

    private static <T> T parseBody(CellReadResponse response, Class<T> type) {
        return RegionCells.parseJson(getBody(response).toStringUtf8(), type);
    }

    private static <T> Page<T> parsePage(@Nullable CellReadResponse response, Class<T> itemType) {
        Page<?> page = (Page<?>) RegionCells.parseJson(getBody(response).toStringUtf8(), Page.getType(itemType));
        return new Page<>(page.items().stream().map(itemType::cast).toList(), page.nextCursor());
    }

    private static ByteString getBody(@Nullable CellReadResponse response) {
        if (requireNonNull(response).hasProblemJson()) {
            throw new ProblemException(parseProblem(response));
        }
        return response.getBodyJson();
    }

    private static Problem parseProblem(CellReadResponse response) {
        return RegionCells.parseJson(response.getProblemJson(), Problem.class);
    }

    private static CellReadRequest.Values createValues(List<String> values) {
        return CellReadRequest.Values.newBuilder().addAllValues(values).build();
    }
}
