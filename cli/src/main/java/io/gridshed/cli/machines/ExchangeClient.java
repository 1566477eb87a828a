package io.gridshed.cli.machines;

import com.google.common.base.Stopwatch;
import com.google.common.net.HostAndPort;
import io.gridshed.cli.process.Programs;
import io.gridshed.files.format.Mappers;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One machine's access to the {@link ExchangeServer}. Thread-safe. */
final class ExchangeClient {
    /** How long the coordinator may take to start, and later how long it may be unreachable. */
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(20);
    private static final int CLOCK_SAMPLE_COUNT = 20;
    private static final int MAX_LISTED_HOST_COUNT = 10;

    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .connectTimeout(Duration.ofSeconds(5))
            .build();
    private final String ownHost;
    private final URI baseUri;
    private final Path workDirectory;
    private final Consumer<String> progressListener;
    private volatile boolean hasConnected;

    ExchangeClient(
            String ownHost, String coordinatorHost, int port, Path workDirectory, Consumer<String> progressListener)
            throws IOException {
        this.ownHost = ownHost;
        baseUri = URI.create("http://" + HostAndPort.fromParts(coordinatorHost, port));
        this.workDirectory = Files.createDirectories(workDirectory);
        this.progressListener = progressListener;
    }

    /** Returns the coordinator's {@link ReferenceClock} minus this process's, from the fastest of several requests. */
    long measureClockOffsetMicros() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(baseUri.resolve(ExchangeServer.TIME_PATH))
                .timeout(CONTACT_TIMEOUT)
                .build();
        NavigableMap<Long, Long> offsetsByRoundTrip = new TreeMap<>();
        for (int count = 0; count < CLOCK_SAMPLE_COUNT; count++) {
            long sentMicros = ReferenceClock.getMicros();
            long remoteMicros = sendRequest(request, HttpResponse.BodyHandlers.discarding())
                    .headers()
                    .firstValueAsLong(ExchangeServer.TIME_HEADER)
                    .orElseThrow();
            long roundTripMicros = ReferenceClock.getMicros() - sentMicros;
            offsetsByRoundTrip.put(roundTripMicros, remoteMicros - sentMicros - roundTripMicros / 2);
        }
        return offsetsByRoundTrip.firstEntry().getValue();
    }

    void putValue(String name, Object value) throws IOException, InterruptedException {
        putBody(name, HttpRequest.BodyPublishers.ofByteArray(Mappers.JSON.writeValueAsBytes(value)));
    }

    <T> T awaitValue(String name, Class<T> type) throws IOException, InterruptedException {
        return Mappers.JSON.readValue(awaitBody(name, HttpResponse.BodyHandlers.ofByteArray()), type);
    }

    /** Waits for the value that each of {@code hosts} puts under {@link #formatName}, and reports which are missing meanwhile. */
    <T> Map<String, T> awaitValues(String name, List<String> hosts, Class<T> type, Duration timeout)
            throws IOException, InterruptedException {
        Map<String, T> values = new ConcurrentHashMap<>();
        awaitHosts(name, hosts, timeout, host -> values.put(host, awaitValue(formatName(name, host), type)));
        return values;
    }

    /** Stores {@code files}, which lie in {@code directory}, with their permissions. */
    void putFiles(String name, Path directory, List<Path> files) throws IOException, InterruptedException {
        Path archive = Files.createTempFile(workDirectory, "put-", ".tar");
        List<String> command = new ArrayList<>(
                List.of("tar", "-cSf", archive.toString(), "-C", directory.toString(), "-T", "/dev/null"));
        files.forEach(file -> command.add("./" + directory.relativize(file)));
        Programs.runProgram(command);
        putBody(name, HttpRequest.BodyPublishers.ofFile(archive));
        Files.delete(archive);
    }

    void awaitFiles(String name, Path directory) throws IOException, InterruptedException {
        Path archive = Files.createTempFile(workDirectory, "get-", ".tar");
        awaitBody(
                name,
                HttpResponse.BodyHandlers.ofFile(
                        archive, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING));
        Programs.runProgram(List.of(
                "tar",
                "-xf",
                archive.toString(),
                "-C",
                Files.createDirectories(directory).toString()));
        Files.delete(archive);
    }

    /** As {@link #awaitValues}, for files. */
    void awaitFiles(String name, List<String> hosts, Path directory, Duration timeout)
            throws IOException, InterruptedException {
        awaitHosts(name, hosts, timeout, host -> awaitFiles(formatName(name, host), directory));
    }

    static String formatName(String name, String host) {
        return name + "/" + host;
    }

    private interface HostTask {
        void awaitHost(String host) throws IOException, InterruptedException;
    }

    private void awaitHosts(String name, List<String> hosts, Duration timeout, HostTask task)
            throws IOException, InterruptedException {
        Set<String> missingHosts = new ConcurrentSkipListSet<>(hosts);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        try {
            var completions = new ExecutorCompletionService<Boolean>(threads);
            for (String host : hosts) {
                var _ = completions.submit(() -> {
                    task.awaitHost(host);
                    return missingHosts.remove(host);
                });
            }
            Stopwatch stopwatch = Stopwatch.createStarted();
            for (int count = 0; count < hosts.size(); ) {
                Future<Boolean> completion = completions.poll(PROGRESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                if (completion != null) {
                    completion.get();
                    count++;
                    continue;
                }
                String text = "'%s' from %d machines: %s"
                        .formatted(
                                name,
                                missingHosts.size(),
                                missingHosts.stream()
                                        .limit(MAX_LISTED_HOST_COUNT)
                                        .toList());
                if (stopwatch.elapsed().compareTo(timeout) > 0) {
                    throw new IOException("No " + text + " after " + timeout.toSeconds() + " s");
                }
                progressListener.accept("Waiting for " + text);
            }
        } catch (ExecutionException e) {
            throw new IOException("Cannot receive '" + name + "': " + e.getCause(), e);
        } finally {
            threads.shutdownNow();
        }
    }

    private void putBody(String name, HttpRequest.BodyPublisher body) throws IOException, InterruptedException {
        sendRequest(
                createRequest(name).timeout(TRANSFER_TIMEOUT).PUT(body).build(),
                HttpResponse.BodyHandlers.discarding());
    }

    private <T> T awaitBody(String name, HttpResponse.BodyHandler<T> handler) throws IOException, InterruptedException {
        HttpRequest request = createRequest(name)
                .timeout(ExchangeServer.POLL_TIMEOUT.plus(CONTACT_TIMEOUT))
                .build();
        HttpResponse<T> response;
        do {
            response = sendRequest(request, handler);
        } while (response.statusCode() != HttpURLConnection.HTTP_OK);
        return response.body();
    }

    private HttpRequest.Builder createRequest(String name) {
        return HttpRequest.newBuilder(baseUri.resolve(ExchangeServer.FILES_PATH + name))
                .header(ExchangeServer.MACHINE_HEADER, ownHost);
    }

    private <T> HttpResponse<T> sendRequest(HttpRequest request, HttpResponse.BodyHandler<T> handler)
            throws IOException, InterruptedException {
        Stopwatch sinceFailure = Stopwatch.createUnstarted();
        while (true) {
            try {
                HttpResponse<T> response = client.send(request, handler);
                hasConnected = true;
                return response;
            } catch (IOException e) {
                if (!sinceFailure.isRunning()) {
                    sinceFailure.start();
                } else if (sinceFailure.elapsed().compareTo(hasConnected ? CONTACT_TIMEOUT : START_TIMEOUT) > 0) {
                    throw new IOException("The coordinator at " + baseUri + " does not answer: " + e, e);
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
