package io.gridshed.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.http.Health;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Copies a log's snapshot from the first voter that can send one. */
record SnapshotDownloader(ClusterDirectory cluster, SnapshotDownloader.BodyWriter writer, PrintWriter progress) {
    /** A node writes the snapshot and verifies its checksums before it answers. */
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofHours(1);

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_FAILED_PROBE_COUNT = 2;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    @FunctionalInterface
    interface BodyWriter {
        void writeFile(InputStream body, Path file) throws IOException;
    }

    /** Writes a current snapshot of one of the site's logs to {@code file}. */
    void downloadArchive(String site, LogKind log, Path file) throws IOException {
        progress.println("Reading the " + log.getLogName() + " log of " + site);
        downloadFromSite(site, createRequest(log), file);
    }

    /** Writes the part of the region's readings snapshot that has its outbox to {@code file}. */
    void downloadOutbox(String region, Path file) throws IOException {
        progress.println("Reading the outbox of " + region);
        downloadFromSite(
                region,
                createRequest(LogKind.READINGS).withQuery(SnapshotArchives.FILE_PARAMETER, EarlierOutbox.STATE_FILE),
                file);
    }

    private static ApiRequest createRequest(LogKind log) {
        return ApiRequest.createRequest("GET", SnapshotArchives.PATH, log.getLogName())
                .withAttemptTimeout(SNAPSHOT_TIMEOUT);
    }

    private void downloadFromSite(String site, ApiRequest request, Path file) throws IOException {
        long deadlineNanos = System.nanoTime() + OperatorClient.DEFAULT_RETRY_TIMEOUT.toNanos();
        List<NodeConfig> voters = cluster.readConfig().getVoters(site);
        try {
            for (int attemptCount = 1; ; attemptCount++) {
                NodeConfig voter = voters.get((attemptCount - 1) % voters.size());
                try {
                    downloadFromNode(voter, request, file);
                    return;
                } catch (ProblemException | IOException e) {
                    if ((e instanceof ProblemException problem && !isNodeFailure(problem))
                            || (attemptCount >= voters.size() && System.nanoTime() - deadlineNanos >= 0)) {
                        throw e;
                    }
                    if (attemptCount <= voters.size()) {
                        progress.println("node=" + voter.id() + " sent no snapshot: " + e.getMessage());
                    }
                }
                Thread.sleep(RETRY_DELAY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The download of site=" + site + " was interrupted");
        }
    }

    private static boolean isNodeFailure(ProblemException e) {
        return e.getProblem().status() >= 500 || e.getProblem().hasType(ProblemType.OVERLOADED);
    }

    /** A snapshot may take long, so only the node's silence on a second connection ends the wait. */
    private void downloadFromNode(NodeConfig node, ApiRequest request, Path file)
            throws IOException, InterruptedException {
        // Closing the client ends the download, for which the executor then waits.
        try (var executor = Executors.newVirtualThreadPerTaskExecutor();
                var client = OperatorClient.connectToSite(cluster, List.of(node), Duration.ZERO)) {
            Future<Path> download = executor.submit(() -> {
                try (InputStream body = client.openResponse(request)) {
                    writer.writeFile(body, file);
                }
                return file;
            });
            int failedProbeCount = 0;
            while (!awaitDownload(download)) {
                failedProbeCount = isAnswering(client) ? 0 : failedProbeCount + 1;
                if (failedProbeCount >= MAX_FAILED_PROBE_COUNT && download.cancel(/* mayInterruptIfRunning= */ true)) {
                    throw ProblemType.UNAVAILABLE.createException("node=" + node.id() + " has stopped answering");
                }
            }
        }
    }

    private static boolean awaitDownload(Future<Path> download) throws IOException, InterruptedException {
        try {
            download.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            Throwable cause = requireNonNull(e.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IllegalStateException(e);
        }
    }

    private static boolean isAnswering(OperatorClient client) {
        try {
            client.sendRequest(
                    ApiRequest.createRequest("GET", "/health/live").withAttemptTimeout(PROBE_TIMEOUT), Health.class);
            return true;
        } catch (ProblemException e) {
            return e.getProblem().status() < 500;
        }
    }
}
