package io.gridshed.center.markets;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.center.results.CenterResults;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.centerstate.HomeHistory;
import io.gridshed.centerstate.ResourceTable;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.markets.Market;
import io.gridshed.client.markets.MarketResource;
import io.gridshed.client.markets.MarketSettlement;
import io.gridshed.client.markets.ResourceRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.markets.ResourceChange;
import io.gridshed.proto.markets.ResourceTerms;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.registry.device.DeviceField;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.results.CellResultsClient;
import io.gridshed.server.results.proto.MemberHomes;
import io.gridshed.server.results.proto.SummedLoadRequest;
import io.gridshed.settlement.results.CellPart;
import io.gridshed.settlement.results.EventManifest;
import io.gridshed.settlement.results.ResourceHomes;
import io.gridshed.settlement.results.ResultVersion;
import io.gridshed.settlement.results.SummedLoad;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.SettlementMethod;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Changes resources, and computes and signs their performance. Thread-safe. */
public final class MarketService {
    private final NodeContext context;
    private final CenterReplica replica;
    private final CenterResults results;
    private final RequestRunner runner;

    public MarketService(NodeContext context, CenterReplica replica, CenterResults results) {
        this.context = context;
        this.replica = replica;
        this.results = results;
        runner = new RequestRunner(replica);
    }

    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "POST",
                                MarketResource.PATH,
                                Permission.ADMINISTER,
                                "Set a market resource and its members from a date on")
                        .acceptJson(ResourceRequest.class)
                        .respondWithJson(
                                OperationResponse.class,
                                request -> changeResource(
                                        Caller.fromRequest(request), request.readJson(ResourceRequest.class))),
                Route.defineRoute(
                                "GET",
                                MarketResource.PATH,
                                Permission.READ_EVENTS,
                                "List the dated terms of all market resources")
                        .respondWithPage(
                                MarketResource.class,
                                request -> request.getPageRequest()
                                        .readList(getResources().listTerms(), MarketService::describeTerms)),
                Route.defineRoute(
                                "GET",
                                MarketResource.MEMBERS_PATH,
                                Permission.READ_DEVICES,
                                "Export the homes of a market resource")
                        .respondWithStream(
                                MediaTypes.CSV,
                                (request, output) -> exportMembers(request.getPathParameter("name"), output)),
                Route.defineRoute(
                                "GET",
                                MarketSettlement.PATH,
                                Permission.READ_READINGS,
                                "Compute and sign the performance of a market's resources")
                        .respondWithJson(
                                SignedManifest.class,
                                request -> signSettlement(
                                        request.getPathParameter("event_id"),
                                        parseMarket(request.getPathParameter("market")))));
    }

    private OperationResponse changeResource(Caller caller, ResourceRequest request) {
        MarketResource resource = request.resource();
        long startMillis = resource.from() == null
                ? replica.getEpochMillis()
                : resource.from().toEpochMilli();
        ResourceTable resources = getResources();
        checkHomes(request, resources, startMillis);
        if (Boolean.TRUE.equals(request.dryRun())) {
            return new OperationResponse(
                    Outcome.ACKNOWLEDGED,
                    caller.requestId(),
                    "A dry run changes nothing.",
                    null,
                    null,
                    List.of(),
                    List.of(),
                    List.of());
        }
        ResourceTerms.Builder terms =
                ResourceTerms.newBuilder().setResource(resource.name()).setStartMillis(startMillis);
        // Only another market resets the method.
        Optional.ofNullable(resource.market())
                .filter(market -> resource.method() != null
                        || resources.listTermsInForce(startMillis).stream()
                                .noneMatch(inForce -> inForce.getResource().equals(resource.name())
                                        && inForce.getMarket().equals(market.toString())))
                .ifPresent(market -> terms.setMarket(market.toString())
                        .setMethod(requireNonNullElse(
                                        resource.method(), market.getMethods().getFirst())
                                .toString()));
        Optional.ofNullable(resource.zone()).ifPresent(terms::setZone);
        Optional.ofNullable(resource.lossFactor())
                .map(MarketService::convertToMillionths)
                .ifPresent(terms::setLossFactorMillionths);
        Optional.ofNullable(resource.commitmentMw())
                .map(MarketService::convertToMillionths)
                .ifPresent(terms::setCommitmentWatts);
        Optional.ofNullable(resource.source())
                .ifPresent(source -> terms.setIsPremisesSource(source == MeterSource.PREMISES));
        ResourceChange.Builder change = ResourceChange.newBuilder()
                .setTerms(terms)
                .addAllAddedHomeIds(requireNonNull(request.addHomeIds()))
                .addAllRemovedHomeIds(requireNonNull(request.removeHomeIds()));
        return runner.acknowledgeWhenArchived(runner.commitRequest(
                caller, "put_resource", request, operation -> operation.setChangeResource(change)));
    }

    private void checkHomes(ResourceRequest request, ResourceTable resources, long startMillis) {
        List<String> removedHomeIds = requireNonNull(request.removeHomeIds());
        List<String> unknownHomeIds = replica.readCurrentState(CenterState::getDirectory)
                .matchLabels(
                        DeviceField.HOME,
                        Stream.concat(
                                        requireNonNull(request.addHomeIds()).stream(),
                                        removedHomeIds.stream()
                                                .filter(homeId -> !resources.hasMembershipHistory(homeId)))
                                .toList())
                .unknownLabels();
        Checks.checkInput(
                unknownHomeIds.isEmpty(), "No enrolled device has home_id=" + Iterables.getFirst(unknownHomeIds, ""));
        for (String homeId : removedHomeIds) {
            resources
                    .findLaterJoin(homeId, request.resource().name(), startMillis)
                    .ifPresent(joinTime -> {
                        throw new InvalidInputException(
                                "home_id=%s joins the resource only at %s; remove it from that time"
                                        .formatted(homeId, joinTime));
                    });
        }
    }

    private void exportMembers(String name, OutputStream output) throws IOException {
        ResourceTable resources = getResources();
        if (resources.listTerms().stream()
                .noneMatch(terms -> terms.getResource().equals(name))) {
            throw ProblemType.NOT_FOUND.createException("resource=" + name + " does not exist");
        }
        try (var csv = new CsvWriter(output, List.of("home_id"))) {
            for (String homeId : resources.listMembers(replica.getEpochMillis()).get(name)) {
                csv.addText(homeId).endRow();
            }
        }
    }

    private SignedManifest signSettlement(String eventId, Market market) throws IOException {
        EventRecord event = replica.readCurrentState(state -> state.getEvents().findEvent(eventId))
                .orElseThrow(() -> ProblemType.NOT_FOUND.createException("event_id=" + eventId + " does not exist"));
        ResultVersion result = Iterables.getLast(results.getVersions(eventId), null);
        if (result == null) {
            throw ProblemType.REFUSED.createException("event_id=" + eventId + " has no result yet");
        }
        ResourceTable resources = getResources();
        ListMultimap<String, String> members = resources.listMembers(event.getStartMillis());
        List<MarketSettlement.Performance> performances = resources.listTermsInForce(event.getStartMillis()).stream()
                .map(MarketService::describeTerms)
                .filter(resource -> resource.market() == market)
                .map(resource -> measureResource(event, resource, members.get(resource.name())))
                .toList();
        if (performances.isEmpty()) {
            throw ProblemType.REFUSED.createException(
                    "market=%s had no resource at the start of event_id=%s".formatted(market, eventId));
        }
        EventManifest manifest = result.event().manifest();
        var settlement = new MarketSettlement(
                eventId,
                market,
                Instant.ofEpochMilli(replica.getEpochMillis()),
                new MarketSettlement.CustomerResult(
                        manifest.version(),
                        result.event().hash(),
                        manifest.totals().shedWh()),
                performances);
        return SignedManifest.signDocument(
                Mappers.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(settlement) + "\n",
                context.secrets().readResultsKey(ClusterConfig.CENTER));
    }

    private MarketSettlement.Performance measureResource(
            EventRecord event, MarketResource resource, List<String> homeIds) {
        DeviceDirectory directory = replica.readState(CenterState::getDirectory);
        HomeHistory history = replica.readState(CenterState::getHomeHistory);
        boolean isPremises = resource.source() == MeterSource.PREMISES;
        Set<String> regions = new TreeSet<>(event.getSharesMap().keySet());
        Map<String, Map<List<TimeRange>, MemberHomes.Builder>> membersByRegion =
                Maps.toMap(regions, _ -> new LinkedHashMap<>());
        int deviceCount = 0;
        List<String> splitHomeIds = new ArrayList<>();
        Range<Long> period =
                Range.closedOpen(event.getStartMillis(), Math.max(event.getStartMillis(), event.getEndMillis()));
        for (String homeId : homeIds) {
            Map<Integer, RangeSet<Long>> memberships = history.findMemberships(homeId);
            int count = (int) memberships.values().stream()
                    .filter(times -> times.contains(event.getStartMillis()))
                    .count();
            deviceCount += isPremises ? Math.min(1, count) : count;
            var meterRegions = new MeterRegions(regions);
            if (isPremises) {
                memberships.forEach(
                        (index, times) -> meterRegions.addDevice(times, directory.getOwnershipPeriods(index)));
            }
            if (meterRegions.isSplit(period)) {
                splitHomeIds.add(homeId);
            }
            long homeHash = ResourceHomes.hashHomeId(homeId);
            membersByRegion.forEach((region, members) -> members.computeIfAbsent(
                            meterRegions.listExcludedTimes(region),
                            times -> MemberHomes.newBuilder().addAllExcludedTimes(times))
                    .addHomeHashes(homeHash));
        }
        Map<String, SummedLoad> loads = Maps.toMap(regions, region -> {
            SummedLoadRequest.Builder request = SummedLoadRequest.newBuilder()
                    .setEventId(event.getEventId())
                    .setMethod(
                            new SettlementMethod(requireNonNull(resource.source()), requireNonNull(resource.method()))
                                    .toString())
                    .setFloorsExports(
                            isPremises && requireNonNull(resource.market()).floorsExports());
            requireNonNull(membersByRegion.get(region)).values().forEach(request::addMembers);
            return CellResultsClient.connectToRegion(context, region).computeSummedLoad(request.build());
        });
        Hasher membersHash = Hashing.sha256().newHasher();
        homeIds.forEach(homeId -> membersHash.putString(homeId + "\n", UTF_8));
        return new MarketSettlement.Performance(
                resource,
                homeIds.size(),
                membersHash.hash().toString(),
                deviceCount,
                qualifyCells(loads),
                HourlyPerformance.computeHours(resource, loads.values()),
                splitHomeIds.isEmpty() ? null : splitHomeIds);
    }

    /** Each cell selects its own baseline days, so the loads of a region's cells stay apart. */
    private Map<String, SummedLoad> qualifyCells(Map<String, SummedLoad> loadsByCell) {
        CellMap cellMap = replica.getCellMap();
        Map<String, SummedLoad> loads = new TreeMap<>();
        loadsByCell.forEach((cell, load) ->
                loads.put(CellPart.formatQualifiedName(cellMap.getRegion(cell), cellMap.findVisibleName(cell)), load));
        return loads;
    }

    private ResourceTable getResources() {
        return replica.readCurrentState(CenterState::getResources);
    }

    private static MarketResource describeTerms(ResourceTerms terms) {
        return new MarketResource(
                terms.getResource(),
                Instant.ofEpochMilli(terms.getStartMillis()),
                parseMarket(terms.getMarket()),
                Strings.emptyToNull(terms.getZone()),
                BaselineMethod.parseName(terms.getMethod()),
                terms.hasLossFactorMillionths()
                        ? BigDecimal.valueOf(terms.getLossFactorMillionths(), MarketResource.SCALE)
                        : BigDecimal.ONE,
                BigDecimal.valueOf(terms.getCommitmentWatts(), MarketResource.SCALE),
                terms.getIsPremisesSource() ? MeterSource.PREMISES : MeterSource.DEVICES);
    }

    private static Market parseMarket(String name) {
        return Arrays.stream(Market.values())
                .filter(market -> market.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(
                        "market='%s' is not one of %s".formatted(name, List.of(Market.values()))));
    }

    private static long convertToMillionths(BigDecimal value) {
        return value.movePointRight(MarketResource.SCALE).longValueExact();
    }
}
