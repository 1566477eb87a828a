package io.gridshed.replication.raft;

import io.gridshed.replication.LogOptions.CallerSite;
import io.gridshed.replication.PeerCertificates;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses calls on a log's port by the nodes of other sites, and by a removed node, whose certificate is still valid.
 *
 * @param statusMethodName is open to unknown nodes, since it changes nothing, and a node calls it before it is a member
 */
record CallerFilter(
        String nodeId,
        String statusMethodName,
        Function<String, CallerSite> getCallerSite,
        Predicate<String> isUnknownCallerAccepted)
        implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> callerId =
                PeerCertificates.findNodeId(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        String method = call.getMethodDescriptor().getFullMethodName();
        Status status = switch (callerId.map(getCallerSite).orElse(CallerSite.UNKNOWN)) {
            case SAME -> Status.OK;
            case OTHER ->
                Status.PERMISSION_DENIED.withDescription(PeerCertificates.describeDenial(nodeId, callerId, method));
            case UNKNOWN ->
                callerId.filter(id -> method.equals(statusMethodName) || isUnknownCallerAccepted.test(id))
                                .isPresent()
                        ? Status.OK
                        : Status.UNAUTHENTICATED.withDescription(PeerCertificates.describeRefusal(nodeId, callerId));
        };
        if (status.isOk()) {
            return next.startCall(call, headers);
        }
        call.close(status, new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
