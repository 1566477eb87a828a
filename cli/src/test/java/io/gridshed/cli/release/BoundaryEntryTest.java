package io.gridshed.cli.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.gridshed.cell.control.ControlStateMachine;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.centerstate.CenterState;
import io.gridshed.cli.deployment.SnapshotDigest;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/**
 * Replays recorded histories with boundary values in some entries. No replica may stop, and one that has started from a snapshot must give
 * the same results and reach the same state. {@code -Dgridshed.seedCount} searches further.
 */
class BoundaryEntryTest {
    private static final int SEED_COUNT = Integer.getInteger("gridshed.seedCount", 2);

    /** One in this many entries is changed. */
    private static final int CHANGE_PERIOD = 8;

    private record Replica(StateMachine stateMachine, Supplier<Stream<? extends Message>> captureState) {
        List<Message> readState() {
            return captureState.get().flatMap(SnapshotDigest::normalizeMessage).toList();
        }
    }

    @TempDir
    Path directory;

    private final Set<FieldDescriptor> changedKinds = new HashSet<>();

    @Test
    void centerReplicasAgree() throws IOException {
        replayHistories(
                "center",
                CenterEntry.newBuilder()
                        .setFormatVersion(CenterState.FORMAT.currentVersion())
                        .build(),
                () -> {
                    var center = new CenterStateMachine(new ResultVersionChains());
                    return new Replica(center, () -> center.readState(CenterState::captureSnapshot));
                });
    }

    @Test
    void controlReplicasAgree() throws IOException {
        replayHistories("control", CellStateMachine.createEntry(0).build(), () -> {
            var region = new CellStateMachine();
            return new Replica(new ControlStateMachine(region), region::captureSnapshot);
        });
    }

    /** @param emptyEntry has the present format version */
    private void replayHistories(String logName, Message emptyEntry, Supplier<Replica> createReplica)
            throws IOException {
        List<String> failures = new ArrayList<>();
        try (FileSystem archive = FileSystems.newFileSystem(Path.of("src/test/fixtures/44df8a5a-histories.zip"))) {
            for (Path history : ImmutableList.sortedCopyOf(MoreFiles.listFiles(archive.getPath("/")))) {
                for (int seed = 0; seed < SEED_COUNT && history.toString().endsWith(logName); seed++) {
                    List<String> changes = new ArrayList<>();
                    try {
                        replayHistory(
                                readEntries(history, emptyEntry),
                                new Random(Objects.hash(history.toString(), seed)),
                                createReplica,
                                changes);
                    } catch (RuntimeException | AssertionError e) {
                        failures.add("history=%s seed=%d changes=%s: %s"
                                .formatted(history, seed, changes, Throwables.getStackTraceAsString(e)));
                    }
                }
            }
        }
        assertThat(failures).isEmpty();
        assertThat(changedKinds)
                .containsAll(
                        emptyEntry.getDescriptorForType().getOneofs().getFirst().getFields());
    }

    private void replayHistory(
            NavigableMap<Long, Message> entries, Random random, Supplier<Replica> createReplica, List<String> changes)
            throws IOException {
        var values = new BoundaryValues(random);
        entries.values().forEach(values::learnValues);
        long firstChangedIndex = random.nextLong(entries.lastKey());
        Replica leader = createReplica.get();
        Replica follower = createReplica.get();
        for (Map.Entry<Long, Message> recorded : entries.entrySet()) {
            Message entry = recorded.getValue();
            if (recorded.getKey() >= firstChangedIndex && random.nextInt(CHANGE_PERIOD) == 0) {
                entry = values.changeField(entry);
                changes.add(recorded.getKey() + values.getLastChange());
                changedKinds.addAll(entry.getAllFields().keySet());
            }
            // A replica stops on purpose if it derives other devices from a round than its proposer did.
            if (entry instanceof ControlEntry control && control.getRound().hasDerivation()) {
                entry = control.toBuilder()
                        .setRound(control.getRound().toBuilder()
                                .clearDerivation()
                                .setAddedDevices(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(
                                        random.ints(8, 0, 40).toArray()))))
                        .build();
            }
            assertThat(follower.stateMachine().applyEntry(recorded.getKey(), entry.toByteArray()))
                    .as("The result of index=%d", recorded.getKey())
                    .isEqualTo(leader.stateMachine().applyEntry(recorded.getKey(), entry.toByteArray()));
            if (!changes.isEmpty() && random.nextInt(entries.size()) < 3) {
                follower = createReplica.get();
                Path snapshotDirectory = Files.createTempDirectory(directory, "snapshot");
                leader.stateMachine().captureSnapshot().writeTo(snapshotDirectory);
                follower.stateMachine().restoreSnapshot(snapshotDirectory);
            }
        }
        assertThat(follower.readState()).isEqualTo(leader.readState());
    }

    private static NavigableMap<Long, Message> readEntries(Path history, Message emptyEntry) throws IOException {
        NavigableMap<Long, Message> entries = new TreeMap<>();
        for (var input = CodedInputStream.newInstance(Files.readAllBytes(history.resolve("entries")));
                !input.isAtEnd(); ) {
            entries.put(
                    input.readInt64(),
                    emptyEntry
                            .newBuilderForType()
                            .mergeFrom(input.readByteArray())
                            .mergeFrom(emptyEntry)
                            .build());
            var _ = input.readByteArray();
        }
        return entries;
    }
}
