package io.gridshed.gateway.digest;

import com.google.common.collect.Maps;
import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.gateway.proto.Digest;
import io.gridshed.gateway.proto.GatewayServiceGrpc;
import io.gridshed.gateway.proto.ListObservationsRequest;
import io.gridshed.gateway.proto.PublishDigestsRequest;
import io.gridshed.server.task.TaskRunner;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this node's digests to each peer, from a thread and a bounded queue per peer, so that a dead peer delays no
 * other. A lost digest is not sent again: the device's next sync replaces it.
 */
public final class DigestPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DigestPublisher.class);
    private static final int QUEUE_CAPACITY = 128;
    private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(30);

    /** Shards publish within one poll interval of each other; waiting for them all saves RPCs. */
    private static final Duration LINGER = Duration.ofMillis(6);

    private final String region;
    private final String nodeId;
    private final Map<Channel, BlockingQueue<Digest>> queues;
    private final LongAdder droppedCount = new LongAdder();
    private final TaskRunner tasks;

    /** @param tasks is closed with the publisher */
    public DigestPublisher(String region, String nodeId, List<Channel> peers, TaskRunner tasks) {
        this.tasks = tasks;
        this.region = region;
        this.nodeId = nodeId;
        queues = Maps.toMap(peers, _ -> new ArrayBlockingQueue<>(QUEUE_CAPACITY));
    }

    /** Starts the threads, and copies what the peers have observed so far into {@code observations}. */
    public void startPublishing(DeviceObservations observations) {
        queues.forEach((peer, queue) -> {
            tasks.repeatTask("gateway-digest", Duration.ZERO, () -> sendDigests(peer, queue));
            tasks.startTask("gateway-observations", () -> copyObservations(peer, observations));
        });
    }

    /** Queues {@code digest} for every peer without blocking. */
    public void publishDigest(Digest digest) {
        for (BlockingQueue<Digest> queue : queues.values()) {
            if (!queue.offer(digest)) {
                droppedCount.increment();
            }
        }
    }

    /** Returns the number of digests, counted per peer, that met a full queue or a failed RPC. */
    public long getDroppedCount() {
        return droppedCount.sum();
    }

    @Override
    public void close() {
        tasks.close();
    }

    private void sendDigests(Channel peer, BlockingQueue<Digest> queue) throws InterruptedException {
        List<Digest> digests = new ArrayList<>(List.of(queue.take()));
        Thread.sleep(LINGER);
        queue.drainTo(digests);
        sendRequest(peer, digests);
    }

    private void sendRequest(Channel peer, List<Digest> digests) {
        try {
            var _ = GatewayServiceGrpc.newBlockingStub(peer)
                    .withDeadlineAfter(PUBLISH_TIMEOUT)
                    .publishDigests(PublishDigestsRequest.newBuilder()
                            .setRegion(region)
                            .setNodeId(nodeId)
                            .addAllDigests(digests)
                            .build());
        } catch (StatusRuntimeException e) {
            droppedCount.add(digests.size());
            LOG.debug("Cannot publish digests to peer={}: {}", peer.authority(), e.getStatus());
        }
    }

    /** Without this, a restarted node that became leader would find few candidates for a keepalive interval. */
    private void copyObservations(Channel peer, DeviceObservations observations) {
        try {
            GatewayServiceGrpc.newBlockingStub(peer)
                    .withDeadlineAfter(LIST_TIMEOUT)
                    .listObservations(ListObservationsRequest.newBuilder()
                            .setRegion(region)
                            .build())
                    .forEachRemaining(digest -> Digests.applyDigest(digest, observations));
        } catch (StatusRuntimeException e) {
            LOG.debug("Cannot copy the observations of peer={}: {}", peer.authority(), e.getStatus());
        }
    }
}
