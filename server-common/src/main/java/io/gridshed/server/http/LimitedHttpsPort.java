package io.gridshed.server.http;

import io.gridshed.registry.time.TimeSource;
import io.gridshed.server.node.ConnectionBudget;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Applies a {@link ConnectionBudget} to the port of a server other than a node's, so that clients without a token block no other. */
public final class LimitedHttpsPort {
    private final HttpConnections connections;

    public LimitedHttpsPort(TimeSource timeSource, ConnectionBudget.Limits limits) {
        connections = new HttpConnections(timeSource, () -> limits);
    }

    public ConnectionFactory createTlsFactory(SslContextFactory.Server tls) {
        return new TlsConnectionFactory(tls, connections);
    }

    /** Call it once {@code server} has started. */
    public void scheduleChecks(Server server) {
        connections.scheduleChecks(server.getScheduler());
    }

    /** Runs {@code handler} for an authenticated request, whose connection no other evicts meanwhile. */
    public void handleAuthenticated(Context exchange, Handler handler) throws Exception {
        connections.startRequest(exchange, /* budgetFraction= */ 1);
        try {
            handler.handle(exchange);
        } finally {
            connections.finishRequest(exchange);
        }
    }
}
