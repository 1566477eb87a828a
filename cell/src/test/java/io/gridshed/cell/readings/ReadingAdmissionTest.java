package io.gridshed.cell.readings;

import static io.gridshed.cell.readings.TestBatches.GRID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.gridshed.cell.readings.store.ReadingStore;
import io.gridshed.cell.readings.store.SegmentStore;
import io.gridshed.proto.readings.ReadingsEntry;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.server.node.SettingMismatchException;
import io.gridshed.server.readings.proto.RelayReply;
import io.gridshed.server.readings.proto.RelayRequest;
import io.gridshed.settlement.readings.ReadingGrid;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a node with another interval, or a disk that is nearly full, from stopping the voters. */
class ReadingAdmissionTest {
    private static final ReadingGrid OTHER_GRID = new ReadingGrid(60);

    @TempDir
    Path directory;

    private final List<SegmentStore> stores = new ArrayList<>();
    private boolean isDiskLow;

    @AfterEach
    void closeStores() {
        stores.forEach(SegmentStore::close);
    }

    @Test
    void aVoterRefusesARelayedEntryOfAnotherIntervalAndNamesItsOwn() throws IOException {
        ReadingsStateMachine state = createState(GRID);
        var log = new InMemoryLog(state);
        var service = new UploadRelayService(log, state);
        assertThat(relayEntry(service, new byte[0]).join().getIntervalSeconds()).isEqualTo(300);
        long appliedIndex = log.getStatus().appliedIndex();

        assertThatThrownBy(() -> relayEntry(service, createUpload(OTHER_GRID)).join())
                .hasMessageContaining("intervalSeconds=60");

        assertThat(log.getStatus().appliedIndex()).isEqualTo(appliedIndex);
    }

    @Test
    void aLogThatAlreadyHasSuchAnEntryReplays() throws IOException {
        ReadingsStateMachine state = createState(GRID);

        state.applyEntry(1, createUpload(OTHER_GRID));
        state.applyEntry(2, createUpload(GRID));

        assertThat(state.getLastChangeIndex(0, TestBatches.toMillis(1))).isEqualTo(2);
    }

    @Test
    void onlyTheVoterWithAnotherIntervalStops() throws IOException {
        ReadingsStateMachine state = createState(GRID);
        ReadingsStateMachine otherState = createState(OTHER_GRID);

        state.applyEntry(1, createIntervalEntry(GRID));
        ReadingsStateMachine restored = createState(GRID);
        Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
        state.captureSnapshot().writeTo(snapshotDirectory);
        restored.restoreSnapshot(snapshotDirectory);
        restored.applyEntry(2, createIntervalEntry(OTHER_GRID));

        assertThatThrownBy(() -> otherState.applyEntry(1, createIntervalEntry(GRID)))
                .isInstanceOf(SettingMismatchException.class)
                .hasMessageContaining("reading_interval_s=60, but its site has reading_interval_s=300");
    }

    @Test
    void aChangedIntervalCannotDiscardTheHistoryOfAnEarlierRelease() throws IOException {
        ReadingsStateMachine state = createState(OTHER_GRID);

        assertThatThrownBy(() ->
                        LongStream.rangeClosed(1, 100).forEach(index -> state.applyEntry(index, createUpload(GRID))))
                .isInstanceOf(SettingMismatchException.class);
    }

    @Test
    void takesNoReadingsAndWritesSnapshotsWhileTheDiskIsLow() throws IOException {
        ReadingsStateMachine state = createState(GRID);
        List<String> calledMethods = new ArrayList<>();
        var log = new InMemoryLog(state);
        var admission = new ReadingAdmission(
                Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
                    calledMethods.add(method.getName());
                    return method.invoke(log, arguments);
                }),
                state);
        admission.maintainLog();
        assertThat(calledMethods).doesNotContain("requestSnapshot");
        isDiskLow = true;

        admission.maintainLog();

        assertThat(calledMethods).contains("requestSnapshot");
        assertThatThrownBy(() -> admission.appendEntry(createUpload(GRID)).join())
                .hasMessageContaining("nearly full");
        isDiskLow = false;
        assertThat(admission.appendEntry(createUpload(GRID))).isCompleted();
    }

    @Test
    void relaysUploadsWhileTheDiskIsLowAndWaitsUntilTheyAreAppliedLocally() throws IOException {
        ReadingsStateMachine state = createState(GRID);
        var log = new InMemoryLog(state);
        var barrier = new CompletableFuture<Long>();
        List<byte[]> relayedEntries = new ArrayList<>();
        EntryAppender appender = new ReadingAdmission(
                        Reflection.newProxy(
                                ReplicatedLog.class,
                                (_, method, arguments) -> method.getName().equals("readBarrier")
                                        ? barrier
                                        : method.invoke(log, arguments)),
                        state)
                .createRelayingAppender(entry -> CompletableFuture.completedFuture(relayedEntries.add(entry)));
        byte[] upload = createUpload(GRID);
        assertThat(appender.appendEntry(upload)).isCompleted();
        assertThat(relayedEntries).isEmpty();
        isDiskLow = true;

        CompletableFuture<?> result = appender.appendEntry(upload);

        assertThat(relayedEntries).containsExactly(upload);
        assertThat(result).isNotDone();
        barrier.complete(1L);
        assertThat(result).isCompleted();
    }

    private ReadingsStateMachine createState(ReadingGrid grid) throws IOException {
        var store = new SegmentStore(
                directory.resolve("store-" + stores.size()), grid, 1 << 20, Throwable::printStackTrace);
        stores.add(store);
        return new ReadingsStateMachine(
                grid,
                Reflection.newProxy(
                        ReadingStore.class,
                        (_, method, arguments) ->
                                method.getName().equals("isDiskLow") ? isDiskLow : method.invoke(store, arguments)),
                new LastEntryStateMachine(),
                (_, _) -> false);
    }

    private static CompletableFuture<RelayReply> relayEntry(UploadRelayService service, byte[] entry) {
        var reply = new CompletableFuture<RelayReply>();
        service.relayEntry(
                RelayRequest.newBuilder().setEntry(ByteString.copyFrom(entry)).build(), new StreamObserver<>() {
                    @Override
                    public void onNext(RelayReply value) {
                        reply.complete(value);
                    }

                    @Override
                    public void onError(Throwable error) {
                        reply.completeExceptionally(error);
                    }

                    @Override
                    public void onCompleted() {}
                });
        return reply;
    }

    private static byte[] createIntervalEntry(ReadingGrid grid) {
        return ReadingsStateMachine.createEntry()
                .setIntervalSeconds(grid.getIntervalSeconds())
                .build()
                .toByteArray();
    }

    private static byte[] createUpload(ReadingGrid grid) {
        var chunk = new ReadingChunk.Builder(grid.getIntervalSeconds());
        chunk.tryAdd(TestBatches.toMillis(0), 10, 0, 0, 0);
        ReadingsEntry.Builder entry = ReadingsStateMachine.createEntry();
        entry.getUploadBuilder()
                .setCompressedChunks(ByteString.copyFrom(
                        Zstd.compress(TestBatches.createBatch(0, chunk.build()).toByteArray())));
        return entry.build().toByteArray();
    }
}
