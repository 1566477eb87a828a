package io.gridshed.server.http;

import static io.gridshed.server.http.SocketTestServer.readStatusCode;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.auth.Principal;
import io.gridshed.client.auth.Role;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.replication.ReplicatedLog;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node applies a committed revocation only at a read barrier. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TokenGuardTest {
    private static final Principal ADMINISTRATOR = new Principal("t-1", "admin", Role.ADMINISTRATOR, null);

    private final Set<String> committedRevocations = ConcurrentHashMap.newKeySet();
    private final Set<String> appliedRevocations = ConcurrentHashMap.newKeySet();
    private volatile boolean hasQuorum;
    private SocketTestServer server;

    @BeforeAll
    void startServer(@TempDir Path dataDirectory) throws IOException {
        ReplicatedLog log = Reflection.newProxy(
                ReplicatedLog.class,
                (_, method, _) -> method.getName().equals("readBarrier")
                        ? applyRevocations()
                        : new LogStatus("center-1", true, false, "center-2", 1, 1, List.of()));
        Route.JsonHandler<Integer> countBytes = request -> request.openBody().readAllBytes().length;
        server = new SocketTestServer(
                dataDirectory,
                Map.of("center", log),
                appliedRevocations::contains,
                List.of(
                        Route.defineRoute("GET", "/read", Permission.READ_EVENTS, "Read")
                                .respondWithJson(Integer.class, _ -> 0),
                        Route.defineRoute("POST", "/cancel", Permission.DISPATCH_EVENTS, "Cancel")
                                .respondWithJson(Integer.class, countBytes),
                        Route.defineRoute("POST", "/change", Permission.ADMINISTER, "Change")
                                .respondWithJson(Integer.class, countBytes),
                        Route.defineRoute("POST", "/import", Permission.ADMINISTER, "Import")
                                .acceptStream(MediaTypes.CSV, 1L << 30)
                                .respondWithJson(Integer.class, countBytes)));
    }

    @BeforeEach
    void resetLog() {
        committedRevocations.clear();
        appliedRevocations.clear();
        hasQuorum = true;
    }

    @AfterAll
    void stopServer() throws IOException {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /read", "GET /v1/session", "POST /change", "POST /import"})
    void refusesATokenWhoseRevocationThisNodeHasNotApplied(String request) throws IOException {
        assertThat(readStatusCode(server.sendHead(request, ADMINISTRATOR))).isEqualTo(200);

        committedRevocations.add(ADMINISTRATOR.tokenId());

        assertThat(readStatusCode(server.sendHead(request, ADMINISTRATOR))).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /cancel", "POST /change", "POST /import"})
    void refusesATokenThatWasRevokedDuringTheBody(String request) throws IOException {
        Socket socket = server.startUpload(request, ADMINISTRATOR, 2);

        appliedRevocations.add(ADMINISTRATOR.tokenId());
        socket.getOutputStream().write("{}".getBytes(UTF_8));

        assertThat(readStatusCode(socket)).isEqualTo(401);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /cancel", "POST /import"})
    void refusesATokenThatExpiredDuringTheBody(String request) throws IOException {
        Instant expiresAt = Instant.ofEpochMilli(server.getEpochMillis()).plusSeconds(5);
        Socket socket = server.startUpload(request, new Principal("t-2", "admin", Role.ADMINISTRATOR, expiresAt), 2);

        server.advanceClock(Duration.ofSeconds(5));
        socket.getOutputStream().write("{}".getBytes(UTF_8));

        assertThat(readStatusCode(socket)).isEqualTo(401);
    }

    @Test
    void needsNoBarrierForMonitoringOrForChangesThatAreCheckedAtTheirCommit() throws IOException {
        hasQuorum = false;

        for (String request : List.of("GET /metrics", "GET /v1/node", "POST /cancel")) {
            assertThat(readStatusCode(server.sendHead(request, ADMINISTRATOR))).isEqualTo(200);
        }
        assertThat(readStatusCode(server.sendHead("GET /read", ADMINISTRATOR))).isEqualTo(503);
        assertThat(readStatusCode(server.sendHead("POST /change", ADMINISTRATOR, "Idempotency-Key: key-1")))
                .isEqualTo(504);
    }

    private CompletableFuture<Long> applyRevocations() {
        if (!hasQuorum) {
            return CompletableFuture.failedFuture(new LogUnavailableException("No quorum"));
        }
        appliedRevocations.addAll(committedRevocations);
        return CompletableFuture.completedFuture(1L);
    }
}
