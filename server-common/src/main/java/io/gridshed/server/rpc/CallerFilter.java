package io.gridshed.server.rpc;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.replication.PeerCertificates;
import io.gridshed.server.node.KnownNodes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;

/** Refuses a call unless its certificate names a configured node whose site {@link RpcAccess} permits. */
record CallerFilter(NodeConfig node, KnownNodes knownNodes) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> callerId =
                PeerCertificates.findNodeId(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        Optional<String> callerSite = callerId.flatMap(knownNodes::findSite);
        String method = call.getMethodDescriptor().getFullMethodName();
        Status refusal;
        if (callerSite.isEmpty()) {
            refusal = Status.UNAUTHENTICATED.withDescription(PeerCertificates.describeRefusal(node.id(), callerId));
        } else if (RpcAccess.isPermitted(method, callerSite.get(), node.site())) {
            return next.startCall(call, headers);
        } else {
            refusal = Status.PERMISSION_DENIED.withDescription(
                    PeerCertificates.describeDenial(node.id(), callerId, method));
        }
        call.close(refusal, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
