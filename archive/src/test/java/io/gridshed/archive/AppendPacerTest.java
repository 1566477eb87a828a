package io.gridshed.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.LogUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AppendPacerTest {
    private static final int BUFFER_BYTES = 32_000;
    private static final int ENTRY_BYTES = 400;
    private static final Duration TICK = Duration.ofSeconds(1);

    private TestReplica replica;
    private AppendPacer pacer;

    @BeforeEach
    void startReplica(@TempDir Path directory) throws IOException {
        replica = new TestReplica(
                new DirectoryStore(directory.resolve("archive")),
                directory,
                null,
                new ArchiveLimits(BUFFER_BYTES, 10_000, Long.MAX_VALUE));
        pacer = replica.archiver.getPacer();
        replica.runArchiver(Duration.ZERO);
    }

    @ParameterizedTest
    @EnumSource(names = {"UPLOAD", "BULK"})
    void neverOverflowsTheBuffer(Pacing pacing) throws IOException {
        List<CompletableFuture<AppliedEntry>> appends = appendEntries(pacing, 1000);
        while (pacer.hasWaitingEntries()) {
            assertThat(replica.recorder.getTail().getBufferBytes()).isLessThan(BUFFER_BYTES * 3 / 4);
            replica.advanceTime(TICK);
            assertThat(replica.archiver.archiveEntries(0, /* isProbe= */ false)).isTrue();
            assertThat(replica.archiver.getFinding().state()).isEqualTo(ArchiverState.CURRENT);
            pacer.admitEntries();
        }
        assertThat(appends).allMatch(append -> append.state() == Future.State.SUCCESS);
    }

    @Test
    void appendsCommandsAndUploadsAheadOfWaitingBulkEntries() {
        assertThat(appendEntries(Pacing.BULK, 100).getLast()).isNotDone();

        assertThat(appendEntries(Pacing.UPLOAD, 1).getLast()).isCompleted();
        assertThat(appendEntries(Pacing.UPLOAD, 100).getLast()).isNotDone();
        assertThat(appendEntries(Pacing.NONE, 1).getLast()).isCompleted();
    }

    @Test
    void admitsOneBulkEntryPerWriteWhileUploadsFillTheBuffer() throws IOException {
        appendEntries(Pacing.UPLOAD, 1000);
        List<CompletableFuture<AppliedEntry>> bulkAppends = appendEntries(Pacing.BULK, 3);

        assertThat(bulkAppends.get(0)).isCompleted();
        assertThat(bulkAppends.get(1)).isNotDone();

        replica.runArchiver(TICK);
        pacer.admitEntries();

        assertThat(bulkAppends.get(1)).isCompleted();
        assertThat(pacer.hasWaitingEntries()).isTrue();
    }

    @Test
    void releasesUploadsAndFailsBulkEntriesOnceTheArchiveHasStalled() {
        CompletableFuture<AppliedEntry> bulkAppend =
                appendEntries(Pacing.BULK, 100).getLast();
        CompletableFuture<AppliedEntry> upload =
                appendEntries(Pacing.UPLOAD, 100).getLast();
        assertThat(pacer.isArchiveBehind()).isTrue();

        replica.advanceTime(AppendPacer.STALL_TIMEOUT);
        pacer.admitEntries();

        assertThat(upload).isCompleted();
        assertThat(bulkAppend.exceptionNow()).isInstanceOf(LogUnavailableException.class);
        assertThat(pacer.isArchiveBehind()).isFalse();
    }

    private List<CompletableFuture<AppliedEntry>> appendEntries(Pacing pacing, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> pacer.appendEntry(new byte[ENTRY_BYTES], pacing))
                .toList();
    }
}
