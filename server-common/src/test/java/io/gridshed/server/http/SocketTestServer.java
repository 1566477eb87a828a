package io.gridshed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.client.config.NodePort;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.auth.TokenAuthority;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** A server on a manual clock, for tests that write their requests to TLS sockets. */
final class SocketTestServer implements TimeSource, AutoCloseable {
    private final Closer closer = Closer.create();
    private final AtomicLong epochMillis = new AtomicLong(System.currentTimeMillis());
    private final ClusterDirectory directory;
    private final NodeContext context;

    SocketTestServer(
            Path dataDirectory, Map<String, ReplicatedLog> logs, Predicate<String> isTokenRevoked, List<Route> routes)
            throws IOException {
        directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        context = NodeContext.openContext(directory, "center-1", this);
        closer.register(context::close);
        closer.register(HttpServer.startServer(context, logs, isTokenRevoked::test, routes)::close);
    }

    @Override
    public long getEpochMillis() {
        return epochMillis.get();
    }

    @Override
    public long getMonotonicNanos() {
        return Duration.ofMillis(epochMillis.get()).toNanos();
    }

    void advanceClock(Duration duration) {
        epochMillis.addAndGet(duration.toMillis());
    }

    /** Sends the head of a request on a new connection. A null {@code principal} sends no token. */
    Socket sendHead(String methodAndPath, Principal principal, String... headers) throws IOException {
        Socket socket = closer.register(
                KeyFiles.createClientContext(directory.getSecrets().getAuthorityCertificateFile())
                        .getSocketFactory()
                        .createSocket());
        socket.connect(context.node().getBindAddress(NodePort.HTTPS));
        socket.setSoTimeout(60_000);
        var head = new StringBuilder(methodAndPath + " HTTP/1.1\r\nHost: localhost\r\n");
        if (principal != null) {
            String token = new TokenAuthority(context.secrets().readTokenSecrets()).issueToken(principal);
            head.append("Authorization: Bearer ").append(token).append("\r\n");
        }
        List.of(headers).forEach(header -> head.append(header).append("\r\n"));
        socket.getOutputStream().write(head.append("\r\n").toString().getBytes(UTF_8));
        return socket;
    }

    /** Sends the head of a request with a body, and returns once the server has begun to read that body. */
    Socket startUpload(String methodAndPath, Principal principal, int contentLength) throws IOException {
        Socket socket = sendHead(methodAndPath, principal, "Expect: 100-continue", "Content-Length: " + contentLength);
        int statusCode = readStatusCode(socket);
        if (statusCode != 100) {
            throw new IOException("statusCode=" + statusCode + " precedes the body");
        }
        return socket;
    }

    static int readStatusCode(Socket socket) throws IOException {
        return Integer.parseInt(readHead(socket).substring(9, 12));
    }

    static String readHead(Socket socket) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int value = socket.getInputStream().read();
            if (value < 0) {
                throw new IOException("The connection ended after head=" + head);
            }
            head.append((char) value);
        }
        return head.toString();
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }
}
