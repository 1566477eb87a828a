package io.gridshed.client.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.HttpClients;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that loses power leaves its connections open and silent. */
@Timeout(60)
class ApiTransportTest {
    private final Closer closer = Closer.create();

    @TempDir
    private Path dataDirectory;

    @AfterEach
    void stopNodes() throws IOException {
        closer.close();
    }

    /** With no failure, the first hedged request succeeds. Otherwise the failed node is tried again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void sendsALongRequestToTheNextNodeWhileTheFirstStaysSilent(int failureCount) throws IOException {
        var requestCount = new AtomicInteger();
        ApiTransport transport = createTransport(startNode(_ -> {}), startNode(exchange -> {
            // Closing an exchange without a response closes its connection.
            if (requestCount.incrementAndGet() > failureCount) {
                exchange.sendResponseHeaders(200, 1);
                exchange.getResponseBody().write(7);
            }
            exchange.close();
        }));
        ApiRequest request = ApiRequest.createRequest("POST", "/")
                .withAttemptTimeout(Duration.ofHours(1))
                .withHedgeDelay(Duration.ofMillis(50));

        assertThat(transport.openResponse(request).readAllBytes()).containsExactly(7);
    }

    @Test
    void failsWhenABodyStopsBeforeItsEnd() throws IOException {
        ApiTransport transport = createTransport(startNode(exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(7);
            exchange.getResponseBody().flush();
        }));

        InputStream body =
                transport.openResponse(ApiRequest.createRequest("GET", "/").withAttemptTimeout(Duration.ofSeconds(1)));

        assertThatThrownBy(body::readAllBytes).isInstanceOf(SocketTimeoutException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {502, 503, 504})
    void triesTheNextNodeAfterAProxysError(int statusCode) throws IOException {
        ApiTransport transport = createTransport(startNode(createHandler(statusCode)), startNode(createHandler(200)));

        assertThat(transport.openResponse(ApiRequest.createRequest("POST", "/")).readAllBytes())
                .containsExactly(7);
    }

    /** The node at the first address is down (0), paused (-1) or without a quorum. */
    @ParameterizedTest
    @ValueSource(ints = {0, -1, 503})
    void triesANamesOtherAddresses(int statusCode) throws IOException {
        int port = startNode(createHandler(200)).getPort();
        List<InetAddress> addresses =
                List.of(InetAddresses.forString("127.0.0.2"), InetAddresses.forString(ClusterLayout.LOOPBACK_ADDRESS));
        if (statusCode != 0) {
            startNode(
                    new InetSocketAddress(addresses.getFirst(), port),
                    statusCode < 0 ? _ -> {} : createHandler(statusCode));
        }
        var transport = new ApiTransport(
                List.of(URI.create("http://center.test:" + port)),
                HttpClients.createBuilder(null, _ -> addresses).proxy(Proxy.NO_PROXY),
                () -> "token",
                Duration.ofSeconds(30));
        closer.register(transport::close);
        ApiRequest request = ApiRequest.createRequest("POST", "/").withAttemptTimeout(Duration.ofSeconds(1));

        assertThat(transport.openResponse(request).readAllBytes()).containsExactly(7);
    }

    @Test
    void opensAnotherConnectionWhileItsHandshakeWaits() throws IOException {
        var listener = closer.register(new ServerSocket(0, 0, InetAddresses.forString(ClusterLayout.LOOPBACK_ADDRESS)));
        listener.setSoTimeout(30_000);
        ApiTransport transport = createTransport(
                URI.create("https://" + ClusterLayout.LOOPBACK_ADDRESS + ":" + listener.getLocalPort()));
        ApiRequest request = ApiRequest.createRequest("POST", "/")
                .withAttemptTimeout(Duration.ofHours(1))
                .withHedgeDelay(Duration.ofMillis(50));
        closer.register(Thread.startVirtualThread(() -> transport.openResponse(request))::interrupt);

        try (Socket first = listener.accept();
                Socket second = listener.accept()) {
            assertThat(second.getPort()).isNotEqualTo(first.getPort());
        }
    }

    private static HttpHandler createHandler(int statusCode) {
        return exchange -> {
            exchange.sendResponseHeaders(statusCode, 1);
            exchange.getResponseBody().write(7);
            exchange.close();
        };
    }

    private URI startNode(HttpHandler handler) throws IOException {
        return startNode(new InetSocketAddress(InetAddresses.forString(ClusterLayout.LOOPBACK_ADDRESS), 0), handler);
    }

    private URI startNode(InetSocketAddress address, HttpHandler handler) throws IOException {
        HttpServer server = HttpServer.create(address, 0, "/", handler);
        server.start();
        closer.register(() -> server.stop(0));
        return URI.create("http://" + ClusterLayout.LOOPBACK_ADDRESS + ":"
                + server.getAddress().getPort());
    }

    private ApiTransport createTransport(URI... nodes) throws IOException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        var transport = new ApiTransport(
                List.of(nodes),
                directory.getSecrets().getAuthorityCertificateFile(),
                () -> "token",
                Duration.ofSeconds(30));
        closer.register(transport::close);
        return transport;
    }
}
