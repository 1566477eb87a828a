package io.gridshed.cell.results;

import com.google.protobuf.ByteString;
import io.gridshed.proto.results.AddPart;
import io.gridshed.proto.results.AddParts;
import io.gridshed.server.results.ResultEncoding;
import io.gridshed.settlement.verification.ControlSums;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Appends the parts of one attempt while later ones are computed. It holds them back until a page differs from that of the
 * previous version, so a recomputation that changes nothing writes nothing.
 */
final class PartWriter {
    /** Limits how long readings wait in the log behind result rows. */
    private static final int CONCURRENT_ENTRY_COUNT = 32;

    /** An entry takes no further part once it has this much content. */
    private static final int FULL_ENTRY_BYTES = 32 << 10;

    private final long attemptId;
    private final PageComparison previous;
    private final Function<AddParts, CompletableFuture<?>> appendParts;
    private final Deque<AddParts> unsentEntries = new ArrayDeque<>();
    private final Deque<CompletableFuture<?>> appends = new ArrayDeque<>();
    private final AddParts.Builder openEntry = AddParts.newBuilder();
    private int openEntryBytes;
    private int partCount;
    private boolean isChanged;

    /** Compares a page with the same one of the previous version, if there is one. */
    @FunctionalInterface
    interface PageComparison {
        boolean isUnchanged(int pageIndex, ByteString root, ByteString content);
    }

    PartWriter(long attemptId, PageComparison previous, Function<AddParts, CompletableFuture<?>> appendParts) {
        this.attemptId = attemptId;
        this.previous = previous;
        this.appendParts = appendParts;
    }

    void addPage(ByteString root, ByteString content) {
        isChanged = isChanged || !previous.isUnchanged(partCount, root, content);
        addPart(AddPart.newBuilder().setRoot(root).setContent(content));
        if (isChanged) {
            sendEntries();
        }
    }

    boolean hasChangedPage() {
        return isChanged;
    }

    /** Adds {@code controlSums} after the last page, waits until all parts are committed, and returns their number. */
    int commitParts(List<ControlSums> controlSums) {
        controlSums.forEach(sums -> addPart(AddPart.newBuilder().setContent(ResultEncoding.compressJson(sums))));
        if (openEntry.getPartsCount() > 0) {
            closeEntry();
        }
        sendEntries();
        appends.forEach(CompletableFuture::join);
        return partCount;
    }

    private void addPart(AddPart.Builder content) {
        AddPart part = content.setAttemptId(attemptId).setPartIndex(partCount++).build();
        openEntry.addParts(part);
        openEntryBytes += part.getSerializedSize();
        if (openEntryBytes >= FULL_ENTRY_BYTES) {
            closeEntry();
        }
    }

    private void closeEntry() {
        unsentEntries.addLast(openEntry.build());
        openEntry.clear();
        openEntryBytes = 0;
    }

    private void sendEntries() {
        while (!unsentEntries.isEmpty()) {
            if (appends.size() == CONCURRENT_ENTRY_COUNT) {
                appends.removeFirst().join();
            }
            appends.addLast(appendParts.apply(unsentEntries.removeFirst()));
        }
    }
}
