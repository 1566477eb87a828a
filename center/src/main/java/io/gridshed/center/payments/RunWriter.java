package io.gridshed.center.payments;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.LedgerPage;
import io.gridshed.proto.payments.LineList;
import io.gridshed.proto.payments.LineTotals;
import io.gridshed.proto.payments.Omissions;
import io.gridshed.proto.payments.PageList;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.proto.payments.RunStep;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.settlement.payments.BookedEntitlements;
import io.gridshed.settlement.payments.Entitlements;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Appends the steps of one attempt at a run. It has one small entry in flight at a time, so a cancel waits for at most that one. */
final class RunWriter {
    private static final int MAX_BATCH_BYTES = 48 << 10;
    private static final int MAX_BATCH_PAGE_COUNT = 500;

    private final CenterReplica replica;
    private final RunStep.Builder position;

    /** A later run or attempt has replaced this one. */
    static final class FencedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        FencedException(RunStep.Builder step) {
            super("run=%d no longer accepts attempt=%d".formatted(step.getRunNumber(), step.getAttempt()));
        }
    }

    /** Claims {@code run}, which fences all earlier attempts. Afterwards this node's state has all of their items. */
    RunWriter(CenterReplica replica, RunRecord run) {
        this.replica = replica;
        position = RunStep.newBuilder()
                .setRunNumber(run.getRunNumber())
                .setAttempt(run.getAttempt() + 1)
                .setIsReconciliation(run.getState() == RunState.RUN_STATE_READY);
        appendStep(position.clone().setClaim(true));
        position.setItemIndex(replica.readState(CenterState::getLedger)
                .getRun(run.getRunNumber())
                .getItemCount());
    }

    /** Books the differences between {@code booked} and {@code owed} as {@code item}, unless neither a line nor the basis has changed. */
    void writeItem(LedgerItem item, BookedEntitlements booked, Entitlements owed) {
        var buckets = new RoaringBitmap();
        LineTotals.Builder totals = LineTotals.newBuilder();
        PageList.Builder batch = PageList.newBuilder();
        int batchBytes = 0;
        for (int bucket : RoaringBitmap.or(booked.getBuckets(), owed.getBuckets())) {
            List<LedgerLine> lines = booked.computeDifferences(owed, bucket);
            if (lines.isEmpty()) {
                continue;
            }
            if (item.getIsKept()) {
                lines = lines.stream()
                        .map(line -> line.toBuilder().clearAmountCents().build())
                        .toList();
            }
            lines.forEach(line -> addLine(totals, line));
            buckets.add(bucket);
            ByteString content =
                    LineList.newBuilder().addAllLines(lines).build().toByteString();
            batch.addPages(LedgerPage.newBuilder().setBucket(bucket).setLines(content));
            batchBytes += content.size();
            if (batchBytes >= MAX_BATCH_BYTES || batch.getPagesCount() == MAX_BATCH_PAGE_COUNT) {
                appendStep(position.clone().setPages(batch));
                batch.clear();
                batchBytes = 0;
            }
        }
        if (batch.getPagesCount() > 0) {
            appendStep(position.clone().setPages(batch));
        }
        if (!buckets.isEmpty()
                || !booked.findNewestItem()
                        .orElse(LedgerItem.getDefaultInstance())
                        .getBasis()
                        .equals(item.getBasis())) {
            appendStep(position.clone()
                    .setItem(item.toBuilder().setTotals(totals).setBuckets(Bitmaps.encodeBitmap(buckets))));
            position.setItemIndex(position.getItemIndex() + 1);
        }
    }

    void finishRun(Omissions omissions) {
        // A gated entry that cannot be archived would block the reads of results.
        replica.awaitArchived(ArchiveScope.NEW_WRITE);
        appendStep(position.clone().setFinish(omissions));
    }

    private void appendStep(RunStep.Builder step) {
        byte[] result = replica.appendEntry(CenterEntry.newBuilder().setRunStep(step));
        if (!parseMessage(BoolValue.parser(), result, "The result of a run step")
                .getValue()) {
            throw new FencedException(step);
        }
    }

    private static void addLine(LineTotals.Builder totals, LedgerLine line) {
        totals.setLineCount(totals.getLineCount() + 1).setAmountCents(totals.getAmountCents() + line.getAmountCents());
        if (line.getAccountId().isEmpty()) {
            totals.setNoAccountCents(totals.getNoAccountCents() + line.getAmountCents());
        }
    }
}
