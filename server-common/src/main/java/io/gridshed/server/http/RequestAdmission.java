package io.gridshed.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.http.ProblemType;
import io.gridshed.server.node.CommandBursts;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the previews, reads and exports that one node runs at once, so that they leave threads, connections and CPU time
 * for changes. Changes, health checks, metrics and telemetry are never queued here.
 *
 * <p>While the node lacks CPU time, a sixteenth of each limit applies, and nothing waits.
 */
final class RequestAdmission {
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(2);

    private static final int CONGESTED_LIMIT_DIVISOR = 16;

    private final BooleanSupplier isCongested;
    private final Limit previews = new Limit("previews", 2, 32);
    private final Limit reads = new Limit("reads", 128, 128);
    private final Limit exports = new Limit("exports", 16, 32);

    RequestAdmission(BooleanSupplier isCongested) {
        this.isCongested = isCongested;
    }

    /** Returns {@code route} with a handler that waits for its turn, or fails with status 429. */
    Route limitRoute(Route route) {
        Limit limit = findLimit(route);
        if (limit == null) {
            return route;
        }
        return route.withHandler(limit.wrapHandler(
                limit.equals(exports)
                        ? (request, output) -> route.handler().handleRequest(request, new BackgroundOutput(output))
                        : route.handler()));
    }

    /** Makes any large response wait during a burst of commands, whatever its handler does. */
    private static final class BackgroundOutput extends FilterOutputStream {
        private static final int BYTES_PER_TURN = 256 * 1024;

        private long turnBytes;

        BackgroundOutput(OutputStream output) {
            super(output);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            turnBytes += length;
            if (turnBytes >= BYTES_PER_TURN) {
                turnBytes = 0;
                CommandBursts.PROCESS.awaitTurn();
            }
        }
    }

    private @Nullable Limit findLimit(Route route) {
        Permission permission = route.requiredPermission();
        if (permission == Permission.PREVIEW_EVENTS) {
            return previews;
        }
        if (permission == null
                || permission == Permission.READ_MONITORING
                || permission == Permission.READ_TELEMETRY
                || !route.method().equals("GET")) {
            return null;
        }
        return permission == Permission.READ_READINGS
                        || !route.responseContent().mediaType().equals(MediaTypes.JSON)
                ? exports
                : reads;
    }

    private final class Limit {
        private final String name;
        private final int maxRunningCount;
        private final int maxQueuedCount;
        private final Semaphore permits;

        Limit(String name, int maxRunningCount, int maxQueuedCount) {
            this.name = name;
            this.maxRunningCount = maxRunningCount;
            this.maxQueuedCount = maxQueuedCount;
            permits = new Semaphore(maxRunningCount, /* fair= */ true);
        }

        Route.Handler wrapHandler(Route.Handler handler) {
            return (request, output) -> {
                int runningCount = maxRunningCount - permits.availablePermits();
                if (runningCount * CONGESTED_LIMIT_DIVISOR >= maxRunningCount && isCongested.getAsBoolean()) {
                    throw ProblemType.OVERLOADED.createException(
                            "This node has no CPU time for more " + name + ". Retry in a second.");
                }
                if (permits.getQueueLength() >= maxQueuedCount
                        || !Uninterruptibles.tryAcquireUninterruptibly(permits, QUEUE_TIMEOUT)) {
                    throw ProblemType.OVERLOADED.createException(
                            "This node is running its limit of %d %s. Retry in a second."
                                    .formatted(maxRunningCount, name));
                }
                try {
                    handler.handleRequest(request, output);
                } finally {
                    permits.release();
                }
            };
        }
    }
}
