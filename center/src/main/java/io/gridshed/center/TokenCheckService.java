package io.gridshed.center;

import io.gridshed.replication.LogUnavailableException;
import io.gridshed.server.RunningNode;
import io.gridshed.server.auth.proto.CenterTokenServiceGrpc;
import io.gridshed.server.auth.proto.CheckTokenRequest;
import io.gridshed.server.auth.proto.CheckTokenResponse;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LogKind;
import io.gridshed.server.rpc.RpcResponses;
import io.grpc.stub.StreamObserver;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells a cell whose log lacks revocations whether a token is revoked. */
final class TokenCheckService extends CenterTokenServiceGrpc.CenterTokenServiceImplBase {
    private volatile RunningNode.@Nullable OperatorApi api;

    /** The RPC server starts before the center's log, and answers "unavailable" until this call. */
    RunningNode.OperatorApi attachApi(RunningNode.OperatorApi startedApi) {
        api = startedApi;
        return startedApi;
    }

    @Override
    public void checkToken(CheckTokenRequest request, StreamObserver<CheckTokenResponse> observer) {
        RpcResponses.sendResponse(observer, () -> {
            RunningNode.OperatorApi startedApi = api;
            if (startedApi == null) {
                throw new LogUnavailableException("The center's log has not started");
            }
            Futures.awaitResult(Objects.requireNonNull(startedApi.logs().get(LogKind.CENTER.getLogName()))
                    .readBarrier());
            return CheckTokenResponse.newBuilder()
                    .setIsRevoked(startedApi.revocations().isTokenRevoked(request.getTokenId()))
                    .build();
        });
    }
}
