package io.gridshed.server.rpc;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.replication.PeerCertificates;
import io.gridshed.server.node.LiveConfig;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Refuses a call unless its certificate names a configured node whose site {@link RpcAccess} permits, or a configured connector process. */
record CallerFilter(NodeConfig node, LiveConfig liveConfig) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (RpcAccess.isForConnectors(call.getMethodDescriptor().getFullMethodName())) {
            return interceptConnectorCall(call, headers, next);
        }
        Optional<String> callerId =
                PeerCertificates.findNodeId(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        Optional<String> callerSite = callerId.flatMap(liveConfig::findSite);
        String method = call.getMethodDescriptor().getFullMethodName();
        Status refusal;
        if (callerSite.isEmpty()) {
            refusal = Status.UNAUTHENTICATED.withDescription(PeerCertificates.describeRefusal(node.id(), callerId));
        } else if (RpcAccess.isPermitted(
                method, callerSite.get(), node.site(), liveConfig.getConfig().getCellMap())) {
            return next.startCall(call, headers);
        } else {
            refusal = Status.PERMISSION_DENIED.withDescription(
                    PeerCertificates.describeDenial(node.id(), callerId, method));
        }
        call.close(refusal, new Metadata());
        return new ServerCall.Listener<>() {};
    }

    /** A stream lasts, so each of its messages is dropped once the process is no longer listed. */
    private <Q, R> ServerCall.Listener<Q> interceptConnectorCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<ConnectorIdentity> caller =
                ConnectorIdentity.findPeer(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        BooleanSupplier isListed = () -> caller.filter(
                        identity -> identity.isListed(liveConfig.getConfig().connectors()))
                .isPresent();
        if (!isListed.getAsBoolean()) {
            call.close(
                    Status.UNAUTHENTICATED.withDescription(
                            "The topology of node=%s does not list connector process=%s. If that process is new, run 'gridshed cluster apply'"
                                    .formatted(
                                            node.id(),
                                            caller.map(ConnectorIdentity::processId)
                                                    .orElse(""))),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        Context context = Context.current().withValue(ConnectorIdentity.CALLER_KEY, caller.orElseThrow());
        return new SimpleForwardingServerCallListener<>(Contexts.interceptCall(context, call, headers, next)) {
            @Override
            public void onMessage(Q message) {
                if (isListed.getAsBoolean()) {
                    super.onMessage(message);
                }
            }
        };
    }
}
