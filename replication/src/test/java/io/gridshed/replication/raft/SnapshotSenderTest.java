package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.replication.proto.FileProgress;
import io.gridshed.replication.proto.TransferRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.CorruptedFileException;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotSenderTest {
    private static final int FILE_BYTES = 3 * SnapshotSender.CHUNK_BYTES;

    @TempDir
    private Path directory;

    private SnapshotStore leader;
    private SnapshotStore follower;
    private int sentChunkCount;
    private int maxChunkCount = Integer.MAX_VALUE;

    @BeforeEach
    void openStores() throws IOException {
        leader = openStore("leader");
        follower = openStore("follower");
        writeSnapshot(leader, 10, Map.of("a", 1, "b", 2));
    }

    @Test
    void resumesAfterARestartOfTheFollower() throws Exception {
        interruptTransfer(4);
        follower = openStore("follower");

        transferFiles();

        assertThat(sentChunkCount).isEqualTo(6);
        assertReceivedFiles(Map.of("a", 1, "b", 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void replacesTheRemainsOfAnotherSnapshot(int chunkCount) throws Exception {
        interruptTransfer(chunkCount);
        writeSnapshot(leader, 11, Map.of("a", 3, "c", 4));

        transferFiles();

        assertReceivedFiles(Map.of("a", 3, "c", 4));
    }

    @Test
    void sendsNoFileThatTheFollowersOwnSnapshotHas() throws Exception {
        writeSnapshot(follower, 5, Map.of("a", 1, "b", 9));

        transferFiles();

        assertThat(sentChunkCount).isEqualTo(3);
        assertReceivedFiles(Map.of("a", 1, "b", 2));
    }

    @Test
    void refusesToInstallAnIncompleteTransfer() {
        interruptTransfer(5);

        assertThatThrownBy(() -> follower.getReceiver().installFiles("transfer", () -> true))
                .hasMessageContaining("incomplete");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, FILE_BYTES, FILE_BYTES + 1})
    void reportsACorruptSource(int byteCount) throws IOException {
        SnapshotStore.Published snapshot = leader.prepareTransfer(leader.getLatestSnapshot());
        Files.write(snapshot.resolveFile(snapshot.manifest().getFiles(0)), new byte[byteCount]);

        assertThatThrownBy(this::transferFiles).isInstanceOf(CorruptedFileException.class);
    }

    private SnapshotStore openStore(String name) throws IOException {
        var store = new SnapshotStore(directory.resolve(name));
        store.init(null);
        return store;
    }

    private static void writeSnapshot(SnapshotStore store, long index, Map<String, Integer> seedsByName)
            throws IOException {
        store.writeSnapshot(TermIndex.valueOf(1, index), null, dataDirectory -> {
            for (var entry : seedsByName.entrySet()) {
                Files.write(dataDirectory.resolve(entry.getKey()), createContent(entry.getValue()));
            }
        });
    }

    private static byte[] createContent(int seed) {
        var content = new byte[FILE_BYTES];
        new Random(seed).nextBytes(content);
        return content;
    }

    private void interruptTransfer(int chunkCount) {
        maxChunkCount = chunkCount;
        assertThatThrownBy(this::transferFiles).hasRootCauseMessage("reset");
        maxChunkCount = Integer.MAX_VALUE;
    }

    private void transferFiles() throws IOException, InterruptedException {
        var sender = new SnapshotSender(
                "transfer", leader.prepareTransfer(leader.getLatestSnapshot()), this::deliverRequest);
        assertThat(sender.continueTransfer(Duration.ofMinutes(5))).isTrue();
    }

    private CompletableFuture<FileProgress> deliverRequest(TransferRequest request) {
        try {
            if (!request.getData().isEmpty()) {
                if (sentChunkCount == maxChunkCount) {
                    throw new IOException("reset");
                }
                sentChunkCount++;
            }
            return CompletableFuture.completedFuture(follower.getReceiver().handleRequest(request));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void assertReceivedFiles(Map<String, Integer> seedsByName) throws IOException {
        SnapshotReceiver receiver = follower.getReceiver();
        Path dataDirectory = receiver.installFiles("transfer", receiver::getDataDirectory);
        assertThat(dataDirectory.toFile().list()).containsExactlyInAnyOrderElementsOf(seedsByName.keySet());
        seedsByName.forEach((name, seed) ->
                assertThat(dataDirectory.resolve(name)).binaryContent().isEqualTo(createContent(seed)));
    }
}
