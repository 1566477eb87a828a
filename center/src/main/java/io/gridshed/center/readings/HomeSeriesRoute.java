package io.gridshed.center.readings;

import com.google.common.collect.Comparators;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.readings.ReadingFileReport;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.HomeSeries;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.readings.proto.HomeSeriesReply;
import io.gridshed.server.readings.proto.HomeSeriesRequest;
import io.gridshed.settlement.premises.PremisesGrid;
import io.gridshed.settlement.readings.ReadingFlags;
import io.gridshed.settlement.readings.ReadingGrid;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Returns the readings of a home's premises meters from the regions that store them. */
record HomeSeriesRoute(NodeContext context, Supplier<CenterState> currentState) {
    /** 7 days of 15 minutes. */
    private static final int DEFAULT_INTERVAL_COUNT = 672;
    /** 100 days of 15 minutes. */
    private static final int MAX_INTERVAL_COUNT = 9600;

    Route createRoute() {
        return Route.defineRoute(
                        "GET",
                        ReadingFileReport.IMPORT_PATH,
                        Permission.READ_READINGS,
                        "Get the readings of a home's premises meters")
                .addQueryParameter("home_id", "The home. Required.")
                .addQueryParameter(
                        "start",
                        "A time with a UTC offset, at most 100 days before the end. The default is 7 days before.")
                .addQueryParameter("end", "A time with a UTC offset. The default is now.")
                .addQueryParameter("region", "Read only this region or cell. With readings_index, it names the cell.")
                .addQueryParameter(
                        "readings_index", "Read as of this index of that cell's readings log, as a result names it.")
                .respondWithJson(HomeSeries.class, this::getSeries);
    }

    private HomeSeries getSeries(Request request) {
        String homeId =
                Checks.normalizeName(request.findQueryParameter("home_id").orElse(""));
        Checks.checkInput(!homeId.isEmpty(), "home_id is required");
        ReadingGrid grid = PremisesGrid.createGrid(context.config().readingIntervalS());
        Instant end = findTime(request, "end")
                .orElseGet(() -> Instant.ofEpochMilli(context.timeSource().getEpochMillis()));
        Instant start = findTime(request, "start")
                .orElseGet(() -> end.minusMillis(grid.getStartMillis(DEFAULT_INTERVAL_COUNT)));
        Instant earliestStart = end.minusMillis(grid.getStartMillis(MAX_INTERVAL_COUNT));
        Checks.checkInput(
                start.isBefore(end) && !start.isBefore(earliestStart),
                "start=%s must be from %s to before end=%s".formatted(start, earliestStart, end));
        CenterState state = currentState.get();
        if (state.getMeters().listHomePeriods(homeId).isEmpty()) {
            throw ProblemType.NOT_FOUND.createException(
                    "home_id='%s' has no premises meter".formatted(InvalidInputException.truncateValue(homeId)));
        }
        HomeRegions.Owners owners = new HomeRegions(
                        state.getDirectory(),
                        state.getHomeHistory(),
                        context.config().getCellNames())
                .findOwners(homeId);

        var query = HomeSeriesRequest.newBuilder()
                .setHomeId(homeId)
                .setStartMillis(start.toEpochMilli())
                .setEndMillis(end.toEpochMilli())
                .setReadingsIndex(request.findIntegerQueryParameter("readings_index", 1, Long.MAX_VALUE)
                        .orElse(0L))
                .build();
        List<String> regions = request.findQueryParameter("region")
                .map(name -> selectCells(name, query, owners))
                .orElseGet(owners::regions);
        Checks.checkInput(
                query.getReadingsIndex() == 0 || regions.size() == 1,
                "readings_index needs a region, one of " + regions);
        Map<String, Long> indexByRegion = new TreeMap<>();
        // Of the regions that have an interval, the settling one counts, or else the first.
        Set<HomeSeries.HomeReading> readings = new TreeSet<>(Comparator.comparing(HomeSeries.HomeReading::intervalStart)
                .thenComparing(HomeSeries.HomeReading::meterId));
        for (String region : regions) {
            HomeSeriesReply reply = PremisesDelivery.callRegion(context, region, stub -> stub.readHome(query));
            indexByRegion.put(region, reply.getReadingsIndex());
            reply.getRowsList().stream()
                    .filter(row -> row.getStartMillis() >= query.getStartMillis())
                    .map(HomeSeriesRoute::convertRow)
                    .forEach(reading -> {
                        if (region.equals(owners.findSettlingRegion(
                                reading.intervalStart().toEpochMilli()))) {
                            readings.remove(reading);
                        }
                        readings.add(reading);
                    });
        }
        long importWh =
                readings.stream().mapToLong(HomeSeries.HomeReading::importWh).sum();
        long exportWh =
                readings.stream().mapToLong(HomeSeries.HomeReading::exportWh).sum();
        return new HomeSeries(
                homeId, start, end, indexByRegion, importWh, exportWh, importWh - exportWh, List.copyOf(readings));
    }

    /** An index belongs to one log, so with one {@code name} is that of a cell, as in a result's manifest. */
    private List<String> selectCells(String name, HomeSeriesRequest query, HomeRegions.Owners owners) {
        CellMap cellMap = context.config().getCellMap();
        if (query.getReadingsIndex() != 0 || !cellMap.isSplit(name)) {
            return List.of(cellMap.requireCell(name));
        }
        List<String> owningCells = owners.regions().stream()
                .filter(cellMap.listCells(name)::contains)
                .toList();
        return owningCells.isEmpty() ? cellMap.listCells(name) : owningCells;
    }

    private static HomeSeries.HomeReading convertRow(HomeSeriesReply.Row row) {
        return new HomeSeries.HomeReading(
                row.getMeterId(),
                Instant.ofEpochMilli(row.getStartMillis()),
                row.getIntervalSeconds(),
                row.getImportWattHours(),
                row.getExportWattHours(),
                row.getImportWattHours() - row.getExportWattHours(),
                (row.getFlags() & ReadingFlags.CORRECTED) != 0
                        ? "corrected"
                        : (row.getFlags() & ReadingFlags.ESTIMATED) != 0 ? "estimated" : "actual",
                row.getRevision());
    }

    private static Optional<Instant> findTime(Request request, String name) {
        return request.findQueryParameter(name).map(text -> {
            try {
                return Comparators.max(
                        Instant.EPOCH,
                        Comparators.min(Timestamps.parseTimestamp(text, /* zone= */ null), Checks.MAX_TIME));
            } catch (IllegalArgumentException e) {
                throw new InvalidInputException(
                        "%s='%s' %s".formatted(name, InvalidInputException.truncateValue(text), e.getMessage()));
            }
        });
    }
}
