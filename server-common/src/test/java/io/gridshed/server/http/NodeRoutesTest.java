package io.gridshed.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.node.NodeContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These routes are exempt from admission, so only their own cost keeps a load on them from delaying a cancel. */
class NodeRoutesTest {
    @AutoClose
    private NodeContext context;

    @BeforeEach
    void openContext(@TempDir Path dataDirectory) throws IOException {
        var directory = ClusterDirectory.locateCluster(dataDirectory);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of("north"), ZoneOffset.UTC, 1, 1, 0, 300).createConfigOnFreePorts());
        context = NodeContext.openContext(directory, "center-1");
    }

    @Test
    void buildsTheDescriptionOnce() throws IOException {
        List<byte[]> bodies = new ArrayList<>();
        var output = new ByteArrayOutputStream() {
            @Override
            public void write(byte[] body) {
                bodies.add(body);
            }
        };
        Route.Handler handler = getHandler("/v1/openapi.json");

        handler.handleRequest(null, output);
        handler.handleRequest(null, output);

        assertThat(bodies).hasSize(2);
        assertThat(bodies.getLast()).isSameAs(bodies.getFirst()).asString(UTF_8).contains("/metrics");
    }

    @Test
    void makesAScrapeWaitWhileScansHoldEveryPermit() throws Exception {
        Route.Handler handler = getHandler("/metrics");
        var output = new ByteArrayOutputStream();
        var scrape = new FutureTask<Void>(() -> {
            handler.handleRequest(null, output);
            return null;
        });
        var scanEnd = new CompletableFuture<Boolean>();
        try {
            for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
                runTaskUntilBlocked(() -> {
                    var _ = ScanThrottle.runSlice(scanEnd::join);
                });
            }

            runTaskUntilBlocked(scrape);

            assertThat(scrape).isNotDone();
        } finally {
            scanEnd.complete(true);
        }
        scrape.get();
        assertThat(output.toString(UTF_8)).contains("# TYPE");
    }

    /** Runs {@code task} on a new thread, and returns once that thread waits or has ended. */
    private static void runTaskUntilBlocked(Runnable task) {
        Thread thread = Thread.ofPlatform().start(task);
        await().pollInterval(Duration.ofMillis(1))
                .atMost(Duration.ofMinutes(1))
                .until(() -> thread.getState() == Thread.State.WAITING || !thread.isAlive());
    }

    private Route.Handler getHandler(String path) {
        return NodeRoutes.addTo(List.of(), context, Map.of()).stream()
                .filter(route -> route.path().equals(path))
                .findFirst()
                .orElseThrow()
                .handler();
    }
}
