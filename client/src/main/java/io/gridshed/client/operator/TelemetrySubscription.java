package io.gridshed.client.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridshed.client.http.ProblemException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads the telemetry streams of all center nodes at once, so that the loss of one costs no sample. One thread may use it. */
public final class TelemetrySubscription implements AutoCloseable {
    private static final String DATA_PREFIX = "data: ";
    private static final Duration IDLE_TIMEOUT = TelemetrySample.INTERVAL.multipliedBy(3);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(1);

    /** How long a sample with a disconnected region waits for that of a node which may reach the region. */
    private static final Duration ALTERNATIVE_TIMEOUT = Duration.ofMillis(300);

    private final BlockingQueue<TelemetrySample> samples = new ArrayBlockingQueue<>(64);
    private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
    private final List<OperatorClient> nodeClients;
    private volatile @Nullable ProblemException refusal;
    private Instant lastTime = Instant.MIN;

    public TelemetrySubscription(OperatorClient center) {
        nodeClients = center.createNodeClients();
        nodeClients.forEach(client -> readers.execute(() -> followNode(client)));
    }

    /**
     * Returns the next sample, or nothing if no node has sent one for three intervals.
     *
     * @throws ProblemException if a node refuses the token or has no such route
     */
    public Optional<TelemetrySample> awaitSample() throws InterruptedException {
        TelemetrySample best = pollNewSample(System.nanoTime() + IDLE_TIMEOUT.toNanos());
        if (best == null) {
            if (refusal != null) {
                throw refusal;
            }
            // A node whose clock was ahead must not hide the samples of the others.
            lastTime = Instant.MIN;
            return Optional.empty();
        }
        long deadlineNanos = System.nanoTime() + ALTERNATIVE_TIMEOUT.toNanos();
        while (countDisconnectedRegions(best) > 0) {
            TelemetrySample other = pollNewSample(deadlineNanos);
            if (other == null) {
                break;
            }
            best = countDisconnectedRegions(other) < countDisconnectedRegions(best) ? other : best;
        }
        lastTime = best.time();
        return Optional.of(best);
    }

    @Override
    public void close() {
        readers.shutdownNow();
        nodeClients.forEach(OperatorClient::close);
    }

    private @Nullable TelemetrySample pollNewSample(long deadlineNanos) throws InterruptedException {
        TelemetrySample sample;
        do {
            sample = samples.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } while (sample != null && !sample.time().isAfter(lastTime));
        return sample;
    }

    private void followNode(OperatorClient client) {
        try {
            while (!readers.isShutdown()) {
                readStream(client);
                Thread.sleep(RECONNECT_DELAY);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void readStream(OperatorClient client) throws InterruptedException {
        var request =
                ApiRequest.createRequest("GET", TelemetrySample.STREAM_PATH).withAttemptTimeout(IDLE_TIMEOUT);
        try (var lines = new BufferedReader(new InputStreamReader(client.openResponse(request), UTF_8))) {
            refusal = null;
            for (String line = lines.readLine(); line != null && !readers.isShutdown(); line = lines.readLine()) {
                if (line.startsWith(DATA_PREFIX)) {
                    samples.put(OperatorClient.READER.readValue(
                            line.substring(DATA_PREFIX.length()), TelemetrySample.class));
                }
            }
        } catch (ProblemException e) {
            if (Set.of(401, 403, 404).contains(e.getProblem().status())) {
                refusal = e;
            }
        } catch (IOException _) {
            // The caller reconnects, and the other nodes supply the samples meanwhile.
        }
    }

    private static long countDisconnectedRegions(TelemetrySample sample) {
        return sample.regions().stream().filter(region -> !region.isConnected()).count();
    }
}
