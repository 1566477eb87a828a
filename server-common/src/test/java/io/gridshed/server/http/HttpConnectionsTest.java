package io.gridshed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodePort;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.server.node.NodeContext;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses real sockets against a server whose budget is 4 connections. */
@Timeout(120)
class HttpConnectionsTest {
    private final Closer closer = Closer.create();
    private final CompletableFuture<Void> requestStart = new CompletableFuture<>();
    private final CompletableFuture<String> response = new CompletableFuture<>();
    private ClusterDirectory directory;
    private NodeContext context;

    @BeforeEach
    void startServer(@TempDir Path dataDirectory) throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        context = NodeContext.openContext(directory, "center-1");
        closer.register(context::close);
        List<Route> routes = List.of(
                Route.defineRoute("POST", "/echo", Permission.DISPATCH_EVENTS, "Echo")
                        .respondWithJson(CancelRequest.class, request -> request.readJson(CancelRequest.class)),
                Route.defineRoute("POST", "/blocking", Permission.DISPATCH_EVENTS, "Block")
                        .respondWithJson(String.class, _ -> {
                            requestStart.complete(null);
                            return response.join();
                        }));
        closer.register(HttpServer.startServer(
                context, Map.of(), _ -> false, routes, () -> new ConnectionBudget.Limits(2, 2))::close);
    }

    @AfterEach
    void stopServer() throws IOException {
        response.complete("");
        closer.close();
    }

    @Test
    void closesIdleConnectionsButNeitherARunningRequestNorANewClient() throws IOException {
        OperatorClient dispatcher = connectClient();
        CompletableFuture<String> running = CompletableFuture.supplyAsync(
                () -> dispatcher.sendRequest(ApiRequest.createRequest("POST", "/blocking"), String.class),
                Thread::startVirtualThread);
        requestStart.join();
        List<SocketChannel> idleConnections = new ArrayList<>();
        while (idleConnections.size() < 50) {
            SocketChannel connection =
                    closer.register(SocketChannel.open(context.node().getBindAddress(NodePort.HTTPS)));
            connection.configureBlocking(false);
            idleConnections.add(connection);
        }

        // The login timeout would close all of them.
        await().atMost(Duration.ofMinutes(1)).until(() -> countOpenConnections(idleConnections) == 3);

        assertThat(connectClient().isReady()).isTrue();
        response.complete("answered");
        assertThat(running.join()).isEqualTo("answered");
    }

    @Test
    void countsAnAbortedBodyAsTheClientsError() throws IOException {
        try (Socket socket = KeyFiles.createClientContext(directory.getSecrets().getAuthorityCertificateFile())
                .getSocketFactory()
                .createSocket()) {
            socket.connect(context.node().getBindAddress(NodePort.HTTPS));
            socket.getOutputStream()
                    .write(("POST /echo HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                                    + directory.getSecrets().readAdministratorToken()
                                    + "\r\nExpect: 100-continue\r\nContent-Length: 1000\r\n\r\n")
                            .getBytes(UTF_8));
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write('{');
        }

        await().atMost(Duration.ofMinutes(1)).until(() -> countEchoResponses("400") + countEchoResponses("500") == 1);
        assertThat(countEchoResponses("500")).isZero();
    }

    private long countEchoResponses(String statusCode) {
        return context
                .metrics()
                .find("gridshed.http.requests")
                .tags("route", "/echo", "status", statusCode)
                .timers()
                .stream()
                .mapToLong(Timer::count)
                .sum();
    }

    private OperatorClient connectClient() {
        var client = OperatorClient.connectToSite(directory, List.of(context.node()), Duration.ZERO);
        closer.register(client::close);
        return client;
    }

    private static int countOpenConnections(List<SocketChannel> connections) throws IOException {
        int openCount = 0;
        for (SocketChannel connection : connections) {
            openCount += connection.read(ByteBuffer.allocate(64)) >= 0 ? 1 : 0;
        }
        return openCount;
    }
}
