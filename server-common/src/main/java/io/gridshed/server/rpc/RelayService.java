package io.gridshed.server.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Function;

/**
 * Passes a call on to another site, for a peer that has no route to it. Messages, status, deadline and cancellation
 * pass unchanged, and a call is relayed at most once.
 */
final class RelayService implements BindableService {
    private static final String SERVICE_NAME = "gridshed.RelayService";
    private static final Metadata.Key<String> SITE_HEADER =
            Metadata.Key.of("gridshed-site", Metadata.ASCII_STRING_MARSHALLER);
    private static final Metadata.Key<String> METHOD_HEADER =
            Metadata.Key.of("gridshed-method", Metadata.ASCII_STRING_MARSHALLER);

    /** On the wire, a unary call is a stream of one response. */
    private static final MethodDescriptor<byte[], byte[]> RELAY_CALL = MethodDescriptor.newBuilder(
                    new ByteArrayMarshaller(), new ByteArrayMarshaller())
            .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "RelayCall"))
            .setType(MethodDescriptor.MethodType.SERVER_STREAMING)
            .build();

    private final Function<String, Channel> getSiteChannel;

    RelayService(Function<String, Channel> getSiteChannel) {
        this.getSiteChannel = getSiteChannel;
    }

    /** Returns a channel whose calls reach {@code site} through the node at the end of {@code peerChannel}. */
    static Channel createChannel(Channel peerChannel, String site) {
        return ClientInterceptors.intercept(peerChannel, new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                var headers = new Metadata();
                headers.put(SITE_HEADER, site);
                headers.put(METHOD_HEADER, method.getFullMethodName());
                return MetadataUtils.newAttachHeadersInterceptor(headers)
                        .interceptCall(renameMethod(method, RELAY_CALL.getFullMethodName()), options, next);
            }
        });
    }

    @Override
    public ServerServiceDefinition bindService() {
        return ServerServiceDefinition.builder(SERVICE_NAME)
                .addMethod(
                        RELAY_CALL,
                        (call, headers) -> ServerCalls.<byte[], byte[]>asyncServerStreamingCall(
                                        (request, responses) -> relayCall(headers, request, responses))
                                .startCall(call, headers))
                .build();
    }

    private void relayCall(Metadata headers, byte[] request, StreamObserver<byte[]> responses) {
        try {
            ClientCalls.blockingServerStreamingCall(
                            getSiteChannel.apply(requireNonNull(headers.get(SITE_HEADER))),
                            renameMethod(RELAY_CALL, requireNonNull(headers.get(METHOD_HEADER))),
                            CallOptions.DEFAULT,
                            request)
                    .forEachRemaining(responses::onNext);
            responses.onCompleted();
        } catch (StatusRuntimeException e) {
            // The cause by which a lost connection is recognized does not cross the network.
            responses.onError(
                    SiteClient.isRetryable(e.getStatus())
                            ? Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException()
                            : e);
        }
    }

    private static <Q, R> MethodDescriptor<Q, R> renameMethod(MethodDescriptor<Q, R> method, String fullMethodName) {
        return method.toBuilder().setFullMethodName(fullMethodName).build();
    }

    private static final class ByteArrayMarshaller implements MethodDescriptor.Marshaller<byte[]> {
        @Override
        public InputStream stream(byte[] message) {
            return new ByteArrayInputStream(message);
        }

        @Override
        public byte[] parse(InputStream input) {
            try {
                return input.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
