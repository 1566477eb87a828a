package io.gridshed.cell.readings;

import io.gridshed.archive.FileArchive;
import io.gridshed.cell.readings.store.ArchivedSegments;
import io.gridshed.proto.readings.ReadingsSnapshot;
import io.gridshed.proto.readings.ReadingsSnapshotOrBuilder;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The one list of a region's files that no node holds. Verification, backups, restores and a change of location all use it.
 *
 * @param files those of the unexpired partitions, of devices and of premises meters
 * @param isArchiveMarked see {@link ArchiveMarker}
 */
public record OldReadings(List<FileArchive.StoredFile> files, boolean isArchiveMarked) {
    /** @param stateFile the content of a readings snapshot's file {@code state} */
    public static OldReadings parseSnapshot(byte[] stateFile) throws IOException {
        return listFiles(ReadingsSnapshot.parseFrom(stateFile));
    }

    static OldReadings listFiles(ReadingsSnapshotOrBuilder state) {
        return new OldReadings(
                Stream.concat(
                                streamFiles(ArchivedSegments.DEVICE_DIRECTORY, state),
                                streamFiles(ArchivedSegments.PREMISES_DIRECTORY, state.getPremises()))
                        .distinct()
                        .toList(),
                state.getIsArchiveMarked());
    }

    private static Stream<FileArchive.StoredFile> streamFiles(String directoryName, ReadingsSnapshotOrBuilder series) {
        Set<Long> expiredPartitions = Set.copyOf(series.getExpiredPartitionsList());
        return series.getArchivedPartitionsList().stream()
                .filter(archived -> !expiredPartitions.contains(archived.getPartition()))
                .flatMap(archived -> ArchivedSegments.listFiles(directoryName, archived).stream());
    }
}
