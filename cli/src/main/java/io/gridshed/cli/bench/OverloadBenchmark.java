package io.gridshed.cli.bench;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.results.ResultsClient;
import io.gridshed.simulator.fleet.population.Feeder;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.runner.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Runs the probes on a quiet cluster, and again beside feeder events and an {@link OperatorLoad}. */
final class OverloadBenchmark {
    private static final double FEEDER_EVENT_MW_PER_DEVICE = 60e-6;
    private static final double MIN_ONLINE_FRACTION = 0.98;
    private static final int CONCURRENT_REQUEST_COUNT = 16;
    private static final double PROGRESS_LINES_PER_SECOND = 0.2;
    private static final Duration FEEDER_REQUESTS_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(15);
    /** Covers a survey and a round of every event, and lets queues reach their steady length. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(15);

    private final ClusterDirectory directory;
    private final OperatorClient center;
    private final Population population;
    private final LoadOptions options;
    private final Consumer<String> progress;
    private final HotFeeders feeders;
    private final String eventIdSuffix = "-" + Instant.now().getEpochSecond();

    @FunctionalInterface
    private interface FeederRequest {
        void sendRequest(Feeder feeder) throws IOException;
    }

    OverloadBenchmark(
            ClusterDirectory directory,
            OperatorClient center,
            Population population,
            LoadOptions options,
            Consumer<String> progress) {
        this.directory = directory;
        this.center = center;
        this.population = population;
        this.options = options;
        this.progress = progress;
        feeders = new HotFeeders(population, options.feederEventCount);
    }

    OverloadReport runBenchmark(CommandArrivals arrivals, Path workDirectory) throws IOException, InterruptedException {
        waitUntilOnline();
        var probes = new Probes(
                directory, center, arrivals, options.runningFraction * population.getDeviceCount(), workDirectory);
        progress.accept("Warming up with one trial");
        probes.runTrial(new Probes.Samples());
        OverloadReport.Phase quiet = runPhase("Quiet", probes);

        progress.accept("Creating " + feeders.getFeeders().size() + " feeder events");
        List<String> failures = new ArrayList<>(sendFeederRequests("events", this::createFeederEvent));
        var load = new OperatorLoad(
                directory, population, feeders, this::getEventId, options, workDirectory.resolve("import.csv"));
        OverloadReport.Phase loaded;
        Stopwatch publication = Stopwatch.createUnstarted();
        try (load) {
            loaded = runPhase("Loaded", probes);
            progress.accept("Cancelling the feeder events, and requesting their results");
            publication.start();
            Probes.checkCommitted(center.cancelAllEvents(UUID.randomUUID().toString(), CancelRequest.DEFAULT));
            failures.addAll(sendFeederRequests(
                    "results", feeder -> new ResultsClient(center).requestVersion(getEventId(feeder))));
            publication.stop();
        }
        return new OverloadReport(
                directory.readConfig().getNodeIds(),
                quiet,
                loaded,
                NodeUsage.measureNodes(directory),
                load.listSummaries(),
                feeders.getFeeders().size(),
                publication.elapsed(),
                failures);
    }

    /** Asks the regions, since other processes may run most of the devices. */
    private void waitUntilOnline() throws IOException {
        long expectedCount = Math.round(options.runningFraction
                * IntStream.range(0, population.getDeviceCount())
                        .filter(device -> !population.isPermanentlyOffline(device))
                        .count());
        RateLimiter progressLimiter = RateLimiter.create(PROGRESS_LINES_PER_SECOND);
        boolean isOnline = Polling.waitUntil(CONNECT_TIMEOUT, () -> {
            int onlineCount = center.getHealth().regions().stream()
                    .mapToInt(region -> Objects.requireNonNullElse(region.onlineCount(), 0))
                    .sum();
            if (progressLimiter.tryAcquire()) {
                progress.accept(onlineCount + " of " + expectedCount + " devices are online");
            }
            return onlineCount >= MIN_ONLINE_FRACTION * expectedCount;
        });
        if (!isOnline) {
            throw new IOException("The fleet is not online after " + CONNECT_TIMEOUT.toMinutes()
                    + " minutes. Is every shard running?");
        }
    }

    private OverloadReport.Phase runPhase(String name, Probes probes) throws IOException, InterruptedException {
        Thread.sleep(SETTLING_TIME);
        var samples = new Probes.Samples();
        for (int trial = 1; trial <= options.trialCount; trial++) {
            int failureCount = samples.failures().size();
            probes.runTrial(samples);
            samples.failures().stream().skip(failureCount).forEach(progress);
            progress.accept("%s trial %d of %d, in ms: %s"
                    .formatted(
                            name,
                            trial,
                            options.trialCount,
                            Maps.transformValues(
                                    samples.secondsByName().asMap(),
                                    seconds -> Math.round(1000 * Iterables.getLast(seconds)))));
        }
        return new OverloadReport.Phase(samples, NodeUsage.measureNodes(directory));
    }

    private void createFeederEvent(Feeder feeder) throws IOException {
        double targetMw = FEEDER_EVENT_MW_PER_DEVICE
                * feeder.fleetFraction()
                * options.runningFraction
                * population.getDeviceCount();
        Probes.checkCommitted(center.createEvent(
                getEventId(feeder),
                Probes.createEventRequest(
                        getEventId(feeder),
                        Scope.ofFeeder(feeder.feederId()),
                        targetMw,
                        EventRequest.DEFAULT_PRIORITY)));
    }

    /** Sends one request per hot feeder, and describes those that failed. */
    private List<String> sendFeederRequests(String name, FeederRequest request) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        var answeredCount = new AtomicInteger();
        RateLimiter progressLimiter = RateLimiter.create(PROGRESS_LINES_PER_SECOND);
        return feeders.getFeeders().stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, feeder -> {
                    try {
                        if (stopwatch.elapsed().compareTo(FEEDER_REQUESTS_TIMEOUT) > 0) {
                            return Optional.of("The feeder " + name + " were unfinished after "
                                    + FEEDER_REQUESTS_TIMEOUT.toSeconds() + " s");
                        }
                        request.sendRequest(feeder);
                        int count = answeredCount.incrementAndGet();
                        if (progressLimiter.tryAcquire()) {
                            progress.accept("%d feeder %s after %d s"
                                    .formatted(count, name, stopwatch.elapsed().toSeconds()));
                        }
                        return Optional.<String>empty();
                    } catch (IOException | ProblemException e) {
                        return Optional.of("event_id=" + getEventId(feeder) + ": " + e.getMessage());
                    }
                }))
                .flatMap(Optional::stream)
                .distinct()
                .toList();
    }

    private String getEventId(Feeder feeder) {
        return feeder.feederId() + eventIdSuffix;
    }
}
