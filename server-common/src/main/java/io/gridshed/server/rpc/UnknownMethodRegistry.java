package io.gridshed.server.rpc;

import com.google.protobuf.Empty;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Answers the methods of other versions with {@code UNAVAILABLE}, so that their callers treat this node as cut off during an upgrade. */
public final class UnknownMethodRegistry extends HandlerRegistry {
    private final String nodeId;

    UnknownMethodRegistry(String nodeId) {
        this.nodeId = nodeId;
    }

    /** Returns the answer of a node without the method. Release 0.3.0 has the same description. */
    public static Status createStatus(String nodeId, String methodName) {
        return Status.UNAVAILABLE.withDescription(
                "node=%s has no method=%s, so it may run another version".formatted(nodeId, methodName));
    }

    /** Returns whether {@code status} shows that the node runs, but lacks the method. */
    public static boolean isMethodUnknown(Status status, String nodeId, String methodName) {
        return Objects.equals(createStatus(nodeId, methodName).getDescription(), status.getDescription());
    }

    @Override
    public ServerMethodDefinition<?, ?> lookupMethod(String methodName, @Nullable String authority) {
        MethodDescriptor.Marshaller<Empty> marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
        return ServerMethodDefinition.create(
                MethodDescriptor.newBuilder(marshaller, marshaller)
                        .setFullMethodName(methodName)
                        .setType(MethodDescriptor.MethodType.UNKNOWN)
                        .build(),
                (call, _) -> {
                    call.close(createStatus(nodeId, methodName), new Metadata());
                    return new ServerCall.Listener<>() {};
                });
    }
}
