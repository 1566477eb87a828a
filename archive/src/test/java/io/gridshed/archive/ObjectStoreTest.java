package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each test on a directory, and on a real S3 server. */
class ObjectStoreTest {
    @TempDir
    private static Path directory;

    private static SeaweedServer server;

    @BeforeAll
    static void startServer() throws IOException {
        server = SeaweedServer.startServer(directory);
        try (ObjectStore store = server.openStore(SeaweedServer.SECRET_ACCESS_KEY)) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreException(IOException.class)
                    .untilAsserted(() -> store.createObject("ready", new byte[1]));
        }
    }

    @AfterAll
    static void stopServer() {
        server.close();
    }

    static List<ObjectStore> openStores() throws IOException {
        return List.of(
                new DirectoryStore(Files.createTempDirectory(directory, "store")),
                server.openStore(SeaweedServer.SECRET_ACCESS_KEY));
    }

    @ParameterizedTest
    @MethodSource("openStores")
    void exactlyOneConcurrentWriterCreatesEachObject(ObjectStore store) throws Exception {
        try (var executor = Executors.newFixedThreadPool(8)) {
            for (int round = 0; round < 20; round++) {
                String key = "records/" + round;
                List<Future<Boolean>> outcomes = executor.invokeAll(IntStream.range(0, 8)
                        .<Callable<Boolean>>mapToObj(
                                writer -> () -> store.createObject(key, new byte[] {(byte) writer}))
                        .toList());

                assertThat(outcomes)
                        .filteredOn(Future::resultNow)
                        .containsExactly(outcomes.get(store.readObject(key).orElseThrow()[0]));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("openStores")
    void listsReadsAndDeletesObjects(ObjectStore store) throws IOException {
        for (String key : List.of("log/records/3", "log/records/1", "log/records/2", "log/records/4", "log/chunks/5")) {
            store.createObject(key, key.getBytes(UTF_8));
        }
        store.deleteObject("log/records/3");
        store.deleteObject("log/records/3");

        assertThat(store.listNames("log/records", "1")).containsExactly("2", "4");
        assertThat(store.listNames("other/records", "")).isEmpty();
        assertThat(store.readObject("log/records/3")).isEmpty();
        assertThat(store.readCreationTime("log/records/4"))
                .isAfter(Instant.now().minus(Duration.ofHours(1)));
        assertThat(store.readObject("log/chunks/5").orElseThrow())
                .asString(UTF_8)
                .isEqualTo("log/chunks/5");
    }

    @ParameterizedTest
    @MethodSource("openStores")
    void replaysArchiveAfterGarbageCollection(ObjectStore store) throws IOException {
        var replica = new TestReplica(store, directory, null);
        replica.archiveEntries("entry", 43, Duration.ofMinutes(1));

        assertThat(TestReplica.openArchive(store).listSequences(0)).doesNotContain(1L);
        assertThat(TestReplica.replayArchive(store, directory)).isEqualTo(replica.state.entries);
    }

    @Test
    void wrongCredentialsAreNotTakenForEmptyArchive() {
        try (ObjectStore store = server.openStore("wrong")) {
            assertThatThrownBy(() -> store.listNames("records", ""))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("403");
            assertThatThrownBy(() -> store.readObject("records/1")).isInstanceOf(IOException.class);
        }
    }
}
