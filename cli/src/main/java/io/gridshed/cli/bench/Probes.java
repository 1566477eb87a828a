package io.gridshed.cli.bench;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.Closer;
import io.gridshed.client.auth.Role;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TokenDetails;
import io.gridshed.client.operator.TokenRequest;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Times the operations that no load may delay, as their clients and devices see them. */
final class Probes {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** 450 MW from 5M devices. */
    private static final double EMERGENCY_MW_PER_DEVICE = 90e-6;

    private final ClusterDirectory directory;
    private final ClusterConfig config;
    private final OperatorClient center;
    private final CommandArrivals arrivals;
    private final double targetMw;
    private final MqttLogin login;

    /** The times of each probe in seconds, and the trials that failed. */
    record Samples(ListMultimap<String, Double> secondsByName, List<String> failures) {
        Samples() {
            this(LinkedListMultimap.create(), new ArrayList<>());
        }

        private void addSample(String name, long startNanos, long endNanos) {
            secondsByName.put(name, (endNanos - startNanos) / 1e9);
        }
    }

    @FunctionalInterface
    private interface Probe {
        void runProbe(Samples samples) throws IOException, InterruptedException, ExecutionException, TimeoutException;
    }

    Probes(
            ClusterDirectory directory,
            OperatorClient center,
            CommandArrivals arrivals,
            double deviceCount,
            Path workDirectory)
            throws IOException {
        this.directory = directory;
        this.center = center;
        this.arrivals = arrivals;
        config = directory.readConfig();
        targetMw = EMERGENCY_MW_PER_DEVICE * deviceCount;
        login = new MqttLogin(directory, center, OperatorLoad.getLoadedRegionNode(config), workDirectory);
    }

    void runTrial(Samples samples) throws InterruptedException {
        for (Probe probe : List.<Probe>of(this::timeEmergency, this::timeRevocation, this::timeLogin)) {
            try {
                probe.runProbe(samples);
            } catch (IOException | ExecutionException | TimeoutException | ProblemException e) {
                samples.failures().add(e.toString());
            }
        }
    }

    /** Returns a confirmed request for an event of one hour. */
    static EventRequest createEventRequest(String eventId, Scope scope, double targetMw, int priority) {
        return new EventRequest(
                eventId, null, scope, Math.max(0.001, targetMw), null, null, 3600L, null, null, priority, true);
    }

    /** @throws IOException unless the change is committed for every region */
    static void checkCommitted(OperationResponse response) throws IOException {
        if ((response.outcome() != Outcome.ACKNOWLEDGED && response.outcome() != Outcome.PENDING)
                || !response.refusedRegions().isEmpty()) {
            throw new IOException("outcome=%s refused_regions=%s: %s"
                    .formatted(response.outcome(), response.refusedRegions(), response.detail()));
        }
    }

    private void timeEmergency(Samples samples)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        String eventId = "emergency-" + System.currentTimeMillis();
        List<String> regions = config.getCellNames();
        CommandArrivals.Recording recording = arrivals.startRecording(eventId);
        long cancelNanos;
        try {
            long createNanos = System.nanoTime();
            checkCommitted(center.createEvent(eventId, createEventRequest(eventId, Scope.ALL, targetMw, 100)));
            var _ = Polling.waitUntil(
                    TIMEOUT, () -> recording.findFirstCurtailmentNanos(regions).isPresent());
            samples.addSample(
                    "emergency's first command",
                    createNanos,
                    recording
                            .findFirstCurtailmentNanos(regions)
                            .orElseThrow(
                                    () -> new IOException("A region sent no curtailment for event_id=" + eventId)));
            recording.awaitEndOfBurst();
            timeExemption(samples, recording);
        } finally {
            cancelNanos = System.nanoTime();
            checkCommitted(center.cancelEvent("cancel-" + eventId, eventId, CancelRequest.DEFAULT));
            recording.awaitEndOfBurst();
        }
        samples.addSample(
                "cancel's first command",
                cancelNanos,
                recording
                        .findFirstCancelNanos(regions)
                        .filter(releaseNanos -> releaseNanos > cancelNanos)
                        .orElseThrow(() ->
                                new IOException("A region sent no release for the cancel of event_id=" + eventId)));
    }

    private void timeExemption(Samples samples, CommandArrivals.Recording recording)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        String deviceId = recording.getCurtailedDeviceId().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        CompletableFuture<Long> release = recording.watchRelease(deviceId);
        long startNanos = System.nanoTime();
        checkCommitted(center.addExemption(
                UUID.randomUUID().toString(),
                ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of(deviceId), "medical")));
        long responseNanos = System.nanoTime();
        samples.addSample(
                "medical exemption's release", startNanos, release.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        samples.addSample("medical exemption's response", startNanos, responseNanos);
    }

    /** Measures the time until the last node of the cluster rejects the token, on an open connection and on a new one. */
    private void timeRevocation(Samples samples) throws IOException, InterruptedException, ExecutionException {
        TokenDetails token =
                center.issueToken(UUID.randomUUID().toString(), new TokenRequest("benchmark", Role.METRICS, null));
        // Virtual threads would wait behind those of the load.
        try (Closer clients = Closer.create();
                ExecutorService executor = Executors.newCachedThreadPool()) {
            ListMultimap<String, Callable<Long>> polls = LinkedListMultimap.create();
            for (NodeConfig node : config.nodes()) {
                OperatorClient connected = createClient(node, token, clients);
                if (isRejected(connected)) {
                    throw new IOException("node=" + node.id() + " rejects a valid token");
                }
                OperatorClient unconnected = createClient(node, token, clients);
                polls.put("token rejected, open connections", () -> awaitRejection(node, connected));
                polls.put("token rejected, new connections", () -> awaitRejection(node, unconnected));
            }
            long startNanos = System.nanoTime();
            ListMultimap<String, Future<Long>> rejections = LinkedListMultimap.create();
            polls.forEach((name, poll) -> rejections.put(name, executor.submit(poll)));
            checkCommitted(center.sendChange(
                    UUID.randomUUID().toString(),
                    ApiRequest.createRequest("DELETE", "/v1/tokens/{}", token.tokenId())));
            for (String name : rejections.keySet()) {
                long lastNanos = startNanos;
                for (Future<Long> rejection : rejections.get(name)) {
                    lastNanos = Math.max(lastNanos, rejection.get());
                }
                samples.addSample(name, startNanos, lastNanos);
            }
        }
    }

    private OperatorClient createClient(NodeConfig node, TokenDetails token, Closer closer) {
        var client = new OperatorClient(
                List.of(node.getOperatorUri()),
                directory.getSecrets().getAuthorityCertificateFile(),
                Objects.requireNonNull(token.token()),
                Duration.ZERO);
        closer.register(client::close);
        return client;
    }

    private static long awaitRejection(NodeConfig node, OperatorClient client) throws IOException {
        if (!Polling.waitUntil(TIMEOUT, () -> isRejected(client))) {
            throw new IOException("node=" + node.id() + " has not rejected a revoked token");
        }
        return System.nanoTime();
    }

    private static boolean isRejected(OperatorClient client) {
        try {
            client.getNode();
            return false;
        } catch (ProblemException e) {
            return e.getProblem().hasType(ProblemType.UNAUTHENTICATED);
        }
    }

    private void timeLogin(Samples samples) throws IOException {
        long startNanos = System.nanoTime();
        login.logInDevice();
        samples.addSample("MQTT login", startNanos, System.nanoTime());
    }
}
