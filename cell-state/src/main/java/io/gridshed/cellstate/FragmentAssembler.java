package io.gridshed.cellstate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.gridshed.proto.cell.EntryFragment;
import io.gridshed.proto.cell.PartialEntry;
import io.gridshed.proto.cell.SnapshotPart;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reassembles entries that were too large for the log. Only the apply thread uses it. */
final class FragmentAssembler {
    /** The fragments of an appender that failed are discarded after this. */
    private static final Duration ASSEMBLY_TIMEOUT = Duration.ofMinutes(2);

    private final Map<String, PartialEntry> partialEntries = new TreeMap<>();

    /**
     * Returns the serialized entry if {@code fragment} completes it.
     *
     * @throws IllegalArgumentException if the fragment is not the next one of its entry
     */
    Optional<ByteString> addFragment(EntryFragment fragment, long timeMillis) {
        PartialEntry partial = partialEntries.getOrDefault(
                fragment.getEntryId(),
                PartialEntry.newBuilder()
                        .setEntryId(fragment.getEntryId())
                        .setStartMillis(timeMillis)
                        .build());
        checkArgument(
                fragment.getFragmentIndex() == partial.getFragmentsCount(),
                "fragment_index=%s is out of order; expected %s",
                fragment.getFragmentIndex(),
                partial.getFragmentsCount());
        partial = partial.toBuilder().addFragments(fragment.getContent()).build();
        if (partial.getFragmentsCount() < fragment.getFragmentCount()) {
            restoreEntry(partial);
            return Optional.empty();
        }
        partialEntries.remove(fragment.getEntryId());
        return Optional.of(ByteString.copyFrom(partial.getFragmentsList()));
    }

    void discardTimedOutEntries(long timeMillis) {
        partialEntries
                .values()
                .removeIf(partial -> timeMillis - partial.getStartMillis() > ASSEMBLY_TIMEOUT.toMillis());
    }

    void restoreEntry(PartialEntry partial) {
        partialEntries.put(partial.getEntryId(), partial);
    }

    Stream<SnapshotPart> captureParts() {
        return ImmutableList.copyOf(partialEntries.values()).stream()
                .map(partial ->
                        SnapshotPart.newBuilder().setPartialEntry(partial).build());
    }
}
