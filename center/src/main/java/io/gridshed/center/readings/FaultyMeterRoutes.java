package io.gridshed.center.readings;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.files.readings.FaultyMeter;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.readings.proto.FaultyMeterList;
import io.gridshed.server.readings.proto.FaultyMeterRequest;
import io.gridshed.server.readings.proto.MeterServiceGrpc;
import io.gridshed.settlement.readings.MeterDiagnosis;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lists the faulty meters of one region after another. */
final class FaultyMeterRoutes {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HEDGE_DELAY = Duration.ofSeconds(1);

    /** A cursor is the region's index times this, plus the device's index. */
    private static final long CURSORS_PER_REGION = 1_000_000_000;

    private final NodeContext context;

    private record ListedMeter(long cursor, FaultyMeter meter) {}

    FaultyMeterRoutes(NodeContext context) {
        this.context = context;
    }

    Route createRoute() {
        return Route.defineRoute(
                        "GET", FaultyMeter.PATH, Permission.READ_DEVICES, "List the devices whose meters appear faulty")
                .addQueryParameter("region", "Only this region. Without it, every region must be reachable.")
                .respondWithPage(
                        FaultyMeter.class,
                        request -> listMeters(
                                request.getPageRequest(),
                                request.findQueryParameter("region")
                                        .map(context.config().getCellMap()::listCells)));
    }

    private Page<FaultyMeter> listMeters(PageRequest page, Optional<List<String>> onlyCells) {
        CellMap cellMap = context.config().getCellMap();
        List<String> regions = cellMap.listCells();
        List<ListedMeter> meters = new ArrayList<>();
        long firstCursor = Math.min(page.getNumericCursor(-1), regions.size() * CURSORS_PER_REGION) + 1;
        for (int index = (int) (firstCursor / CURSORS_PER_REGION);
                index < regions.size() && meters.size() <= page.limit();
                index++) {
            String region = regions.get(index);
            if (onlyCells.orElse(regions).contains(region)) {
                long regionCursor = index * CURSORS_PER_REGION;
                int firstDeviceIndex = (int) Math.max(0, firstCursor - regionCursor);
                for (FaultyMeterList.Meter meter : fetchMeters(region, firstDeviceIndex, page.limit() + 1)) {
                    meters.add(new ListedMeter(
                            regionCursor + meter.getDeviceIndex(),
                            new FaultyMeter(
                                    meter.getDeviceId(),
                                    cellMap.getRegion(region),
                                    MeterDiagnosis.ALL.get(meter.getDiagnosis()),
                                    meter.getIsDisqualified())));
                }
            }
        }
        return Page.collectPage(
                meters.stream(), page.limit(), meter -> Long.toString(meter.cursor()), ListedMeter::meter);
    }

    private List<FaultyMeterList.Meter> fetchMeters(String region, int firstDeviceIndex, int limit) {
        var request = FaultyMeterRequest.newBuilder()
                .setFirstDeviceIndex(firstDeviceIndex)
                .setLimit(limit)
                .build();
        return context.channels()
                .getSiteClient(region)
                .callSite(
                        CALL_TIMEOUT,
                        HEDGE_DELAY,
                        channel -> MeterServiceGrpc.newBlockingStub(channel).listFaultyMeters(request))
                .getMetersList();
    }
}
