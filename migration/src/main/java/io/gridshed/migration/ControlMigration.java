package io.gridshed.migration;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import io.gridshed.migration.v4.proto.ControlLogV4;
import io.gridshed.migration.v4.proto.RegionSnapshotV4;
import io.gridshed.migration.v4.region.RegionStateMachineV4;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.replication.MessageFiles;
import io.gridshed.replication.StateMachine;
import io.gridshed.settlement.readings.ReadingGrid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Replays a control log of format versions 1 to 4, and converts its state. */
public final class ControlMigration implements ReleasedStateMachine {
    private static final String FILE_NAME = "region-state.pb";

    private final RegionStateMachineV4 state = new RegionStateMachineV4();
    private final ReadingGrid grid;

    ControlMigration(Path nodeDirectory, ReadingGrid grid) {
        this.grid = grid;
        state.setListedRoundSource((logIndex, compact) -> readListedRound(nodeDirectory, logIndex, compact));
    }

    /** Returns {@code live} with the ability to start from an earlier release's log. */
    public static StateMachine wrapStateMachine(
            StateMachine live, Path nodeDirectory, ReadingGrid grid, int checkpointVersion) {
        return new MigratingStateMachine(
                live, () -> new ControlMigration(nodeDirectory, grid), FILE_NAME, nodeDirectory, checkpointVersion);
    }

    private List<MigrationStep<RegionStateMachineV4, SnapshotPart>> listSteps(boolean skipsVersion5) {
        List<MigrationStep<RegionStateMachineV4, SnapshotPart>> steps = new ArrayList<>();
        steps.add(new DeviceColumnStep<>(part -> part, page -> page));
        steps.add(new ReplacedOptOutStep());
        steps.add(new CellOwnershipStep(grid));
        steps.add(new PeriodStep());
        steps.add(new UsageStep());
        if (skipsVersion5) {
            steps.add(new UnmeteredOptOutStep());
            steps.add(new TransferRestSteps.CellStep());
        }
        return steps;
    }

    RegionStateMachineV4 getState() {
        return state;
    }

    @Override
    public List<SnapshotPart> convertState(boolean skipsVersion5) {
        RegionStateMachineV4 released = state.toVersion4();
        List<SnapshotPart> parts = SnapshotConverter.convertParts(
                released, released.captureSnapshot(), SnapshotPart.parser(), listSteps(skipsVersion5));
        SnapshotPart.Builder header = parts.getFirst().toBuilder();
        header.getHeaderBuilder().setFormatVersion(MigratingStateMachine.CONVERTED_VERSION);
        parts.set(0, header.build());
        return parts;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        return state.applyEntry(
                        index, parseMessage(ControlLogV4.ControlEntry.parser(), entry, "The entry at index=" + index))
                .toByteArray();
    }

    @Override
    public Snapshot captureSnapshot() {
        var parts = state.captureSnapshot();
        return directory -> MessageFiles.writeMessages(directory.resolve(FILE_NAME), parts);
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        MessageFiles.readMessages(
                directory.resolve(FILE_NAME), RegionSnapshotV4.SnapshotPart.parser(), state::restoreSnapshot);
    }

    /** Release f5ea7f3c stored such a file for a round of version 3 that its replica could not derive. */
    private static Optional<ControlLogV4.RoundEntry> readListedRound(
            Path nodeDirectory, long logIndex, ControlLogV4.RoundEntry compact) {
        Path file = nodeDirectory.resolve("listed-round-%d-%08x.pb"
                .formatted(logIndex, compact.getDerivation().getChecksum()));
        try {
            return Files.exists(file)
                    ? Optional.of(ControlLogV4.RoundEntry.parseFrom(Files.readAllBytes(file)))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read file=" + file, e);
        }
    }
}
