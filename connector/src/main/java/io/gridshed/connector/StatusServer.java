package io.gridshed.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.link.ConnectorLink;
import io.gridshed.server.node.SystemTimeSource;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;

/** Serves a process's readiness and metrics over HTTPS. Neither names a device, so neither needs a token. */
final class StatusServer {
    static final String START_TIME_HEADER = "Gridshed-Started-At";

    private StatusServer() {}

    static Closeable startServer(
            ConnectorProcessConfig process,
            AdapterContext.CredentialFiles files,
            ConnectorLink link,
            PrometheusMeterRegistry metrics)
            throws IOException {
        // The JDK's server has no other way to keep clients from taking the adapter's file descriptors.
        System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "200");
        var address = new InetSocketAddress(process.bindHost(), process.getStatusPort());
        HttpsServer server;
        try {
            server = HttpsServer.create(address, /* backlog= */ 0);
        } catch (IOException e) {
            throw new IOException("Cannot bind the status address=" + address + ": " + e, e);
        }
        server.setHttpsConfigurator(
                new HttpsConfigurator(KeyFiles.createServerContext(files.certificateFile(), files.keyFile())));
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/metrics", exchange -> sendText(exchange, 200, metrics.scrape()));
        String startedAt = SystemTimeSource.INSTANCE.getInstant().toString();
        server.createContext("/health/ready", exchange -> {
            exchange.getResponseHeaders().set(START_TIME_HEADER, startedAt);
            int nodeCount = link.getServingNodeCount();
            sendText(exchange, nodeCount > 0 ? 200 : 503, "serving_node_count=" + nodeCount + "\n");
        });
        server.start();
        return () -> server.stop(0);
    }

    private static void sendText(HttpExchange exchange, int statusCode, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(statusCode, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
