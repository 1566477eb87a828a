package io.gridshed.replication.raft;

import io.gridshed.replication.proto.ReplicaStatus;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/** Status requests to one peer over one long-lived call, which costs far less than a call per request. Thread-safe. */
final class StatusStream extends ClientCall.Listener<byte[]> {
    private final ClientCall<byte[], byte[]> call;
    private final Queue<Request> pending = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Status closeStatus;

    private record Request(Timestamp sendTime, CompletableFuture<ReplicaStatus> reply) {}

    private StatusStream(ClientCall<byte[], byte[]> call) {
        this.call = call;
    }

    static StatusStream startStream(ClientCall<byte[], byte[]> call) {
        var stream = new StatusStream(call);
        call.start(stream, new Metadata());
        call.request(Integer.MAX_VALUE);
        return stream;
    }

    /** Returns the status that the peer reads after it has received this request. */
    CompletableFuture<ReplicaStatus> requestStatus() {
        var request = new Request(Timestamp.currentTime(), new CompletableFuture<>());
        synchronized (this) {
            // A message for every queued request, in the same order, pairs replies with requests.
            pending.add(request);
            call.sendMessage(PeerProtocol.EMPTY);
        }
        failPendingIfClosed();
        return request.reply();
    }

    boolean isClosed() {
        return closeStatus != null;
    }

    /** Returns how long the oldest unanswered request has waited, or 0. */
    long getLongestWaitMillis() {
        Request oldest = pending.peek();
        return oldest == null ? 0 : oldest.sendTime().elapsedTimeMs();
    }

    @Override
    public void onMessage(byte[] message) {
        pending.remove().reply().complete(PeerProtocol.parseMessage(ReplicaStatus.parser(), message));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        closeStatus = status;
        failPendingIfClosed();
    }

    private void failPendingIfClosed() {
        Status status = closeStatus;
        if (status != null) {
            for (Request request = pending.poll(); request != null; request = pending.poll()) {
                request.reply().completeExceptionally(status.asRuntimeException());
            }
        }
    }
}
