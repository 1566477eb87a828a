package io.gridshed.center.payments;

import static io.gridshed.registry.format.StoredMessages.parseMessage;

import com.google.protobuf.BoolValue;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.LedgerPage;
import io.gridshed.proto.payments.LineTotals;
import io.gridshed.proto.payments.Omissions;
import io.gridshed.proto.payments.PageList;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.proto.payments.RunStep;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.replication.AppliedEntry;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.server.node.Futures;
import io.gridshed.settlement.payments.BookedEntitlements;
import io.gridshed.settlement.payments.Entitlements;
import io.gridshed.settlement.results.ParallelMapper;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Appends the steps of one attempt at a run. It has a few small entries in flight at a time, so a cancel waits for at most those. */
final class RunWriter {
    private static final int MAX_BATCH_BYTES = 48 << 10;
    private static final int MAX_BATCH_PAGE_COUNT = 500;

    private static final int MAX_IN_FLIGHT_BATCH_COUNT = 8;

    private final CenterReplica replica;
    private final ParallelMapper mapper;
    private final RunStep.Builder position;

    private record BucketPage(LedgerPage page, LineTotals totals) {}

    /** A later run or attempt has replaced this one. */
    static final class FencedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        FencedException(RunStep.Builder step) {
            super("run=%d no longer accepts attempt=%d".formatted(step.getRunNumber(), step.getAttempt()));
        }
    }

    /** Claims {@code run}, which fences all earlier attempts. Afterwards this node's state has all of their items. */
    RunWriter(CenterReplica replica, RunRecord run, ParallelMapper mapper) {
        this.mapper = mapper;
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
        LineTotals totals = LineTotals.getDefaultInstance();
        var batches = new BatchSender();
        boolean mayCompress = replica.isAtLeastVersion7();
        Iterator<BucketPage> pages = mapper.mapInOrder(
                        RoaringBitmap.or(booked.getBuckets(), owed.getBuckets()).stream()
                                .boxed(),
                        bucket -> createPage(
                                bucket, booked.computeDifferences(owed, bucket), item.getIsKept(), mayCompress))
                .iterator();
        while (pages.hasNext()) {
            BucketPage next = pages.next();
            if (next.totals.getLineCount() > 0) {
                totals = PaymentLedger.addTotals(totals, next.totals);
                buckets.add(next.page.getBucket());
                batches.addPage(next.page);
            }
        }
        batches.commitPages();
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
        checkAccepted(replica.appendEntry(CenterEntry.newBuilder().setRunStep(step)));
    }

    private void checkAccepted(byte[] result) {
        if (!parseMessage(BoolValue.parser(), result, "The result of a run step")
                .getValue()) {
            throw new FencedException(position);
        }
    }

    /** @param isPaid whether lost runs have paid the amounts */
    private static BucketPage createPage(
            int bucket, List<LedgerLine> differences, boolean isPaid, boolean mayCompress) {
        List<LedgerLine> lines = isPaid
                ? differences.stream()
                        .map(line -> line.toBuilder().clearAmountCents().build())
                        .toList()
                : differences;
        long amountCents = 0;
        long noAccountCents = 0;
        for (LedgerLine line : lines) {
            amountCents += line.getAmountCents();
            noAccountCents += line.getAccountId().isEmpty() ? line.getAmountCents() : 0;
        }
        return new BucketPage(
                PaymentLedger.createPage(bucket, lines, mayCompress),
                LineTotals.newBuilder()
                        .setLineCount(lines.size())
                        .setAmountCents(amountCents)
                        .setNoAccountCents(noAccountCents)
                        .build());
    }

    /** Packs the pages of one item into entries. The log may apply those in any order. */
    private final class BatchSender {
        private final Deque<CompletableFuture<AppliedEntry>> appends = new ArrayDeque<>();
        private final PageList.Builder batch = PageList.newBuilder();
        private int batchBytes;

        void addPage(LedgerPage page) {
            batch.addPages(page);
            batchBytes += page.getLines().size();
            if (batchBytes >= MAX_BATCH_BYTES || batch.getPagesCount() == MAX_BATCH_PAGE_COUNT) {
                sendBatch();
            }
        }

        void commitPages() {
            if (batch.getPagesCount() > 0) {
                sendBatch();
            }
            awaitAppends(0);
        }

        private void sendBatch() {
            awaitAppends(MAX_IN_FLIGHT_BATCH_COUNT - 1);
            appends.addLast(replica.appendEntryAsync(
                    CenterEntry.newBuilder().setRunStep(position.clone().setPages(batch))));
            batch.clear();
            batchBytes = 0;
        }

        private void awaitAppends(int maxRemainingCount) {
            while (appends.size() > maxRemainingCount) {
                checkAccepted(Futures.awaitResult(appends.removeFirst()).result());
            }
        }
    }
}
