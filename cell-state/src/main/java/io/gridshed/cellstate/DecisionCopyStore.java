package io.gridshed.cellstate;

import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.SnapshotPart;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** The newest of the center's decisions that it could not archive in time. A cell never reads them. Only the apply thread uses it. */
final class DecisionCopyStore {
    /** Part of the log's meaning. The oldest copies are dropped first, since the archive is most likely to have them by now. */
    static final long MAX_TOTAL_BYTES = 4 << 20;

    private final SequencedSet<ByteString> copies = new LinkedHashSet<>();
    private long totalBytes;

    void addCopy(ByteString copy) {
        totalBytes += copies.add(copy) ? copy.size() : 0;
        while (totalBytes > MAX_TOTAL_BYTES) {
            totalBytes -= copies.removeFirst().size();
        }
    }

    Stream<SnapshotPart> captureParts() {
        return List.copyOf(copies).stream()
                .map(copy -> SnapshotPart.newBuilder().setDecisionCopy(copy).build());
    }
}
