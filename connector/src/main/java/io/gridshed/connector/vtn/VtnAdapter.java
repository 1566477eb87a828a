package io.gridshed.connector.vtn;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.KeyFiles;
import io.gridshed.connector.api.Adapter;
import io.gridshed.connector.api.AdapterContext;
import io.gridshed.connector.api.AdapterProvider;
import io.gridshed.connector.api.AdapterSettings;
import io.gridshed.server.http.LimitedHttpsPort;
import io.gridshed.server.node.ConnectionBudget;
import io.gridshed.server.node.SystemTimeSource;
import io.javalin.Javalin;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Serves one vendor the events of its own devices over HTTPS. The client's identifier is the connector's name. */
public final class VtnAdapter implements Adapter {
    static final int MAX_BODY_BYTES = 1 << 20;

    /** With {@link #MAX_BODY_BYTES}, this bounds the memory of requests. */
    private static final ConnectionBudget.Limits CONNECTION_LIMITS = new ConnectionBudget.Limits(64, 64);

    private static final long REACHABILITY_INTERVAL_SECONDS = 2;

    /** Provides the kind {@code openadr_vtn}. */
    public static final class Provider implements AdapterProvider {
        @Override
        public String getKind() {
            return ConnectorConfig.OPENADR_VTN_KIND;
        }

        @Override
        public void checkSettings(String connectorName, JsonNode settings) {
            var _ = AdapterSettings.parseSettings(connectorName, settings, VtnSettings.class);
        }

        @Override
        public Adapter startAdapter(AdapterContext context) throws IOException {
            return new VtnAdapter(context);
        }
    }

    private final Javalin server;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("vtn-reachability").daemon().factory());

    private VtnAdapter(AdapterContext context) throws IOException {
        var resources = new VenResources(
                context.link(),
                AdapterSettings.parseSettings(context.connectorName(), context.settings(), VtnSettings.class));
        var port = new LimitedHttpsPort(SystemTimeSource.INSTANCE, CONNECTION_LIMITS);
        var routes = new VtnRoutes(
                port,
                new VenTokens(
                        context.connectorName(),
                        Files.readString(context.files().secretFile()).strip(),
                        System::currentTimeMillis),
                new VenObjects(context.connectorName(), resources),
                new VenReports(resources, 1000 * context.readingIntervalSeconds()));
        context.link().subscribeToEnrollments(resources::attachDevice);
        server = Javalin.create(config -> {
                    config.startup.showJavalinBanner = false;
                    config.startup.showOldJavalinVersionWarning = false;
                    config.http.maxRequestSize = MAX_BODY_BYTES;
                    config.http.prefer405over404 = true;
                    config.jetty.addConnector((jetty, http) -> {
                        var tls = new SslContextFactory.Server();
                        tls.setSslContext(KeyFiles.createServerContext(
                                context.files().certificateFile(),
                                context.files().keyFile()));
                        http.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
                        var connector =
                                new ServerConnector(jetty, port.createTlsFactory(tls), new HttpConnectionFactory(http));
                        connector.setHost(context.bindAddress().getHostString());
                        connector.setPort(context.bindAddress().getPort());
                        return connector;
                    });
                    routes.addRoutes(config.routes);
                })
                .start();
        port.scheduleChecks(server.jettyServer().server());
        var _ = timer.scheduleWithFixedDelay(
                resources::reportReachability, 0, REACHABILITY_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    int getPort() {
        return server.port();
    }

    @Override
    public void close() {
        timer.shutdownNow();
        server.stop();
    }
}
