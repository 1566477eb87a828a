package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.migration.v4.proto.ControlLogV4;
import io.gridshed.proto.cell.ControlEntry;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalAuditRecord;
import io.gridshed.proto.cell.RecordedAction;
import io.gridshed.proto.cell.Restriction;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.registry.format.StoredMessages;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigratingStateMachineTest {
    private static final int NEW_VERSION = ClusterVersion.PREVIOUS;

    @TempDir
    Path directory;

    private Replica replica;

    @BeforeEach
    void applyOldEntry() {
        replica = new Replica();
        replica.applyAction(1, 4, "old");
    }

    @Test
    void includesAnOldEntryBeforeTheCheckpointAndSkipsOneAfterIt() {
        byte[] checkpoint = replica.migrating.prepareCheckpoint();
        replica.applyAction(2, 4, "after-preparation");
        replica.migrating.applyEntry(3, checkpoint);
        replica.applyAction(4, 4, "after-checkpoint");
        replica.applyAction(5, NEW_VERSION, "new");
        replica.migrating.applyEntry(6, checkpoint);

        assertThat(replica.listRequestIds()).containsExactly("old", "after-preparation", "new");
        assertThat(replica.migrating.isSnapshotRequired()).isTrue();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void replaysVersion5UpToTheCheckpointAndWritesItsSnapshotsMeanwhile() throws IOException {
        replica.migrating.applyEntry(2, ClusterVersion.createEntry(5));
        replica.applyAction(3, 4, "skipped-4");
        replica.applyAction(4, 5, "version-5");
        Replica follower = replica.installSnapshotOn(new Replica());
        assertThat(follower.migrating.isMigrationPending()).isTrue();

        follower.applyAction(5, 5, "later");
        follower.migrating.applyEntry(6, follower.migrating.prepareCheckpoint());
        follower.applyAction(7, 5, "skipped-5");
        follower.applyAction(8, NEW_VERSION, "new");

        assertThat(follower.listRequestIds()).containsExactly("old", "version-5", "later", "new");
        assertThat(follower.migrating.isSnapshotRequired()).isTrue();
        assertThat(follower.installSnapshotOn(new Replica()).migrating.isMigrationPending())
                .isFalse();
    }

    /** Release 44df8a5a selected such devices from its own checkpoint on. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void optsOutTheUnmeteredDevicesUnlessVersion5HasRun(int checkpointVersion) throws IOException {
        replica.applyOldEntry(2, "initialize_cell_id: 'cell'");
        replica.applyOldEntry(3, "registry_change { center_sequence: 1 set_epoch { cell_id: 'cell' epoch: 1 } }");
        replica.applyOldEntry(4, """
                registry_change { center_sequence: 2 enroll_devices {
                  devices { device_id: 'metered' rated_watts: 1000 }
                  devices { device_id: 'unmetered' rated_watts: 1000 metering_kind: 2 } } }""");
        var _ = replica.migrating.prepareCheckpoint();

        replica.migrating.applyEntry(5, ClusterVersion.createEntry(checkpointVersion));
        replica.applyAction(6, NEW_VERSION, "new");
        CellStateMachine state = replica.installSnapshotOn(new Replica()).state;

        List<LocalAuditRecord> records = state.getAuditRecords(0, 10);
        if (checkpointVersion == 5) {
            assertThat(replica.listRequestIds()).containsExactly("old", "new");
            assertThat(state.streamRestrictions()).isEmpty();
            return;
        }
        assertThat(records).extracting(LocalAuditRecord::getSequence).containsExactly(1L, 2L, 3L);
        assertThat(records.get(1).getPreviousHash()).isEqualTo(records.get(0).getHash());
        assertThat(records.get(2).getPreviousHash()).isEqualTo(records.get(1).getHash());
        Restriction optOut = records.get(1).getAction().getAddRestriction();
        assertThat(optOut.getDeviceIdsList()).containsExactly("unmetered");
        assertThat(state.findRestrictedDevices(optOut.getRestrictionId())
                        .orElseThrow()
                        .toArray())
                .containsExactly(1);
    }

    @Test
    void writesSnapshotsOfTheOldVersionUntilTheCheckpoint() throws IOException {
        byte[] checkpoint = replica.migrating.prepareCheckpoint();
        Replica follower = replica.installSnapshotOn(new Replica());
        assertThat(follower.migrating.isMigrationPending()).isTrue();

        follower.applyAction(2, 4, "later");
        follower.migrating.applyEntry(3, checkpoint);

        assertThat(follower.listRequestIds()).containsExactly("old", "later");
    }

    @Test
    void discardsTheOldStateOfAFollowerThatInstallsANewSnapshot() throws IOException {
        var follower = new Replica();
        follower.applyAction(1, 4, "old");
        replica.migrating.applyEntry(2, replica.migrating.prepareCheckpoint());
        replica.applyAction(3, NEW_VERSION, "new");

        replica.installSnapshotOn(follower).applyAction(4, 4, "after-checkpoint");
        follower.applyAction(5, NEW_VERSION, "newest");

        assertThat(follower.listRequestIds()).containsExactly("old", "new", "newest");
    }

    @Test
    void namesTheFailedStepAndKeepsTheOldState() throws IOException {
        Path obstacle = Files.createFile(directory.resolve("migration"));

        assertThatIllegalStateException()
                .isThrownBy(replica.migrating::prepareCheckpoint)
                .withMessageContaining("step=WriteSnapshot");
        assertThat(replica.migrating.isMigrationPending()).isTrue();
        assertThat(replica.listRequestIds()).isEmpty();

        Files.delete(obstacle);
        replica.migrating.applyEntry(2, replica.migrating.prepareCheckpoint());
        assertThat(replica.listRequestIds()).containsExactly("old");
    }

    /** Its proposer had not applied the finalization yet, and acknowledges it. */
    @Test
    void appliesAnEntryOfVersion6AfterTheFinalization() throws IOException {
        replica.migrating.applyEntry(2, replica.migrating.prepareCheckpoint());
        Replica follower = replica.installSnapshotOn(new Replica());
        assertThat(follower.state.getClusterVersion()).isEqualTo(6);

        follower.migrating.applyEntry(3, ClusterVersion.createEntry(7));
        follower.applyAction(4, 6, "late");
        follower.migrating.applyEntry(5, ClusterVersion.createEntry(6));

        assertThat(follower.listRequestIds()).containsExactly("old", "late");
        assertThat(follower.migrating.isSnapshotRequired()).isTrue();
        assertThat(follower.installSnapshotOn(new Replica()).state.getClusterVersion())
                .isEqualTo(7);
    }

    @Test
    void stopsAtTheCheckpointOfALaterRelease() {
        assertThatIllegalStateException()
                .isThrownBy(
                        () -> replica.migrating.applyEntry(2, ClusterVersion.createEntry(ClusterVersion.NEWEST + 1)))
                .withMessageContaining("Install the newer release");
    }

    private final class Replica implements StateMachine {
        private static final String FILE_NAME = "region-state.pb";

        private final CellStateMachine state = new CellStateMachine();
        private final StateMachine migrating =
                ControlMigration.wrapStateMachine(this, directory, new ReadingGrid(60), NEW_VERSION);

        void applyAction(long index, int formatVersion, String requestId) {
            var action = LocalAction.newBuilder()
                    .setRequestId(requestId)
                    .setRecordedAction(RecordedAction.newBuilder().setName("note"));
            migrating.applyEntry(
                    index,
                    CellStateMachine.createEntry(1)
                            .setFormatVersion(formatVersion)
                            .setLocalAction(action)
                            .build()
                            .toByteArray());
        }

        void applyOldEntry(long index, String content) throws IOException {
            var entry =
                    ControlLogV4.ControlEntry.newBuilder().setFormatVersion(4).setTimeMillis(1);
            TextFormat.merge(content, entry);
            migrating.applyEntry(index, entry.build().toByteArray());
        }

        Replica installSnapshotOn(Replica follower) throws IOException {
            Path snapshot = Files.createTempDirectory(directory, "snapshot");
            migrating.captureSnapshot().writeTo(snapshot);
            follower.migrating.restoreSnapshot(snapshot);
            return follower;
        }

        List<String> listRequestIds() {
            return state.getAuditRecords(0, 10).stream()
                    .map(record -> record.getAction().getRequestId())
                    .toList();
        }

        @Override
        public byte[] applyEntry(long index, byte[] entry) {
            return state.applyEntry(index, StoredMessages.parseMessage(ControlEntry.parser(), entry, "The entry"))
                    .toByteArray();
        }

        @Override
        public Snapshot captureSnapshot() {
            var parts = state.captureSnapshot();
            return snapshot -> MessageFiles.writeMessages(snapshot.resolve(FILE_NAME), parts);
        }

        @Override
        public void restoreSnapshot(Path snapshot) throws IOException {
            MessageFiles.readMessages(snapshot.resolve(FILE_NAME), SnapshotPart.parser(), state::restoreSnapshot);
        }
    }
}
