package io.gridshed.replication.raft;

import io.gridshed.replication.PeerCertificates;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses calls on a log's port by a removed node, whose certificate is still valid.
 *
 * @param statusMethodName stays open, since it changes nothing, and a node calls it before it becomes a member
 */
record CallerFilter(String nodeId, String statusMethodName, Predicate<String> isAccepted) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> callerId =
                PeerCertificates.findNodeId(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        if (call.getMethodDescriptor().getFullMethodName().equals(statusMethodName)
                || callerId.filter(isAccepted).isPresent()) {
            return next.startCall(call, headers);
        }
        call.close(
                Status.UNAUTHENTICATED.withDescription(PeerCertificates.describeRefusal(nodeId, callerId)),
                new Metadata());
        return new ServerCall.Listener<>() {};
    }
}
