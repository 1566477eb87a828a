package io.gridshed.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.replication.LogStatus;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A replica whose state is its list of entries, with an archiver that the test steps. */
final class TestReplica {
    static final List<byte[]> SECRETS = List.of(new byte[32]);
    static final ArchiveLimits LIMITS = new ArchiveLimits(1000, 5, 800);

    final ListStateMachine state = new ListStateMachine();
    final RecordingStateMachine recorder;
    final InMemoryLog log;
    final Archiver archiver;
    long term = 1;
    private final AtomicLong nowNanos = new AtomicLong();

    static final class ListStateMachine implements StateMachine {
        final List<String> entries = new ArrayList<>();

        @Override
        public byte[] applyEntry(long index, byte[] entry) {
            entries.add(new String(entry, UTF_8));
            return entry;
        }

        @Override
        public StateMachine.Snapshot captureSnapshot() {
            List<String> lines = List.copyOf(entries);
            return directory -> {
                Files.write(directory.resolve("entries"), lines);
                Files.writeString(
                        Files.createDirectory(directory.resolve("store")).resolve("segment"), "immutable");
            };
        }

        @Override
        public void restoreSnapshot(Path directory) throws IOException {
            assertThat(directory.resolve("store/segment")).hasContent("immutable");
            entries.clear();
            entries.addAll(Files.readAllLines(directory.resolve("entries")));
        }
    }

    /** @param origin if not null, the replica from whose snapshot this one starts */
    TestReplica(ObjectStore store, Path workDirectory, @Nullable TestReplica origin) throws IOException {
        this(store, workDirectory, origin, LIMITS);
    }

    TestReplica(ObjectStore store, Path workDirectory, @Nullable TestReplica origin, ArchiveLimits limits)
            throws IOException {
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return nowNanos.get();
            }
        };
        recorder = new RecordingStateMachine(state, _ -> true, limits, ticker);
        log = origin == null
                ? new InMemoryLog(recorder)
                : origin.log.restoreInto(recorder, Files.createTempDirectory(workDirectory, "snapshot"));
        archiver = new Archiver(
                openArchive(store),
                withTerm(log),
                recorder,
                new Archiver.Environment(
                        "north-1",
                        Files.createTempDirectory(workDirectory, "staging"),
                        limits,
                        ticker,
                        () -> nowNanos.get() / 1_000_000,
                        () -> 0));
    }

    private ReplicatedLog withTerm(ReplicatedLog delegate) {
        return Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> {
            Object result = method.invoke(delegate, arguments);
            return result instanceof LogStatus status
                    ? new LogStatus(
                            status.nodeId(),
                            status.isReady(),
                            status.isLeader(),
                            status.leaderId(),
                            term,
                            status.appliedIndex(),
                            status.members())
                    : result;
        });
    }

    static LogArchive openArchive(ObjectStore store) {
        return new LogArchive(store, SECRETS, "north", "control");
    }

    static List<String> replayArchive(ObjectStore store, Path workDirectory) throws IOException {
        var restored = new ListStateMachine();
        LogRestorer.openArchive(openArchive(store)).replayArchive(restored, workDirectory.resolve("replay"));
        return restored.entries;
    }

    void appendEntries(String prefix, int count) {
        IntStream.range(0, count)
                .forEach(number ->
                        log.appendEntry((prefix + number).getBytes(UTF_8)).join());
    }

    void advanceTime(Duration elapsed) {
        nowNanos.addAndGet(elapsed.toNanos());
    }

    /** Lets {@code elapsed} pass, and does what is due. */
    ArchiverState runArchiver(Duration elapsed) throws IOException {
        advanceTime(elapsed);
        archiver.archiveEntries(0, /* isProbe= */ false);
        if (archiver.isSnapshotDue()) {
            archiver.archiveSnapshot();
        }
        return archiver.getFinding().state();
    }

    /** Writes one record per entry. */
    void archiveEntries(String prefix, int count, Duration interval) throws IOException {
        for (int number = 0; number < count; number++) {
            appendEntries(prefix + number + "-", 1);
            assertThat(runArchiver(interval)).isEqualTo(ArchiverState.CURRENT);
        }
    }
}
