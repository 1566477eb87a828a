package io.gridshed.region.control;

import io.gridshed.client.config.NodeConfig;
import io.gridshed.core.region.ListedRoundSource;
import io.gridshed.core.region.proto.RoundEntry;
import io.gridshed.replication.DurableFiles;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.region.proto.GetAppliedRoundRequest;
import io.gridshed.server.region.proto.RegionRoundServiceGrpc;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a round's listed form from a node that has applied it. It keeps a copy in the node's directory, because the
 * next start may replay the round when no node has it in its state.
 */
final class ListedRoundFetcher implements ListedRoundSource, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ListedRoundFetcher.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** Long enough for the cell to start, and for the round's proposer to replay its log. */
    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(5);

    private final NodeContext context;
    private volatile boolean isClosed;

    ListedRoundFetcher(NodeContext context) {
        this.context = context;
    }

    @Override
    public Optional<RoundEntry> findListedRound(long logIndex, RoundEntry compact) {
        Path file = context.dataDirectory()
                .resolve("listed-round-%d-%08x.pb"
                        .formatted(logIndex, compact.getDerivation().getChecksum()));
        try {
            if (Files.exists(file)) {
                return Optional.of(RoundEntry.parseFrom(Files.readAllBytes(file)));
            }
            LOG.warn(
                    "This node cannot derive the round of event_id={} at log_index={}, and waits for a node that has"
                            + " applied it",
                    compact.getEventId(),
                    logIndex);
            Optional<RoundEntry> listed = fetchRound(GetAppliedRoundRequest.newBuilder()
                    .setLogIndex(logIndex)
                    .setCompactRound(compact)
                    .build());
            if (listed.isPresent()) {
                DurableFiles.replaceFile(file, listed.get().toByteArray());
            }
            return listed;
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read or write file=" + file, exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }

    /** Ends a wait, which would delay closing the log. */
    @Override
    public void close() {
        isClosed = true;
    }

    private Optional<RoundEntry> fetchRound(GetAppliedRoundRequest request) throws InterruptedException {
        long startNanos = context.timeSource().getMonotonicNanos();
        while (!isClosed
                && !context.getPeers().isEmpty()
                && context.timeSource().getMonotonicNanos() - startNanos < FETCH_TIMEOUT.toNanos()) {
            for (NodeConfig peer : context.getPeers()) {
                try {
                    return Optional.of(RegionRoundServiceGrpc.newBlockingStub(
                                    context.channels().getChannel(peer.id(), CALL_TIMEOUT))
                            .getAppliedRound(request));
                } catch (StatusRuntimeException exception) {
                    LOG.debug("No listed round from node={}: {}", peer.id(), exception.getStatus());
                }
            }
            context.runtime().getWaiter().sleepFor(RETRY_DELAY);
        }
        return Optional.empty();
    }
}
