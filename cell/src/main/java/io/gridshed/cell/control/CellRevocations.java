package io.gridshed.cell.control;

import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.auth.TokenRevocations;
import io.gridshed.server.auth.proto.CenterTokenServiceGrpc;
import io.gridshed.server.auth.proto.CheckTokenRequest;
import io.gridshed.server.rpc.NodeChannels;
import io.grpc.StatusRuntimeException;
import java.time.Duration;

/** A cell's revocations. A restored or empty cell gets the later ones only with its rebuild, so until then it asks the center. */
public record CellRevocations(CellStateMachine state, NodeChannels channels) implements TokenRevocations {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(500);

    @Override
    public boolean isTokenRevoked(String tokenId) {
        return state.isTokenRevoked(tokenId);
    }

    /** Without the center, a cell that was empty serves as any cut-off one does, because the center's restore reads it. */
    @Override
    public boolean isTokenRevokedAfterBarrier(String tokenId) {
        boolean isRestored = state.getHeader().getIsRestored();
        boolean hasAllRevocations = state.isDispatchEnabled() && !isRestored;
        if (hasAllRevocations || isTokenRevoked(tokenId)) {
            return isTokenRevoked(tokenId);
        }
        var request = CheckTokenRequest.newBuilder().setTokenId(tokenId).build();
        try {
            return channels.getSiteClient(ClusterConfig.CENTER)
                    .callSite(
                            TIMEOUT,
                            HEDGE_DELAY,
                            channel -> CenterTokenServiceGrpc.newBlockingStub(channel)
                                    .checkToken(request))
                    .getIsRevoked();
        } catch (StatusRuntimeException e) {
            if (isRestored) {
                throw new LogUnavailableException(
                        "Until its rebuild, a restored cell needs the center to check a token (" + e.getMessage()
                                + "). If the center is lost too, restore both.");
            }
            return false;
        }
    }
}
