package io.gridshed.replication.raft;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.replication.proto.FileProgress;
import io.gridshed.replication.proto.SnapshotManifest;
import io.gridshed.replication.proto.TransferRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.ratis.io.CorruptedFileException;

/** Sends the parts of a snapshot's files that a {@link SnapshotReceiver} lacks, one chunk at a time. Not thread-safe. */
final class SnapshotSender {
    /** Below half a G1 region, from which on an array takes a whole one. */
    static final int CHUNK_BYTES = 3 << 19;

    /** For all transfers of the process. It leaves a fifth of a gigabit link to commands. */
    private static final RateLimiter BYTE_RATE = RateLimiter.create(100e6);

    private final String transferId;
    private final SnapshotStore.Published snapshot;
    private final Function<TransferRequest, CompletableFuture<FileProgress>> sendRequest;
    private CompletableFuture<FileProgress> reply;
    private int fileIndex = -1;
    private long completedBytes;
    private long offset;

    /** Whether the receiver's copy of the present file can have bytes of an earlier transfer. */
    private boolean mayHaveEarlierBytes;

    SnapshotSender(
            String transferId,
            SnapshotStore.Published snapshot,
            Function<TransferRequest, CompletableFuture<FileProgress>> sendRequest) {
        this.transferId = transferId;
        this.snapshot = snapshot;
        this.sendRequest = sendRequest;
        reply = sendRequest.apply(
                createRequest().setManifest(snapshot.manifest()).build());
    }

    long getReceivedBytes() {
        return completedBytes + offset;
    }

    /**
     * Continues the transfer for about {@code duration}, and returns whether the receiver has every file.
     *
     * @throws CorruptedFileException if a local file does not match its checksum
     */
    boolean continueTransfer(Duration duration) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        while (fileIndex < snapshot.manifest().getFilesCount()) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            try {
                handleReply(reply.get(remainingNanos, TimeUnit.NANOSECONDS));
            } catch (TimeoutException _) {
                return false;
            } catch (ExecutionException e) {
                throw new IOException("transfer_id=" + transferId + " failed", e.getCause());
            }
        }
        return true;
    }

    private void handleReply(FileProgress progress) throws IOException {
        if (fileIndex < 0 || progress.getIsComplete()) {
            completedBytes += fileIndex < 0 ? 0 : getFile().getSizeBytes();
            offset = 0;
            mayHaveEarlierBytes = true;
            if (++fileIndex < snapshot.manifest().getFilesCount()) {
                reply = sendRequest.apply(createRequest().setIsQuery(true).build());
            }
            return;
        }
        if (progress.getIsDiscarded() && !mayHaveEarlierBytes) {
            snapshot.verifyFile(getFile());
            throw new IOException("The receiver has damaged path=" + getFile().getPath());
        }
        mayHaveEarlierBytes &= !progress.getIsDiscarded();
        offset = progress.getReceivedBytes();
        byte[] data = MoreFiles.asByteSource(snapshot.resolveFile(getFile()))
                .slice(offset, CHUNK_BYTES)
                .read();
        if (data.length != Math.min(CHUNK_BYTES, getFile().getSizeBytes() - offset)) {
            snapshot.verifyFile(getFile());
        }
        BYTE_RATE.acquire(Math.max(1, data.length));
        reply = sendRequest.apply(createRequest()
                .setOffset(offset)
                .setData(UnsafeByteOperations.unsafeWrap(data))
                .build());
    }

    private SnapshotManifest.File getFile() {
        return snapshot.manifest().getFiles(fileIndex);
    }

    private TransferRequest.Builder createRequest() {
        return TransferRequest.newBuilder().setTransferId(transferId).setFileIndex(fileIndex);
    }
}
