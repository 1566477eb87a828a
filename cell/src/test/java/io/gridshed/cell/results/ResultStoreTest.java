package io.gridshed.cell.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.BeginAttempt;
import io.gridshed.proto.results.PublishVersion;
import io.gridshed.proto.results.RegionResultEntry;
import io.gridshed.proto.results.TimeRange;
import io.gridshed.registry.results.SignedManifest;
import io.gridshed.server.store.RecordStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultStoreTest {
    @TempDir
    private Path directory;

    private final List<RegionResultEntry> entries = new ArrayList<>();
    private ResultStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = new ResultStore(createStorage("store"));
    }

    @Test
    void rejectsAManifestWhosePartsAreIncomplete() throws IOException {
        long attemptId = beginAttempt();
        addPart(attemptId, 1, "b");
        addPart(attemptId, 1, "b");

        assertThat(publishVersion(attemptId, 1, "")).contains("1 of part_count=2");
        assertThat(store.getVersions("E1")).isEmpty();
    }

    @Test
    void neverMixesThePartsOfTwoAttempts() throws IOException {
        long deposedAttemptId = beginAttempt();
        addPart(deposedAttemptId, 0, "old");
        long attemptId = beginAttempt();
        addPart(attemptId, 1, "b");
        addPart(deposedAttemptId, 1, "old");

        assertThat(publishVersion(deposedAttemptId, 1, "")).contains("no longer open");
        assertThat(publishVersion(attemptId, 1, "")).contains("1 of part_count=2");
        addPart(attemptId, 0, "a");
        assertThat(publishVersion(attemptId, 1, "")).isEmpty();
        assertThat(readContents(store)).containsExactly("ab");
    }

    @Test
    void rejectsAManifestWhosePredecessorIsNotTheNewest() throws IOException {
        commitVersion(1, "");

        assertThat(commitVersion(1, "")).contains("is not the newest");
        assertThat(store.getVersions("E1")).hasSize(1);
    }

    @Test
    void reportsCorruptPartAsFatal() throws IOException {
        List<Throwable> fatalErrors = new ArrayList<>();
        store = new ResultStore(createStorage("store"), fatalErrors::add);
        // These parts are no Zstandard frames.
        commitVersion(1, "");
        PublishedVersion version = store.getVersions("E1").getFirst();

        assertThatThrownBy(version::readControlSums).hasMessageContaining("is corrupt");

        assertThat(fatalErrors).singleElement().asString().contains("attempt_id=1");
    }

    /** A power loss at any entry leaves a snapshot, or none, and the entries after it. */
    @Test
    void recoversEveryVersionFromASnapshotAtAnyEntry() throws IOException {
        commitVersion(1, "");
        addPart(beginAttempt(), 0, "abandoned");
        commitVersion(2, createManifest(1).computeHash());

        for (int snapshotIndex = 0; snapshotIndex <= entries.size(); snapshotIndex++) {
            ResultStore original = new ResultStore(createStorage("replica"));
            applyEntries(original, 0, snapshotIndex);
            var snapshot = original.captureSnapshot();
            applyEntries(original, snapshotIndex, entries.size());
            Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot-" + snapshotIndex));
            snapshot.writeTo(snapshotDirectory);

            ResultStore restarted = new ResultStore(createStorage("replica"));
            applyEntries(restarted, 0, snapshotIndex / 2);
            restarted.restoreSnapshot(snapshotDirectory);
            assertThat(readContents(restarted)).isSubsetOf("1a1b", "2a2b");
            assertThat(restarted.isPinned(150, 160)).isEqualTo(snapshotIndex > 0);
            applyEntries(restarted, snapshotIndex, entries.size());

            assertThat(readContents(restarted)).containsExactly("1a1b", "2a2b");
            assertThat(restarted.getVersions("E1").getLast().published().signed())
                    .isEqualTo(createManifest(2));
            assertThat(restarted.isPinned(200, 300)).isFalse();
        }
    }

    private String commitVersion(int version, String previousHash) throws IOException {
        long attemptId = beginAttempt();
        addPart(attemptId, 1, version + "b");
        addPart(attemptId, 0, version + "a");
        return publishVersion(attemptId, version, previousHash);
    }

    private long beginAttempt() throws IOException {
        appendEntry(RegionResultEntry.newBuilder()
                .setBeginAttempt(BeginAttempt.newBuilder()
                        .addInputRanges(
                                TimeRange.newBuilder().setStartMillis(100).setEndMillis(200))));
        return entries.size();
    }

    private void addPart(long attemptId, int partIndex, String content) throws IOException {
        appendEntry(RegionResultEntry.newBuilder()
                .setAddPart(AddPart.newBuilder()
                        .setAttemptId(attemptId)
                        .setPartIndex(partIndex)
                        .setContent(ByteString.copyFromUtf8(content))));
    }

    private String publishVersion(long attemptId, int version, String previousHash) throws IOException {
        return appendEntry(RegionResultEntry.newBuilder()
                .setPublishVersion(PublishVersion.newBuilder()
                        .setAttemptId(attemptId)
                        .setEventId("E1")
                        .setPreviousHash(previousHash)
                        .setPartCount(2)
                        .setManifest(createManifest(version).toProto())));
    }

    /** Returns the rejection, or the empty string. */
    private String appendEntry(RegionResultEntry.Builder entry) throws IOException {
        entries.add(entry.build());
        return store.applyEntry(entries.size(), entries.getLast()).getRejection();
    }

    private void applyEntries(ResultStore replica, int afterIndex, int lastIndex) {
        for (int index = afterIndex + 1; index <= lastIndex; index++) {
            replica.applyEntry(index, entries.get(index - 1));
        }
    }

    private static SignedManifest createManifest(int version) {
        return new SignedManifest("{\"format_version\": 1, \"version\": " + version + "}", "00");
    }

    private static List<String> readContents(ResultStore replica) throws IOException {
        List<String> contents = new ArrayList<>();
        for (PublishedVersion version : replica.getVersions("E1")) {
            contents.add(version.readPart(0).concat(version.readPart(1)).toStringUtf8());
        }
        return contents;
    }

    private RecordStorage createStorage(String name) {
        return RecordStorage.createOnDisk(directory.resolve(name), _ -> {});
    }
}
