package io.gridshed.cli.deployment;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Multimaps;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.hash.HashCode;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.NodeConfig;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.log.SnapshotArchives;
import io.gridshed.server.node.Futures;
import io.gridshed.server.node.LogKind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Compares the snapshots that the voters of a site's logs take at one index. */
record ReplicaComparison(ClusterDirectory directory) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record ReplicaDigest(String nodeId, long index, HashCode digest) {}

    /**
     * Repeats the snapshots until no entry commits between them, and returns a description of the comparison.
     *
     * @throws IOException if the states differ
     */
    String compareReplicas(List<NodeConfig> voters, LogKind log) throws IOException {
        String name = voters.getFirst().site() + "/" + log.getLogName();
        var sinceStart = Stopwatch.createStarted();
        // Voters that have had one digest are joined, since a busy log seldom gives all of them one index.
        MutableGraph<String> equalVoters =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        do {
            for (Collection<ReplicaDigest> group : Multimaps.index(fetchDigests(voters, log), ReplicaDigest::index)
                    .asMap()
                    .values()) {
                ReplicaDigest first = group.iterator().next();
                if (group.stream().anyMatch(other -> !other.digest().equals(first.digest()))) {
                    throw new IOException("The replicas of log=%s differ: %s. Their snapshots are in %s"
                            .formatted(name, group, directory.resolvePath("snapshots")));
                }
                group.forEach(other -> equalVoters.putEdge(first.nodeId(), other.nodeId()));
            }
            if (Graphs.reachableNodes(equalVoters, voters.getFirst().id()).size() == voters.size()) {
                return "%s has %d equal replicas".formatted(name, voters.size());
            }
        } while (sinceStart.elapsed().compareTo(TIMEOUT) < 0);
        throw new IOException(
                "The voters of log=%s took no snapshots at one index in %d s".formatted(name, TIMEOUT.toSeconds()));
    }

    private List<ReplicaDigest> fetchDigests(List<NodeConfig> voters, LogKind log) {
        return voters.stream()
                .map(voter -> CompletableFuture.supplyAsync(() -> fetchDigest(voter, log), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(Futures::awaitResult)
                .toList();
    }

    private ReplicaDigest fetchDigest(NodeConfig voter, LogKind log) {
        Path workDirectory = directory.resolvePath("snapshots").resolve(voter.id() + "-" + log.getLogName());
        Path archive = workDirectory.resolve("snapshot.zip");
        ApiRequest request = ApiRequest.createRequest("GET", SnapshotArchives.PATH, log.getLogName())
                .withAttemptTimeout(TIMEOUT);
        try (var client =
                        OperatorClient.connectToSite(directory, List.of(voter), OperatorClient.DEFAULT_RETRY_TIMEOUT);
                InputStream body = client.openResponse(
                        log == LogKind.READINGS
                                ? request.withQuery(SnapshotArchives.FILE_PARAMETER, "state")
                                : request)) {
            DurableFiles.deleteTree(workDirectory);
            Files.createDirectories(workDirectory);
            Files.copy(body, archive);
            long index = SnapshotArchives.extractArchive(archive, workDirectory);
            return new ReplicaDigest(
                    voter.id(),
                    index,
                    switch (log) {
                        case CENTER -> SnapshotDigest.computeDigest(workDirectory.resolve("center.pb"));
                        case CONTROL -> SnapshotDigest.computeDigest(workDirectory.resolve("region-state.pb"));
                        case READINGS -> SnapshotDigest.computeReadingsDigest(workDirectory.resolve("state"));
                    });
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the snapshot of node=" + voter.id(), e);
        }
    }
}
