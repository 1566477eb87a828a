package io.gridshed.server.http;

import io.gridshed.client.auth.Permission;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.node.ConnectionBudget;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.AbstractEndPoint;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/** Applies a {@link ConnectionBudget} and {@link TransferDeadline}s to the TLS connections of the HTTPS port. */
final class HttpConnections implements Connection.Listener {
    /** For the TLS handshake and the first request with a valid token. */
    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** The rest of the budget is for creates, amends and cancels. */
    private static final double UNRESERVED_FRACTION = 0.875;

    private final ConnectionBudget<EndPoint> budget;
    private final TimeSource timeSource;
    private final Map<EndPoint, TransferDeadline> deadlines = new ConcurrentHashMap<>();

    HttpConnections(TimeSource timeSource, Supplier<ConnectionBudget.Limits> limits) {
        this.timeSource = timeSource;
        budget = new ConnectionBudget<>(limits, LOGIN_TIMEOUT, timeSource::getMonotonicNanos, EndPoint::close);
    }

    /** Repeats until {@code scheduler} stops. */
    void scheduleChecks(Scheduler scheduler) {
        scheduler.schedule(() -> scheduleChecks(scheduler), CHECK_INTERVAL);
        budget.closeExcessConnections();
        deadlines.forEach((endPoint, deadline) -> {
            if (deadline.isExpired()) {
                endPoint.close(new TimeoutException("The client is silent or too slow"));
            } else if (deadline.isDelayed() && endPoint instanceof AbstractEndPoint socketEndPoint) {
                // Linux signals a full socket as writable only after a third of its send buffer has drained, which
                // takes
                // a slow reader minutes. It accepts a write earlier, so retry the pending write, if there is one.
                socketEndPoint.getWriteFlusher().completeWrite();
            }
        });
    }

    @Override
    public void onOpened(Connection connection) {
        budget.addConnection(connection.getEndPoint());
    }

    @Override
    public void onClosed(Connection connection) {
        budget.removeConnection(connection.getEndPoint());
    }

    void startHandshake(EndPoint endPoint) {
        budget.markHandshaking(endPoint);
    }

    /** Protects the connection of an authenticated request. Without room for it, it serves only this request. */
    void startRequest(Context exchange, Route route) {
        startRequest(exchange, route.requiredPermission() == Permission.DISPATCH_EVENTS ? 1 : UNRESERVED_FRACTION);
    }

    void startRequest(Context exchange, double budgetFraction) {
        if (!budget.tryActivate(getSocketEndPoint(exchange), budgetFraction)) {
            exchange.header("Connection", "close");
        }
    }

    /** Returns a deadline whose expiry closes the connection, until {@link #finishRequest}. */
    TransferDeadline startDeadline(Context exchange) {
        var deadline = new TransferDeadline(timeSource::getMonotonicNanos);
        deadlines.put(getSocketEndPoint(exchange), deadline);
        return deadline;
    }

    void finishRequest(Context exchange) {
        deadlines.remove(getSocketEndPoint(exchange));
        budget.markIdle(getSocketEndPoint(exchange));
    }

    /**
     * Throws if the client has closed its connection. A paused node reads a whole file from the socket's buffer, long after its
     * client has sent it to another node and gone on to later changes. Call it at the end of the request's body.
     */
    static void checkClientWaiting(Context exchange) {
        int byteCount;
        try {
            byteCount = getTlsEndPoint(exchange).fill(BufferUtil.allocate(1));
        } catch (IOException _) {
            byteCount = -1;
        }
        if (byteCount < 0) {
            throw new InvalidInputException("The client closed the connection before its file was read");
        }
        if (byteCount > 0) {
            // The byte was the first of a pipelined request, which the client repeats on a new connection.
            exchange.header("Connection", "close");
        }
    }

    private static EndPoint getSocketEndPoint(Context exchange) {
        return ((EndPoint.Wrapper) getTlsEndPoint(exchange)).unwrap();
    }

    private static EndPoint getTlsEndPoint(Context exchange) {
        return ServletContextRequest.getServletContextRequest(exchange.req())
                .getConnectionMetaData()
                .getConnection()
                .getEndPoint();
    }
}
