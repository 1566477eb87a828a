package io.gridshed.gateway.digest;

import io.gridshed.gateway.proto.Digest;
import java.util.HashMap;
import java.util.Map;

/** Takes the place of {@link DigestStreams} in a single-threaded simulation of gateways that has no RPC layer. */
public final class SimulatedDigestStreams {
    /** Carries the digests of one peer. */
    @FunctionalInterface
    public interface Link {
        /** Runs {@code delivery} when a message of {@code byteCount} bytes has arrived. */
        void sendMessage(int byteCount, Runnable delivery);
    }

    private final DigestExchange exchange;
    private final Map<Integer, Subscription> subscriptionsByNodeIndex = new HashMap<>();
    private boolean isUrgent;
    private long lastSendMillis;

    public SimulatedDigestStreams(DigestExchange exchange) {
        this.exchange = exchange;
        exchange.setUrgencyListener(() -> isUrgent = true);
    }

    /** Subscribes to {@code peer}, unless it is this node or its stream still works. */
    public void renewSubscription(DigestExchange peer, Link link) {
        int peerIndex = peer.getRanks().getLocalNodeIndex();
        int localIndex = exchange.getRanks().getLocalNodeIndex();
        Subscription previous = subscriptionsByNodeIndex.get(peerIndex);
        if (peerIndex == localIndex || (previous != null && !previous.hasFailed())) {
            return;
        }
        Subscription subscription = exchange.getPeers().addSubscription(peerIndex);
        subscriptionsByNodeIndex.put(peerIndex, subscription);
        var _ = peer.getPeers().addSubscriber(localIndex, new DigestOutput() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void sendDigest(Digest digest) {
                link.sendMessage(digest.getSerializedSize(), () -> subscription.receiveDigest(digest));
            }
        });
    }

    public void sendDigestsIfDue(long nowMillis) {
        if (nowMillis - lastSendMillis
                >= (isUrgent ? DigestExchange.URGENT_INTERVAL : DigestExchange.IDLE_INTERVAL).toMillis()) {
            isUrgent = false;
            lastSendMillis = nowMillis;
            exchange.sendDigests();
        }
    }
}
