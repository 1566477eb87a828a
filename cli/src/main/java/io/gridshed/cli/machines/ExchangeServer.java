package io.gridshed.cli.machines;

import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The coordinator's store of named files, through which the machines of one run pass their data and wait for each other. A file is
 * written once. A request for one that does not exist yet waits for it. It has no authentication, and executes nothing.
 */
final class ExchangeServer implements AutoCloseable {
    static final String FILES_PATH = "/files/";
    static final String TIME_PATH = "/time";
    static final String TIME_HEADER = "Reference-Time-Us";
    static final String MACHINE_HEADER = "Machine";

    /** A request that has waited this long gets status 404, and is repeated. */
    static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

    /** Every machine always has a request waiting for the failure of another, so a running one is never silent this long. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(90);

    private static final int CONNECTION_BACKLOG = 4096;

    private final Path directory;
    private final Map<String, CompletableFuture<Path>> files = new ConcurrentHashMap<>();
    private final Map<String, Stopwatch> silenceByMachine = new ConcurrentHashMap<>();
    private final HttpServer server;

    ExchangeServer(String host, int port, Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        server = HttpServer.create(new InetSocketAddress(ClusterLayout.selectBindHost(host), port), CONNECTION_BACKLOG);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(FILES_PATH, this::transferFile);
        server.createContext(TIME_PATH, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add(TIME_HEADER, Long.toString(ReferenceClock.getMicros()));
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
            }
        });
        server.start();
    }

    /** Returns a machine that has sent requests, and then none for too long. */
    String awaitSilentMachine() throws InterruptedException {
        while (true) {
            for (Map.Entry<String, Stopwatch> silence : silenceByMachine.entrySet()) {
                if (silence.getValue().elapsed().compareTo(SILENCE_TIMEOUT) > 0) {
                    return silence.getKey();
                }
            }
            Thread.sleep(POLL_TIMEOUT);
        }
    }

    /** Lets the responses in progress end. */
    @Override
    public void close() {
        server.stop(1);
    }

    private void transferFile(HttpExchange exchange) throws IOException {
        try (exchange) {
            silenceByMachine.put(
                    Strings.nullToEmpty(exchange.getRequestHeaders().getFirst(MACHINE_HEADER)),
                    Stopwatch.createStarted());
            CompletableFuture<Path> file =
                    files.computeIfAbsent(exchange.getRequestURI().getPath(), _ -> new CompletableFuture<>());
            if (exchange.getRequestMethod().equals("PUT")) {
                Path path = directory.resolve(UUID.randomUUID().toString());
                Files.copy(exchange.getRequestBody(), path);
                file.complete(path);
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
                return;
            }
            Path path = file.copy()
                    .completeOnTimeout(null, POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (path == null) {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
            } else {
                exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, Files.size(path));
                Files.copy(path, exchange.getResponseBody());
            }
        }
    }
}
