package io.gridshed.center.requests;

import com.google.common.base.Strings;
import io.gridshed.center.CenterSettings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.ApprovalTable;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.TokenDetails;
import io.gridshed.client.operator.TokenRequest;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.Refusal;
import io.gridshed.proto.center.TokenRecord;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.registry.RegionViews;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Issues, lists and revokes bearer tokens. */
public final class TokenService {
    private final CenterSettings settings;
    private final CenterReplica replica;
    private final TokenAuthority authority;
    private final RequestRunner runner;

    public TokenService(CenterSettings settings, CenterReplica replica, TokenAuthority authority) {
        this.settings = settings;
        this.replica = replica;
        this.authority = authority;
        runner = new RequestRunner(replica);
    }

    /** Tests against this node's state, without a read barrier. */
    public boolean isTokenRevoked(String tokenId) {
        return replica.readState(state -> state.getPolicies().findToken(tokenId))
                .filter(TokenRecord::getIsRevoked)
                .isPresent();
    }

    /** Tests against the center's committed state. */
    public boolean isTokenRevokedAfterBarrier(String tokenId) {
        replica.awaitBarrier();
        return isTokenRevoked(tokenId);
    }

    /** The token is valid at every node at once, since a node needs only the public key to verify it. */
    public TokenDetails issueToken(Caller caller, TokenRequest request) {
        var claims = new Principal(
                RegionViews.deriveId("t-", caller.requestId()),
                request.principal(),
                request.role(),
                request.expiresAt());
        TokenRecord record = toRecord(claims);
        Decision decision = runner.commitRequest(caller, "issue_token", claims, operation -> {
            if (request.expiresAt() != null && record.getExpiresAtMillis() <= replica.getEpochMillis()) {
                operation.setRefusal(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFLICT, "expires_at=" + request.expiresAt() + " is in the past"));
            } else {
                operation.setIssueToken(record);
            }
        });
        runner.awaitArchived(decision);
        return describeToken(record, isTokenRevoked(claims.tokenId()), authority.issueToken(claims));
    }

    /** @param callerTokenId the token that authenticated the request, which it may not revoke */
    public OperationResponse revokeToken(Caller caller, String callerTokenId, String tokenId) {
        Checks.checkName("token_id", tokenId);
        Decision decision = runner.commitRequest(caller, "revoke_token", tokenId, operation -> {
            // A token that was issued after a restored backup has no record, unless a surviving cell had one.
            if (tokenId.startsWith(ApprovalTable.SIGN_ON_TOKEN_PREFIX)) {
                operation.setRefusal(
                        RequestRunner.createRefusal(
                                Refusal.Reason.REASON_CONFLICT,
                                "token_id=" + tokenId
                                        + " is a user of single sign-on. Disable that user at the identity provider; the access then ends within settings.oidc.token_lifetime."));
            } else if (!readTokens().containsKey(tokenId) && !replica.readState(CenterState::wasRestored)) {
                operation.setRefusal(
                        RequestRunner.createRefusal(Refusal.Reason.REASON_NOT_FOUND, "Unknown token_id: " + tokenId));
            } else if (tokenId.equals(callerTokenId)) {
                operation.setRefusal(RequestRunner.createRefusal(
                        Refusal.Reason.REASON_CONFLICT,
                        "A token cannot revoke itself; use another administrator's token"));
            } else {
                operation.setRevokeTokenId(tokenId);
            }
        });
        return runner.awaitDelivery(decision, settings.deliveryTimeout());
    }

    /** Lists the tokens by identifier. */
    public Page<TokenDetails> listTokens(PageRequest page) {
        return Page.collectPage(
                readTokens().tailMap(Strings.nullToEmpty(page.cursor()), false).values().stream()
                        // The revocation of a token that was issued after a restored backup has no claims.
                        .filter(record -> !record.getRole().isEmpty()),
                page.limit(),
                TokenRecord::getTokenId,
                record -> describeToken(record, record.getIsRevoked(), null));
    }

    private NavigableMap<String, TokenRecord> readTokens() {
        NavigableMap<String, TokenRecord> tokens = new TreeMap<>();
        TokenRecord initial = toRecord(TokenAuthority.INITIAL_ADMINISTRATOR);
        tokens.put(initial.getTokenId(), initial);
        for (TokenRecord record :
                replica.readCurrentState(state -> state.getPolicies().listTokens())) {
            tokens.merge(
                    record.getTokenId(),
                    record,
                    (claims, revocation) ->
                            claims.toBuilder().mergeFrom(revocation).build());
        }
        return tokens;
    }

    private static TokenRecord toRecord(Principal claims) {
        return TokenRecord.newBuilder()
                .setTokenId(claims.tokenId())
                .setPrincipal(claims.name())
                .setRole(claims.role().name())
                .setExpiresAtMillis(RegionViews.toEpochMillis(claims.expiresAt()))
                .build();
    }

    private static TokenDetails describeToken(TokenRecord record, boolean isRevoked, @Nullable String token) {
        return new TokenDetails(
                record.getTokenId(),
                record.getPrincipal(),
                Role.valueOf(record.getRole()),
                RegionViews.toInstant(record.getExpiresAtMillis()),
                isRevoked,
                token);
    }
}
