package io.gridshed.server.rpc;

import io.gridshed.client.config.ClusterSecrets;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.config.ReloadingKeyManager;
import io.gridshed.client.config.ReloadingTrustManager;
import io.gridshed.server.node.NodeContext;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.ServerInterceptors;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A node's gRPC server. It accepts only peers with a certificate of the cluster's authority. Each call runs on a
 * virtual thread, so handlers may block.
 */
public final class RpcServer implements AutoCloseable {
    static final int MAX_MESSAGE_BYTES = 64 << 20;

    private static final int CLOSE_TIMEOUT_SECONDS = 10;

    private final Server server;
    private final ExecutorService executor;

    private RpcServer(Server server, ExecutorService executor) {
        this.server = server;
        this.executor = executor;
    }

    /** Starts a node's server, which accepts only the callers that {@link RpcAccess} lists. */
    public static RpcServer startServer(NodeContext context, List<? extends BindableService> services)
            throws IOException {
        var filter = new CallerFilter(context.node(), context.liveConfig());
        return startServer(
                context.node(),
                context.secrets(),
                Stream.concat(services.stream(), context.channels().createServices().stream())
                        .<BindableService>map(service -> () -> ServerInterceptors.intercept(service, filter))
                        .toList());
    }

    public static RpcServer startServer(
            NodeConfig node, ClusterSecrets secrets, List<? extends BindableService> services) throws IOException {
        var credentials = TlsServerCredentials.newBuilder()
                .keyManager(new ReloadingKeyManager(
                        secrets.getNodeCertificateFile(node.id()), secrets.getNodeKeyFile(node.id())))
                .trustManager(new ReloadingTrustManager(secrets.getAuthorityCertificateFile()))
                .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
                .build();
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        var builder = NettyServerBuilder.forAddress(node.getBindAddress(NodePort.RPC), credentials)
                .executor(executor)
                .fallbackHandlerRegistry(new UnknownMethodRegistry(node.id()))
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .permitKeepAliveTime(1, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true);
        services.forEach(builder::addService);
        return new RpcServer(builder.build().start(), executor);
    }

    @Override
    public void close() {
        server.shutdownNow();
        try {
            // A call that the executor rejects or interrupts on an open connection fails with a status that no caller
            // retries.
            server.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        executor.shutdownNow();
    }
}
