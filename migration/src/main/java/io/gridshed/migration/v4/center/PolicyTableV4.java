package io.gridshed.migration.v4.center;

import io.gridshed.migration.v4.proto.CenterLogV4.Decision;
import io.gridshed.migration.v4.proto.CenterLogV4.TokenRecord;
import io.gridshed.migration.v4.proto.CenterLogV4.UpdateProgram;
import io.gridshed.migration.v4.proto.RegionModelV4.Program;
import io.gridshed.migration.v4.proto.RegionModelV4.RegistryChange;
import io.gridshed.migration.v4.proto.RegionModelV4.RevokeTokens;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The programs and tokens, which apply to every region alike. */
public final class PolicyTableV4 {
    private final CellTableV4 cells;
    private final OutboxV4 outbox;
    private final Map<String, Program> programs = new TreeMap<>();
    private final Map<String, TokenRecord> tokens = new TreeMap<>();

    PolicyTableV4(CellTableV4 cells, OutboxV4 outbox) {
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

    public Optional<TokenRecord> findToken(String tokenId) {
        return Optional.ofNullable(tokens.get(tokenId));
    }

    Decision defineProgram(String requestId, Program program) {
        putProgram(program);
        cells.getRegions().forEach(region -> sendProgram(region, requestId, program));
        return DecisionsV4.acceptForRegions(cells.getRegions());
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

    Decision issueToken(TokenRecord token) {
        if (tokens.containsKey(token.getTokenId())) {
            return DecisionsV4.refuseAsConflict("token_id=" + token.getTokenId() + " already exists");
        }
        putToken(token);
        return Decision.getDefaultInstance();
    }

    /** The caller has checked that the token exists; the first administrator's has no record until now. */
    Decision revokeToken(String requestId, String tokenId) {
        TokenRecord token = tokens.getOrDefault(tokenId, TokenRecord.getDefaultInstance());
        putToken(token.toBuilder().setTokenId(tokenId).setIsRevoked(true).build());
        cells.getRegions().forEach(region -> sendRevocation(region, requestId, tokenId));
        return DecisionsV4.acceptForRegions(cells.getRegions());
    }

    /** Sends every revocation and program to a cell that has none. */
    void sendAllPolicies(String region) {
        tokens.values().stream()
                .filter(TokenRecord::getIsRevoked)
                .forEach(token -> sendRevocation(region, "", token.getTokenId()));
        programs.values().forEach(program -> sendProgram(region, "", program));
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
}
