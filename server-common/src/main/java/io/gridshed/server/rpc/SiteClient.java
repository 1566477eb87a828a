package io.gridshed.server.rpc;

import com.google.common.base.Throwables;
import io.gridshed.client.operator.HedgedAttempts;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Calls whichever node of a site answers. A call goes to the node that answered last; it is repeated on the next node
 * when that one is unavailable or does not list the caller, and also sent there when no answer comes within the hedge
 * delay. Requests must therefore be idempotent. While the site is silent, the relays follow its last node.
 */
public final class SiteClient implements SiteCaller {
    private static final Executor EXECUTOR =
            task -> Thread.ofVirtual().name("site-call").start(task);
    private static final Set<Status.Code> RETRYABLE_CODES =
            EnumSet.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.CANCELLED);
    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(20).toNanos();

    /** Status calls are a second apart. Relaying to a site that answers them would only add to its load. */
    private static final long MIN_RELAY_SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

    private final String site;
    private final List<Channel> directChannels;
    private final List<Channel> allChannels;
    private volatile int preferredIndex;
    private volatile long relayStartNanos = System.nanoTime();

    SiteClient(String site, List<Channel> directChannels, List<Channel> relayChannels) {
        this.site = site;
        this.directChannels = List.copyOf(directChannels);
        allChannels =
                Stream.concat(directChannels.stream(), relayChannels.stream()).toList();
    }

    /** Returns the direct channel to the node that answered last. */
    Channel getPreferredChannel() {
        if (directChannels.isEmpty()) {
            throw Status.UNAVAILABLE
                    .withDescription("site=" + site + " is not in this node's topology yet")
                    .asRuntimeException();
        }
        return directChannels.get(preferredIndex);
    }

    /** Runs {@link #callSite} on a virtual thread. */
    @Override
    public <R> CompletableFuture<R> callSiteAsync(Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
        return CompletableFuture.supplyAsync(() -> callSite(timeout, hedgeDelay, request), EXECUTOR);
    }

    /**
     * Returns the first answer.
     *
     * @param request makes blocking calls on the given channel, which carries the deadline; it may run on several
     *     threads at once, and is interrupted when another attempt has answered
     * @throws StatusRuntimeException with UNAVAILABLE if no node answered within {@code timeout} (the request may still
     *     have taken effect), with UNAUTHENTICATED if no node or relay lists the caller, or with the status of a node
     *     that rejected the request
     */
    @Override
    public <R> R callSite(Duration timeout, Duration hedgeDelay, Function<Channel, R> request) {
        Deadline deadline = Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
        Status lastStatus = Status.DEADLINE_EXCEEDED;
        // The indexes into allChannels that have no pending attempt.
        Queue<Integer> dueIndexes = new ArrayDeque<>();
        int firstIndex = preferredIndex;
        for (int offset = 0; offset < allChannels.size(); offset++) {
            dueIndexes.add(isDirect(offset) ? (firstIndex + offset) % directChannels.size() : offset);
        }
        Set<Integer> refusingIndexes = new HashSet<>();
        long nextAttemptNanos = System.nanoTime();
        try (var attempts = new HedgedAttempts<R>(EXECUTOR)) {
            while (!deadline.isExpired()) {
                long nowNanos = System.nanoTime();
                if (nextAttemptNanos - nowNanos <= 0) {
                    dueIndexes.stream()
                            .filter(index -> isDirect(index) || nowNanos - relayStartNanos >= 0)
                            .findFirst()
                            .ifPresent(index -> {
                                dueIndexes.remove(index);
                                Channel channel = applyDeadline(allChannels.get(index), deadline);
                                attempts.startAttempt(index, () -> request.apply(channel));
                            });
                    nextAttemptNanos = nowNanos + hedgeDelay.toNanos();
                }
                long waitNanos = Math.min(deadline.timeRemaining(TimeUnit.NANOSECONDS), nextAttemptNanos - nowNanos);
                HedgedAttempts.Completion<R> completion = attempts.pollCompletion(waitNanos);
                if (completion == null) {
                    continue;
                }
                if (completion.isSuccessful()) {
                    if (isDirect(completion.nodeIndex())) {
                        preferredIndex = completion.nodeIndex();
                        relayStartNanos = System.nanoTime() + MIN_RELAY_SILENCE_NANOS;
                    }
                    return completion.future().resultNow();
                }
                lastStatus = getRetryableStatus(completion.future().exceptionNow());
                if (isCallerUnlisted(lastStatus)) {
                    refusingIndexes.add(completion.nodeIndex());
                    if (refusingIndexes.size() == allChannels.size()) {
                        throw lastStatus.asRuntimeException();
                    }
                }
                dueIndexes.add(completion.nodeIndex());
                nextAttemptNanos = System.nanoTime() + RETRY_DELAY_NANOS;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Status.CANCELLED.withCause(e).asRuntimeException();
        }
        throw Status.UNAVAILABLE
                .withDescription("site=%s did not answer within %d ms (last status: %s %s)"
                        .formatted(
                                site,
                                timeout.toMillis(),
                                lastStatus.getCode(),
                                Objects.toString(lastStatus.getDescription(), "")))
                .asRuntimeException();
    }

    private boolean isDirect(int channelIndex) {
        return channelIndex < directChannels.size();
    }

    /**
     * Returns whether another node might answer a call that failed with {@code status}. gRPC reports a connection that
     * ends at some points as UNKNOWN or INTERNAL. Unlike a peer's answer, such a status has the transport's exception.
     */
    public static boolean isRetryable(Status status) {
        return RETRYABLE_CODES.contains(status.getCode())
                || status.getCause() instanceof ClosedChannelException
                || status.getCause() instanceof Http2Exception;
    }

    /** Returns the status of {@code failure}, or throws it if another node would fail alike. */
    private static Status getRetryableStatus(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        if (!isRetryable(status) && !isCallerUnlisted(status)) {
            Throwables.throwIfUnchecked(failure);
            throw status.asRuntimeException();
        }
        return status;
    }

    /** Each node judges the caller by its own topology, which can lag behind that of its site. */
    private static boolean isCallerUnlisted(Status status) {
        return status.getCode() == Status.Code.UNAUTHENTICATED;
    }

    static Channel applyDeadline(Channel channel, Deadline deadline) {
        return ClientInterceptors.intercept(channel, new ClientInterceptor() {
            @Override
            public <Q, S> ClientCall<Q, S> interceptCall(
                    MethodDescriptor<Q, S> method, CallOptions options, Channel next) {
                return next.newCall(method, options.withDeadline(deadline));
            }
        });
    }
}
