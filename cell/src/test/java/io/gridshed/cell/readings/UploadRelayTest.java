package io.gridshed.cell.readings;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.gridshed.server.readings.proto.RelayReply;
import io.gridshed.server.readings.proto.RelayRequest;
import io.gridshed.server.readings.proto.UploadRelayServiceGrpc;
import io.gridshed.server.rpc.SiteCaller;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class UploadRelayTest {
    private final List<ByteString> receivedEntries = new CopyOnWriteArrayList<>();

    @Test
    void sendsAnEntryOnceWhenTheCallIsHedged() throws IOException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new RecordingService())
                .build()
                .start();
        ManagedChannel channel = Grpc.newChannelBuilderForAddress(
                        "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
                .build();
        var entry = ByteString.copyFromUtf8("entry");
        try {
            RelayReply reply = UploadRelay.sendToReadyVoter(createHedgingCaller(channel), entry.toByteArray())
                    .join();

            assertThat(reply.getResult()).isEqualTo(entry);
            assertThat(receivedEntries).containsOnlyOnce(entry);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private static SiteCaller createHedgingCaller(Channel channel) {
        return new SiteCaller() {
            @Override
            public <R> CompletableFuture<R> callSiteAsync(
                    Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
                var _ = request.apply(channel);
                return CompletableFuture.completedFuture(request.apply(channel));
            }
        };
    }

    private final class RecordingService extends UploadRelayServiceGrpc.UploadRelayServiceImplBase {
        @Override
        public void relayEntry(RelayRequest request, StreamObserver<RelayReply> observer) {
            receivedEntries.add(request.getEntry());
            observer.onNext(
                    RelayReply.newBuilder().setResult(request.getEntry()).build());
            observer.onCompleted();
        }
    }
}
