package io.gridshed.cli.backup;

import io.gridshed.proto.readings.OutboxBatch;
import io.gridshed.proto.readings.ReadingsSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A region's outbox as it was before a backup's first snapshot. A reading that was acknowledged earlier is in it, or was stored by its
 * owner before that owner's snapshot. Forwarding it again is harmless.
 */
final class EarlierOutbox {
    /** The file of a readings snapshot that has the outbox. */
    static final String STATE_FILE = "state";

    private EarlierOutbox() {}

    /** Adds the batches of the snapshot in {@code earlierDirectory} to the one in {@code directory}. */
    static void mergeOutbox(Path earlierDirectory, Path directory) throws IOException {
        ReadingsSnapshot state = readState(directory);
        Map<Long, OutboxBatch> batchesByLogIndex = new TreeMap<>();
        for (ReadingsSnapshot snapshot : List.of(readState(earlierDirectory), state)) {
            snapshot.getOutboxBatchesList().forEach(batch -> batchesByLogIndex.put(batch.getLogIndex(), batch));
        }
        Files.write(
                directory.resolve(STATE_FILE),
                state.toBuilder()
                        .clearOutboxBatches()
                        .addAllOutboxBatches(batchesByLogIndex.values())
                        .build()
                        .toByteArray());
    }

    private static ReadingsSnapshot readState(Path directory) throws IOException {
        return ReadingsSnapshot.parseFrom(Files.readAllBytes(directory.resolve(STATE_FILE)));
    }
}
