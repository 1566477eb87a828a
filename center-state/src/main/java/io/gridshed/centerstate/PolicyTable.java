package io.gridshed.centerstate;

import io.gridshed.cellstate.FeederLimitStore;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.Program;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.RevokeTokens;
import io.gridshed.proto.cell.TopologyRecord;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.MappingRecord;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.proto.center.UpdateProgram;
import io.gridshed.proto.forecast.WeatherImport;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The topology, programs, feeder limits, tokens and column mappings, which apply to every region alike. */
public final class PolicyTable {
    private final CellTable cells;
    private final Outbox outbox;
    private final Map<String, Program> programs = new TreeMap<>();
    private final Map<String, TokenRecord> tokens = new TreeMap<>();

    private final Map<String, MappingRecord> mappings = new TreeMap<>();
    private final FeederLimitStore feederLimits = new FeederLimitStore();
    private TopologyRecord topology = TopologyRecord.getDefaultInstance();

    PolicyTable(CellTable cells, Outbox outbox) {
        this.cells = cells;
        this.outbox = outbox;
    }

    /** Returns the programs, ordered by name. */
    public List<Program> listPrograms() {
        return List.copyOf(programs.values());
    }

    /** Returns the tokens that were issued or revoked through the log, ordered by identifier. */
    public List<TokenRecord> listTokens() {
        return List.copyOf(tokens.values());
    }

    /** Returns the column mappings, ordered by name. */
    public List<MappingRecord> listMappings() {
        return List.copyOf(mappings.values());
    }

    Decision putMapping(MappingRecord mapping) {
        mappings.compute(mapping.getName(), (_, _) -> mapping.getJson().isEmpty() ? null : mapping);
        return Decision.getDefaultInstance();
    }

    public TopologyRecord getTopology() {
        return topology;
    }

    Decision changeTopology(String requestId, TopologyRecord newTopology) {
        if (newTopology.getVersion() <= topology.getVersion() && !newTopology.equals(topology)) {
            return Decisions.refuseAsConflict("The cluster already has topology_version=" + topology.getVersion()
                    + ". Copy it, with the regions and nodes of 'gridshed cluster topology', into cluster.yaml first.");
        }
        putTopology(newTopology);
        cells.getRegions().forEach(region -> sendTopology(region, requestId));
        return Decisions.acceptForRegions(cells.getRegions());
    }

    void putTopology(TopologyRecord newTopology) {
        topology = newTopology;
    }

    private void sendTopology(String region, String requestId) {
        if (topology.getVersion() > 0) {
            outbox.addChange(region, requestId, RegistryChange.newBuilder().setPutTopology(topology));
        }
    }

    public Optional<TokenRecord> findToken(String tokenId) {
        return Optional.ofNullable(tokens.get(tokenId));
    }

    Decision defineProgram(String requestId, Program program) {
        putProgram(program);
        cells.getRegions().forEach(region -> sendProgram(region, requestId, program));
        return Decisions.acceptForRegions(cells.getRegions());
    }

    /** Merges in log order, so that concurrent updates of different limits all take effect. */
    Decision updateProgram(String requestId, UpdateProgram update) {
        Program.Builder program = programs.getOrDefault(update.getName(), Program.getDefaultInstance()).toBuilder()
                .setName(update.getName());
        if (update.hasMaxEventsPerSeason()) {
            program.setMaxEventsPerSeason(update.getMaxEventsPerSeason());
        }
        if (update.hasMaxEventDurationMillis()) {
            program.setMaxEventDurationMillis(update.getMaxEventDurationMillis());
        }
        if (update.hasMinRestMillis()) {
            program.setMinRestMillis(update.getMinRestMillis());
        }
        if (update.hasSeasonStartMillis()) {
            program.setSeasonStartMillis(update.getSeasonStartMillis());
        }
        return defineProgram(requestId, program.build());
    }

    /** Returns the rebound limits in watts, by feeder. */
    public NavigableMap<String, Long> getFeederLimits() {
        return feederLimits.getLimits();
    }

    Decision importFeederLimits(String requestId, FeederLimits changes) {
        putFeederLimits(changes);
        cells.getRegions().forEach(region -> sendFeederLimits(region, requestId, changes.getMaxReboundWattsMap()));
        return Decisions.acceptForRegions(cells.getRegions());
    }

    void putFeederLimits(FeederLimits changes) {
        feederLimits.putLimits(changes);
    }

    /** Only the regions store temperatures, beside the loads that they explain. */
    Decision sendWeather(String requestId, WeatherImport weather) {
        var seriesByRegion = new TreeMap<>(weather.getTemperaturesByRegionMap());
        seriesByRegion.forEach((region, series) ->
                outbox.addChange(region, requestId, RegistryChange.newBuilder().setPutTemperatures(series)));
        return Decisions.acceptForRegions(seriesByRegion.keySet());
    }

    Decision issueToken(TokenRecord token) {
        if (tokens.containsKey(token.getTokenId())) {
            return Decisions.refuseAsConflict("token_id=" + token.getTokenId() + " already exists");
        }
        putToken(token);
        return Decision.getDefaultInstance();
    }

    /** The caller has checked that the token exists; the first administrator's has no record until now. */
    Decision revokeToken(String requestId, String tokenId) {
        TokenRecord token = tokens.getOrDefault(tokenId, TokenRecord.getDefaultInstance());
        putToken(token.toBuilder().setTokenId(tokenId).setIsRevoked(true).build());
        cells.getRegions().forEach(region -> sendRevocation(region, requestId, tokenId));
        return Decisions.acceptForRegions(cells.getRegions());
    }

    /** Sends every revocation, program and feeder limit to a cell that has none. */
    void sendAllPolicies(String region) {
        sendTopology(region, "");
        tokens.values().stream()
                .filter(TokenRecord::getIsRevoked)
                .forEach(token -> sendRevocation(region, "", token.getTokenId()));
        programs.values().forEach(program -> sendProgram(region, "", program));
        sendFeederLimits(region, "", getFeederLimits());
    }

    void putProgram(Program program) {
        programs.put(program.getName(), program);
    }

    void putToken(TokenRecord token) {
        tokens.put(token.getTokenId(), token);
    }

    private void sendProgram(String region, String requestId, Program program) {
        outbox.addChange(region, requestId, RegistryChange.newBuilder().setPutProgram(program));
    }

    private void sendRevocation(String region, String requestId, String tokenId) {
        outbox.addChange(
                region,
                requestId,
                RegistryChange.newBuilder()
                        .setRevokeTokens(RevokeTokens.newBuilder().addTokenIds(tokenId)));
    }

    private void sendFeederLimits(String region, String requestId, Map<String, Long> limits) {
        FeederLimitStore.splitLimits(limits)
                .forEach(part -> outbox.addChange(
                        region, requestId, RegistryChange.newBuilder().setPutFeederLimits(part)));
    }
}
