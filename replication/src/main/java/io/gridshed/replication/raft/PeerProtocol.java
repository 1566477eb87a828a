package io.gridshed.replication.raft;

import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.gridshed.replication.LogPeer;
import io.gridshed.replication.consensus.Members;
import io.gridshed.replication.proto.MemberList;
import io.gridshed.replication.proto.TransferRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.JavaUtils;

/**
 * The calls between replicas that Ratis lacks. They share its port and TLS settings, and so its relocated copy of gRPC,
 * for which no stubs can be generated.
 */
final class PeerProtocol {
    static final byte[] EMPTY = {};

    private static final String SERVICE_NAME = "gridshed.replication.Peer";

    private final MethodDescriptor<byte[], byte[]> getStatusMethod;
    private final MethodDescriptor<byte[], byte[]> proposeMethod;
    private final MethodDescriptor<byte[], byte[]> changeMembersMethod;
    private final MethodDescriptor<byte[], byte[]> fenceTermMethod;
    private final MethodDescriptor<byte[], byte[]> transferMethod;
    private final MethodDescriptor<byte[], byte[]> announceMembersMethod;
    private final String serviceName;

    /** The service name includes {@code groupName}, so that a misconfigured peer of another group cannot answer. */
    PeerProtocol(String groupName) {
        serviceName = SERVICE_NAME + "." + groupName;
        getStatusMethod = createMethod("GetStatus", MethodDescriptor.MethodType.BIDI_STREAMING);
        proposeMethod = createMethod("Propose", MethodDescriptor.MethodType.UNARY);
        changeMembersMethod = createMethod("ChangeMembers", MethodDescriptor.MethodType.UNARY);
        transferMethod = createMethod("TransferFiles", MethodDescriptor.MethodType.UNARY);
        fenceTermMethod = createMethod("FenceTerm", MethodDescriptor.MethodType.UNARY);
        announceMembersMethod = createMethod("AnnounceMembers", MethodDescriptor.MethodType.UNARY);
    }

    /** A stream that answers each empty message, in order, with a fresh {@code ReplicaStatus}. */
    MethodDescriptor<byte[], byte[]> getStatusMethod() {
        return getStatusMethod;
    }

    /** Takes an enveloped entry. Returns one byte if the callee certainly did not append it, else none. */
    MethodDescriptor<byte[], byte[]> getProposeMethod() {
        return proposeMethod;
    }

    /** Takes a {@code MemberList} and returns no bytes. */
    MethodDescriptor<byte[], byte[]> getChangeMembersMethod() {
        return changeMembersMethod;
    }

    /** Takes the leader's {@code MemberList}, as addresses for a replica that is catching up, and returns no bytes. */
    MethodDescriptor<byte[], byte[]> getAnnounceMembersMethod() {
        return announceMembersMethod;
    }

    /** Takes a term as 8 bytes in big-endian order, and returns no bytes. */
    MethodDescriptor<byte[], byte[]> getFenceTermMethod() {
        return fenceTermMethod;
    }

    /** Takes a {@code TransferRequest} and returns a {@code FileProgress}. */
    MethodDescriptor<byte[], byte[]> getTransferMethod() {
        return transferMethod;
    }

    ServerServiceDefinition createService(
            Supplier<LocalReplica> replica,
            LongFunction<CompletableFuture<?>> fenceTerm,
            Supplier<List<FollowerAppender>> appenders,
            SnapshotReceiver receiver,
            Consumer<List<LogPeer>> addPeers) {
        return ServerServiceDefinition.builder(serviceName)
                .addMethod(announceMembersMethod, createHandler(request -> {
                    addPeers.accept(Members.toLogPeers(parseMessage(MemberList.parser(), request)));
                    return CompletableFuture.completedFuture(EMPTY);
                }))
                .addMethod(transferMethod, createHandler(request -> receiveChunk(receiver, request)))
                .addMethod(
                        fenceTermMethod,
                        createHandler(term ->
                                fenceTerm.apply(Longs.fromByteArray(term)).thenApply(_ -> EMPTY)))
                .addMethod(
                        getStatusMethod,
                        ServerCalls.asyncBidiStreamingCall(replies -> new StatusResponder(replica, replies)))
                .addMethod(
                        proposeMethod,
                        createHandler(entry -> replica.get()
                                .proposeEntry(entry)
                                .thenApply(isRefused -> isRefused ? new byte[1] : EMPTY)))
                .addMethod(
                        changeMembersMethod,
                        createHandler(request -> replica.get()
                                .changeMembers(
                                        Members.toLogPeers(parseMessage(MemberList.parser(), request)), appenders.get())
                                .thenApply(_ -> EMPTY)))
                .build();
    }

    private static CompletableFuture<byte[]> receiveChunk(SnapshotReceiver receiver, byte[] request) {
        try {
            return CompletableFuture.completedFuture(
                    receiver.handleRequest(TransferRequest.parseFrom(request)).toByteArray());
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The observer receives both outcomes.
    private static ServerCallHandler<byte[], byte[]> createHandler(
            Function<byte[], CompletableFuture<byte[]>> handler) {
        return ServerCalls.asyncUnaryCall((request, observer) -> CompletableFuture.completedFuture(request)
                .thenCompose(handler)
                .whenComplete((reply, error) -> {
                    if (error == null) {
                        observer.onNext(reply);
                        observer.onCompleted();
                    } else {
                        String message =
                                JavaUtils.unwrapCompletionException(error).getMessage();
                        observer.onError(Status.ABORTED.withDescription(message).asException());
                    }
                }));
    }

    private MethodDescriptor<byte[], byte[]> createMethod(String name, MethodDescriptor.MethodType type) {
        var marshaller = new ByteArrayMarshaller();
        return MethodDescriptor.newBuilder(marshaller, marshaller)
                .setType(type)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(serviceName, name))
                .build();
    }

    private static final class StatusResponder implements StreamObserver<byte[]> {
        private final Supplier<LocalReplica> replica;
        private final StreamObserver<byte[]> replies;
        private boolean hasFailed;

        StatusResponder(Supplier<LocalReplica> replica, StreamObserver<byte[]> replies) {
            this.replica = replica;
            this.replies = replies;
        }

        @Override
        public void onNext(byte[] request) {
            if (hasFailed) {
                return;
            }
            try {
                replies.onNext(replica.get().getStatus().toByteArray());
            } catch (RuntimeException e) {
                hasFailed = true;
                replies.onError(Status.ABORTED.withDescription(e.getMessage()).asException());
            }
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {
            replies.onCompleted();
        }
    }

    private static final class ByteArrayMarshaller implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
            try {
                return stream.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
