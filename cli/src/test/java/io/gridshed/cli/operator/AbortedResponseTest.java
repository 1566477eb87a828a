package io.gridshed.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.http.HttpServer;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

@Timeout(120)
class AbortedResponseTest {
    private final CompletableFuture<Thread> handlerThread = new CompletableFuture<>();
    private final List<String> warnings = new CopyOnWriteArrayList<>();

    @Test
    void logsNoWarningWhenAClientDisconnectsDuringAResponse(@TempDir Path dataDirectory)
            throws IOException, InterruptedException {
        ClusterDirectory directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        Route endless = Route.defineRoute(
                        "GET", "/endless", Permission.READ_EVENTS, "Write until the client disconnects")
                .respondWithStream(MediaTypes.CSV, (_, output) -> {
                    handlerThread.complete(Thread.currentThread());
                    while (true) {
                        output.write(new byte[1024]);
                    }
                });
        var appender = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                if (event.getLevel().isGreaterOrEqual(Level.WARN)
                        && handlerThread.isDone()
                        && Thread.currentThread().equals(handlerThread.join())) {
                    warnings.add(event.getFormattedMessage());
                }
            }
        };
        var rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        appender.start();
        rootLogger.addAppender(appender);
        try (var context = NodeContext.openContext(directory, "center-1");
                var _ = HttpServer.startServer(context, Map.of(), _ -> false, List.of(endless));
                var client = OperatorClient.connectToSite(directory, ClusterConfig.CENTER)) {
            client.openResponse(ApiRequest.createRequest("GET", "/endless")).close();
            handlerThread.join().join();
        } finally {
            rootLogger.detachAppender(appender);
        }

        assertThat(warnings).isEmpty();
    }
}
