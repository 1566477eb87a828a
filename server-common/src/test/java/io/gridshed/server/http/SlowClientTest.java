package io.gridshed.server.http;

import static io.gridshed.server.http.SocketTestServer.readHead;
import static io.gridshed.server.http.SocketTestServer.readStatusCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.server.auth.TokenAuthority;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that stop in the middle of a request or of a response. */
class SlowClientTest {
    private static final Principal ADMINISTRATOR = TokenAuthority.INITIAL_ADMINISTRATOR;

    private final CountDownLatch handlerEnd = new CountDownLatch(1);
    private final AtomicLong writeCount = new AtomicLong();
    private final CompletableFuture<Void> pauseStart = new CompletableFuture<>();
    private final CompletableFuture<Void> pauseEnd = new CompletableFuture<>();
    private final CompletableFuture<Boolean> isBodyComplete = new CompletableFuture<>();
    private SocketTestServer server;

    @BeforeEach
    void startServer(@TempDir Path dataDirectory) throws IOException {
        Route.JsonHandler<Integer> countBytes = request -> {
            try {
                return request.openBody().readAllBytes().length;
            } finally {
                handlerEnd.countDown();
            }
        };
        server = new SocketTestServer(
                dataDirectory,
                Map.of(),
                _ -> false,
                List.of(
                        Route.defineRoute("POST", "/preview", Permission.PREVIEW_EVENTS, "Preview")
                                .respondWithJson(Integer.class, countBytes),
                        Route.defineRoute("POST", "/import", Permission.ADMINISTER, "Import")
                                .acceptStream(MediaTypes.CSV, 1L << 30)
                                .respondWithJson(Integer.class, countBytes),
                        Route.defineRoute("POST", "/paused-import", Permission.ADMINISTER, "Import after a pause")
                                .acceptStream(MediaTypes.CSV, 1L << 30)
                                .respondWithJson(Integer.class, request -> {
                                    pauseStart.complete(null);
                                    pauseEnd.join();
                                    try {
                                        isBodyComplete.complete(
                                                request.openBody().readAllBytes().length == 1);
                                    } finally {
                                        isBodyComplete.complete(false);
                                    }
                                    return 0;
                                }),
                        Route.defineRoute("GET", "/export", Permission.READ_DEVICES, "Export without end")
                                .respondWithStream(MediaTypes.CSV, (_, output) -> {
                                    try {
                                        while (true) {
                                            output.write(new byte[1 << 16]);
                                            writeCount.incrementAndGet();
                                        }
                                    } finally {
                                        handlerEnd.countDown();
                                    }
                                })));
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void servesAPreviewWhileOthersWaitForTheirBodies() throws IOException {
        server.startUpload("POST /preview", ADMINISTRATOR, 2);
        server.startUpload("POST /preview", ADMINISTRATOR, 2);

        assertThat(readStatusCode(server.sendHead("POST /preview", ADMINISTRATOR)))
                .isEqualTo(200);
    }

    @Test
    void endsAnImportWhoseClientTrickles() throws IOException {
        Socket socket = server.startUpload("POST /import", ADMINISTRATOR, 1 << 20);

        await().atMost(Duration.ofSeconds(30)).ignoreExceptions().until(() -> {
            server.advanceClock(Duration.ofSeconds(10));
            if (handlerEnd.getCount() > 0) {
                socket.getOutputStream().write(',');
            }
            return handlerEnd.getCount() == 0;
        });
    }

    @Test
    void endsAnExportWhoseClientStopsReading() throws IOException {
        assertThat(readStatusCode(server.sendHead("GET /export", ADMINISTRATOR)))
                .isEqualTo(200);

        await().atMost(Duration.ofSeconds(30)).until(() -> {
            server.advanceClock(Duration.ofSeconds(10));
            return handlerEnd.getCount() == 0;
        });
    }

    /** The kernel reports a full send buffer as writable only after a third of it has drained. */
    @Test
    void continuesAnExportWhoseClientReadsAFractionOfTheSendBuffer() throws IOException {
        Socket socket = server.sendHead("GET /export", ADMINISTRATOR);
        socket.setReceiveBufferSize(64 << 10);
        assertThat(readStatusCode(socket)).isEqualTo(200);
        var blockedWriteCount = new AtomicLong(-1);
        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> blockedWriteCount.getAndSet(writeCount.get()) == writeCount.get());

        socket.getInputStream().skipNBytes(512 << 10);

        await().atMost(Duration.ofSeconds(25))
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> {
                    server.advanceClock(Duration.ofSeconds(2));
                    return writeCount.get() > blockedWriteCount.get();
                });
        assertThat(handlerEnd.getCount()).isOne();
    }

    /** Without chunks, the end of the connection would look like the end of the file. */
    @Test
    void sendsAnExportInChunksOnAClosingConnection() throws IOException {
        assertThat(readHead(server.sendHead("GET /export", ADMINISTRATOR, "Connection: close")))
                .contains("Transfer-Encoding: chunked");
    }

    @Test
    void closesAConnectionThatHasSentRequestsButNoToken() throws IOException {
        Socket socket = server.sendHead("GET /health/live", null);
        assertThat(readStatusCode(socket)).isEqualTo(200);

        server.advanceClock(Duration.ofSeconds(15));

        assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("live");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void takesAFileAfterAPauseOnlyIfItsClientStillWaits(boolean isClientWaiting) throws IOException {
        Socket socket = server.sendHead("POST /paused-import", ADMINISTRATOR, "Content-Length: 1");
        socket.getOutputStream().write(',');
        pauseStart.join();

        if (!isClientWaiting) {
            socket.close();
        }
        pauseEnd.complete(null);

        assertThat(isBodyComplete.join()).isEqualTo(isClientWaiting);
    }
}
