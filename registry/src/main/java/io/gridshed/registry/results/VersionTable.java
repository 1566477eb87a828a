package io.gridshed.registry.results;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.gridshed.proto.store.VersionChain;
import io.gridshed.proto.store.VersionReference;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.List;
import java.util.stream.Stream;

/** Result versions by event, and in the order of their sequences. The apply thread writes; any thread reads. Streams are lazy. */
public final class VersionTable<T extends MessageLite> {
    private final RecordTable<T> versions;
    private final RecordTable<VersionChain> chains;
    private final RecordTable<VersionReference> references;

    public VersionTable(RecordStore store, Parser<T> parser) {
        versions = new RecordTable<>(store, TableId.RESULT_VERSIONS, parser);
        chains = new RecordTable<>(store, TableId.RESULT_CHAINS, VersionChain.parser());
        references = new RecordTable<>(store, TableId.RESULT_REFERENCES, VersionReference.parser());
    }

    /** @param sequence above {@link #getLastSequence} */
    public void addVersion(String eventId, long sequence, T version) {
        versions.putRecord(RecordKey.fromNumbers(sequence), version);
        chains.putRecord(
                RecordKey.fromText(eventId),
                VersionChain.newBuilder()
                        .addAllSequences(listSequences(eventId))
                        .addSequences(sequence)
                        .build());
        references.putRecord(
                RecordKey.fromNumbers(sequence),
                VersionReference.newBuilder()
                        .setSequence(sequence)
                        .setEventId(eventId)
                        .build());
    }

    public T getVersion(long sequence) {
        return versions.getRecord(RecordKey.fromNumbers(sequence));
    }

    /** Returns the sequences of an event's versions, oldest first. */
    public List<Long> listSequences(String eventId) {
        return chains.findRecord(RecordKey.fromText(eventId))
                .map(VersionChain::getSequencesList)
                .orElse(List.of());
    }

    /** Returns 0 if there is no version. */
    public long getLastSequence() {
        return references.findLastRecord().map(VersionReference::getSequence).orElse(0L);
    }

    public Stream<VersionReference> streamReferences(long afterSequence) {
        return references.streamAscending(RecordKey.fromNumbers(afterSequence + 1), RecordKey.MAX);
    }

    /** Streams the newest version of each event whose identifier sorts after {@code afterEventId}, in that order. */
    public Stream<T> streamNewestVersions(String afterEventId) {
        return chains.streamAscending(RecordKey.fromText(afterEventId).getSuccessor(), RecordKey.MAX)
                .map(chain -> getVersion(chain.getSequencesList().getLast()));
    }
}
