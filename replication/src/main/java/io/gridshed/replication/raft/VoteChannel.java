package io.gridshed.replication.raft;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Decides when the channel that carries vote requests to one peer is replaced. Ratis's channels have no keepalive, so
 * after a partition TCP's retransmission backoff stalls them for up to two minutes. Thread-safe.
 */
final class VoteChannel {
    /** An election cancels its requests within a second or two, so the waits of consecutive requests add up. */
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

    /** Long enough for a TLS handshake in a new JVM on an overloaded machine, which would otherwise start over. */
    private static final Duration MIN_REPLACEMENT_INTERVAL = Duration.ofSeconds(10);

    private final Ticker ticker;
    private Duration unansweredDuration = Duration.ZERO;
    private long replacementNanos;

    VoteChannel(Ticker ticker) {
        this.ticker = ticker;
        replacementNanos = ticker.read() - MIN_REPLACEMENT_INTERVAL.toNanos();
    }

    synchronized void recordReply() {
        unansweredDuration = Duration.ZERO;
    }

    /** Returns whether the caller must replace the channel, after a request failed with {@code code}. */
    synchronized boolean recordFailure(Status.Code code, Duration requestDuration) {
        if (code != Status.Code.DEADLINE_EXCEEDED && code != Status.Code.CANCELLED) {
            unansweredDuration = Duration.ZERO;
            // A channel to a peer that was down backs off for up to 120 s. A new channel connects at once.
            return code == Status.Code.UNAVAILABLE;
        }
        unansweredDuration = unansweredDuration.plus(requestDuration);
        if (unansweredDuration.compareTo(REPLY_TIMEOUT) < 0
                || ticker.read() - replacementNanos < MIN_REPLACEMENT_INTERVAL.toNanos()) {
            return false;
        }
        unansweredDuration = Duration.ZERO;
        replacementNanos = ticker.read();
        return true;
    }
}
