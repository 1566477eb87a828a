package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Behaviors that the S3 reference allows, or that compatible servers have. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3QuirkTest {
    private final FakeS3Server server = new FakeS3Server();
    private final S3Store store = server.openStore();

    @TempDir
    private Path directory;

    S3QuirkTest() throws IOException {}

    @AfterEach
    void stopServer() throws IOException {
        store.close();
        server.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {-600, 0, 600})
    void readsTheCreationTimeAfterAnEmptyPageAndCorrectsTheServersClock(int offsetSeconds) throws IOException {
        server.hasEmptyFirstPage = true;
        server.clockOffset = Duration.ofSeconds(offsetSeconds);
        server.objects.put(
                "key", new FakeS3Server.StoredObject(new byte[1], Instant.now().minusSeconds(3600)));

        assertThat(store.readCreationTime("key"))
                .isCloseTo(Instant.now().minusSeconds(3600), within(Duration.ofSeconds(60)));
    }

    @ParameterizedTest
    @ValueSource(ints = {409, 500})
    void createsAnObjectAfterAnAmbiguousAnswer(int statusCode) throws IOException {
        store.createObject("first", new byte[1]);

        server.nextPutStatusCode = statusCode;
        assertThat(store.createObject("key", "mine".getBytes(UTF_8))).isTrue();

        server.nextPutStatusCode = statusCode;
        assertThat(store.createObject("key", "other".getBytes(UTF_8))).isFalse();
    }

    @Test
    void writesAndRestoresRecordsThatAreNotListedYet() throws IOException {
        var replica = new TestReplica(store, directory, null);
        replica.archiveEntries("listed", 1, Duration.ofSeconds(3));
        server.listedUntil = Instant.now();

        replica.archiveEntries("unlisted", 2, Duration.ofSeconds(3));

        assertThat(TestReplica.replayArchive(store, directory)).hasSize(3);
        assertThat(TestReplica.openArchive(store).findLastWriteTime()).isPresent();
    }

    @Test
    void stopsRepeatingAWriteWhoseRivalIsNotReadableYet() throws IOException {
        var replica = new TestReplica(store, directory, null);
        replica.archiveEntries("first", 1, Duration.ofSeconds(3));
        server.refusesEveryPut = true;

        assertThatThrownBy(() -> replica.archiveEntries("second", 1, Duration.ofSeconds(3)))
                .hasMessageContaining("does not return it");
    }
}
