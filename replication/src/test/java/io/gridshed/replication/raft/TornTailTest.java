package io.gridshed.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.replication.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TornTailTest {
    private static final int SECTOR_BYTES = 512;
    private static final int PREALLOCATED_BYTES = 8192;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {1, 3})
    void recoversFromTornWriteOnEveryVoter(int voterCount) throws IOException {
        byte[] tornRecord =
                Arrays.copyOf(Arrays.copyOfRange(createSegment(1), createSegment(0).length, 100), PREALLOCATED_BYTES);
        try (var group = TestGroup.startVoters(directory, voterCount)) {
            group.appendValue(0, "cancel");
            for (int node = 0; node < voterCount; node++) {
                group.stopNodes(node);
                for (Path file : DurableFiles.listTree(group.getDirectory(node))) {
                    if (file.getFileName().toString().startsWith("log_inprogress_")) {
                        Files.write(file, tornRecord, StandardOpenOption.APPEND);
                    }
                }
            }
            for (int node = 0; node < voterCount; node++) {
                group.startNodes(node);
            }

            group.appendValue(0, "next");
            assertThat(group.readValues(voterCount - 1)).containsExactly("cancel", "next");
        }
    }

    @Test
    void soleVoterRefusesToDiscardAcknowledgedEntriesBehindZeroedSector() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            Path segment = appendValuesAndZeroSector(group);
            byte[] content = Files.readAllBytes(segment);

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("were acknowledged");
            assertThat(segment).hasBinaryContent(content);

            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);
            assertThat(group.readValues(0)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(value = "A sole voter has no second copy of a sector", withExceptions = AssertionError.class)
    void soleVoterKeepsAnAcknowledgedEntryWhoseSectorFails() throws IOException {
        try (var group = TestGroup.startVoters(directory, 1)) {
            appendValuesAndZeroSector(group);

            OfflineReplicas.acceptDataLoss(group.getOptions(0));
            group.startNodes(0);

            assertThat(group.readValues(0)).contains("cancel");
        }
    }

    /** Stops the sole voter, and returns its segment. */
    private static Path appendValuesAndZeroSector(TestGroup group) throws IOException {
        group.appendValue(0, "x".repeat(4 * SECTOR_BYTES));
        group.appendValue(0, "cancel");
        group.stopNodes(0);
        Path segment = group.openDirectory(0).getSegmentDirectory().resolve("log_inprogress_0");
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, 2 * SECTOR_BYTES, 3 * SECTOR_BYTES, (byte) 0);
        return Files.write(segment, content);
    }

    @Test
    void keepsExactlyTheIntactPrefixForEverySubsetOfWrittenSectors() throws IOException {
        int[] recordEnds = new int[5];
        for (int entryCount = 0; entryCount < recordEnds.length; entryCount++) {
            recordEnds[entryCount] = createSegment(entryCount).length;
        }
        byte[] complete = Arrays.copyOf(createSegment(4), PREALLOCATED_BYTES);
        int syncedBytes = recordEnds[1];
        int sectorCount = recordEnds[4] / SECTOR_BYTES - syncedBytes / SECTOR_BYTES + 1;
        for (int lostSectors = 0; lostSectors < 1 << sectorCount; lostSectors++) {
            byte[] torn = complete.clone();
            for (int offset = syncedBytes; offset < recordEnds[4]; offset++) {
                if (((lostSectors >> (offset / SECTOR_BYTES - syncedBytes / SECTOR_BYTES)) & 1) != 0) {
                    torn[offset] = 0;
                }
            }
            int damageOffset = lostSectors == 0 ? torn.length : Arrays.mismatch(complete, torn);
            int intactBytes = Arrays.stream(recordEnds)
                    .filter(end -> end <= damageOffset)
                    .max()
                    .orElseThrow();

            assertThat(Arrays.copyOf(repairSegment(torn, false), PREALLOCATED_BYTES))
                    .as("lostSectors=%s", lostSectors)
                    .isEqualTo(Arrays.copyOf(Arrays.copyOf(complete, intactBytes), PREALLOCATED_BYTES));
        }
    }

    @Test
    void discardsNothingAfterAnyChangedByteBeforeTheLastRecord() throws IOException {
        byte[] complete = Arrays.copyOf(createSegment(2), PREALLOCATED_BYTES);
        int firstRecordEnd = createSegment(1).length;
        for (int offset = createSegment(0).length; offset < firstRecordEnd; offset++) {
            byte[] corrupt = complete.clone();
            corrupt[offset] ^= 0x10;

            assertThat(repairSegment(corrupt, true)).as("offset=%s", offset).isEqualTo(corrupt);
        }
    }

    @Test
    void discardsCorruptLastRecordOnlyIfOtherVotersExist() throws IOException {
        byte[] corrupt = createSegment(2);
        corrupt[corrupt.length - 100] ^= 1;

        assertThat(repairSegment(corrupt, false)).isEqualTo(corrupt);
        assertThat(repairSegment(corrupt, true)).isEqualTo(createSegment(1));
    }

    private byte[] repairSegment(byte[] segment, boolean hasOtherVoters) throws IOException {
        Path file = Files.write(directory.resolve("log_inprogress_0"), segment);
        TornTail.discardTornTail(directory, hasOtherVoters);
        return Files.readAllBytes(file);
    }

    /** Returns a segment as Ratis writes it. One with fewer entries is a prefix of one with more. */
    private byte[] createSegment(int entryCount) throws IOException {
        Path file = Files.createTempFile(directory, "segment", "");
        var random = new Random(1);
        try (var output = new SegmentedRaftLogOutputStream(
                file.toFile(),
                false,
                PREALLOCATED_BYTES,
                PREALLOCATED_BYTES,
                ByteBuffer.allocateDirect(PREALLOCATED_BYTES))) {
            for (int index = 0; index < entryCount; index++) {
                byte[] data = new byte[1100];
                random.nextBytes(data);
                output.write(LogEntryProto.newBuilder()
                        .setTerm(1)
                        .setIndex(index)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
                        .build());
            }
        }
        return Files.readAllBytes(file);
    }
}
