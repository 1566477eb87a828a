package io.gridshed.centerstate;

import static io.gridshed.registry.format.StoredMessages.parseMessage;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.payments.ItemList;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.LedgerPage;
import io.gridshed.proto.payments.LineList;
import io.gridshed.proto.payments.LineTotals;
import io.gridshed.proto.payments.LostRuns;
import io.gridshed.proto.payments.PaymentRequest;
import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.RunPeriod;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.proto.payments.RunState;
import io.gridshed.proto.payments.RunStep;
import io.gridshed.registry.format.StateVersion;
import io.gridshed.registry.results.VersionNumbers;
import io.gridshed.registry.store.RecordKey;
import io.gridshed.registry.store.RecordStore;
import io.gridshed.registry.store.RecordTable;
import io.gridshed.registry.store.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The payment runs and their lines. Any thread may read.
 *
 * <p>Only the newest run can be extended or approved. So no approval falls between a run's start and its own approval, and its
 * lines, which are differences from the approved ones, never book an amount twice.
 */
public final class PaymentLedger {
    /** Part of the stored format, and of the order that breaks ties in rounding. */
    public static final int BUCKET_COUNT = 8192;

    private static final int MIN_COMPRESSED_BYTES = 256;
    private static final int COMPRESSION_LEVEL = 1;

    private final RateTable rates;
    private final RecordTable<RunRecord> runs;
    private final RecordTable<LedgerItem> items;
    private final RecordTable<ItemList> itemsBySubject;
    private final RecordTable<LedgerPage> pages;
    private final RecordTable<Int64Value> unpurgedRunNumbers;

    /** A line with the item that booked it. */
    public record Booking(LedgerItem item, LedgerLine line) {}

    PaymentLedger(RecordStore store, StateVersion version) {
        rates = new RateTable(store, version);
        runs = new RecordTable<>(store, TableId.PAYMENT_RUNS, RunRecord.parser());
        items = new RecordTable<>(store, TableId.LEDGER_ITEMS, LedgerItem.parser());
        itemsBySubject = new RecordTable<>(store, TableId.LEDGER_SUBJECTS, ItemList.parser());
        pages = new RecordTable<>(store, TableId.LEDGER_PAGES, LedgerPage.parser());
        unpurgedRunNumbers = new RecordTable<>(store, TableId.UNPURGED_RUNS, Int64Value.parser());
    }

    public static int computeBucket(String homeId) {
        return Hashing.crc32().hashString(homeId, UTF_8).asInt() & (BUCKET_COUNT - 1);
    }

    public static List<LedgerLine> parseLines(byte[] lineList) {
        return parseMessage(LineList.parser(), lineList, "A ledger page").getLinesList();
    }

    /** @param mayCompress whether the cluster has version 7 */
    public static LedgerPage createPage(int bucket, List<LedgerLine> lines, boolean mayCompress) {
        byte[] content = LineList.newBuilder().addAllLines(lines).build().toByteArray();
        boolean isCompressed = mayCompress && content.length >= MIN_COMPRESSED_BYTES;
        return LedgerPage.newBuilder()
                .setBucket(bucket)
                .setIsCompressed(isCompressed)
                .setLines(UnsafeByteOperations.unsafeWrap(
                        isCompressed ? Zstd.compress(content, COMPRESSION_LEVEL) : content))
                .build();
    }

    public List<Rate> listRates() {
        return rates.listRates();
    }

    public Optional<RunRecord> findRun(long runNumber) {
        return runs.findRecord(RecordKey.fromNumbers(runNumber));
    }

    public RunRecord getRun(long runNumber) {
        return runs.getRecord(RecordKey.fromNumbers(runNumber));
    }

    public Optional<RunRecord> findNewestRun() {
        return runs.findLastRecord();
    }

    /** Returns whether billing may have runs that this ledger lacks. */
    public boolean needsReconciliation() {
        return findNewestRun()
                .filter(run -> run.getFollowsLostRuns() && run.getState() != RunState.RUN_STATE_APPROVED)
                .isPresent();
    }

    /** Streams the runs below {@code beforeNumber}, newest first. */
    public Stream<RunRecord> streamRuns(long beforeNumber) {
        return runs.streamDescending(RecordKey.MIN, RecordKey.fromNumbers(beforeNumber));
    }

    /** Returns a superseded run that still has pages. */
    public Optional<RunRecord> findUnpurgedRun() {
        return unpurgedRunNumbers.findLastRecord().map(number -> getRun(number.getValue()));
    }

    public List<LedgerItem> listRunItems(long runNumber) {
        return items.streamAscending(RecordKey.fromNumbers(runNumber), RecordKey.fromNumbers(runNumber + 1))
                .toList();
    }

    /** Returns the items with the event or season of {@code subject} that are approved or belong to {@code runNumber}, oldest first. */
    public List<LedgerItem> listSubjectItems(LedgerItem subject, long runNumber) {
        return getSubjectItems(subject).getItemsList().stream()
                .filter(item -> item.getRunNumber() == runNumber || isApproved(item.getRunNumber()))
                .map(item -> items.getRecord(RecordKey.fromNumbers(item.getRunNumber(), item.getItemIndex())))
                .toList();
    }

    /** Returns the lines of {@code item} in {@code bucket}. */
    public List<LedgerLine> listLines(LedgerItem item, int bucket) {
        return pages.findRecord(RecordKey.fromNumbers(bucket, item.getRunNumber(), item.getItemIndex()))
                .map(page -> parseItemLines(item, page))
                .orElse(List.of());
    }

    /** Returns the lines of a complete run in {@code bucket}. {@code runItems} is the result of {@link #listRunItems}. */
    public List<Booking> listRunBookings(long runNumber, List<LedgerItem> runItems, int bucket) {
        return streamRunPages(runNumber, bucket)
                .filter(page -> page.getItemIndex() < runItems.size())
                .flatMap(page -> streamBookings(runItems.get(page.getItemIndex()), page))
                .toList();
    }

    /** Returns the approved lines of a home, oldest run first. */
    public List<Booking> listHomeBookings(String homeId) {
        int bucket = computeBucket(homeId);
        Map<Long, Boolean> approvals = new HashMap<>();
        return pages.streamAscending(
                        RecordKey.fromNumbers(bucket), RecordKey.fromNumbers(bucket, getLastApprovedNumber() + 1))
                .filter(page -> approvals.computeIfAbsent(page.getRunNumber(), this::isApproved))
                .flatMap(page ->
                        items.findRecord(RecordKey.fromNumbers(page.getRunNumber(), page.getItemIndex())).stream()
                                .flatMap(item -> streamBookings(item, page)))
                .filter(booking -> booking.line().getHomeId().equals(homeId))
                .toList();
    }

    /** Returns the end of the buckets that the next purge of {@code run} can delete with about {@code maxOperationCount} seeks and deletions. */
    public int findPurgeEndBucket(RunRecord run, int maxOperationCount) {
        int bucket = run.getPurgedBucketCount();
        for (long count = 0; bucket < BUCKET_COUNT && count < maxOperationCount; bucket++) {
            count += 1 + streamRunPages(run.getRunNumber(), bucket).count();
        }
        return bucket;
    }

    void convertVersion5() {
        rates.convertVersion5();
    }

    Decision applyRequest(PaymentRequest request, String principal, long nowMillis) {
        return switch (request.getOperationCase()) {
            case PUT_RATE -> {
                rates.putRate(request.getPutRate());
                yield Decision.getDefaultInstance();
            }
            case START_RUN -> startRun(request.getStartRun(), principal, nowMillis);
            case APPROVE_RUN_NUMBER ->
                approveRun(request.getApproveRunNumber(), request.getLostRuns(), principal, nowMillis);
            case OPERATION_NOT_SET -> throw new IllegalStateException("The payment request has no known operation");
        };
    }

    /** Adds an empty run whose number exceeds every lost one. The next approval then needs a reconciliation. */
    void recordLostRuns(String principal, long nowMillis) {
        long nextNumber = findNewestRun().map(RunRecord::getRunNumber).orElse(0L) + 1;
        supersedeNewestRun();
        putRun(RunRecord.newBuilder()
                .setRunNumber(Math.max(nextNumber, VersionNumbers.computeMinVersion(nowMillis)))
                .setState(RunState.RUN_STATE_SUPERSEDED)
                .setPeriod(RunPeriod.newBuilder().setEndMillis(nowMillis))
                .setRequester(principal)
                .setRequestedMillis(nowMillis)
                .setFollowsLostRuns(true));
    }

    /** Returns whether {@code step} was accepted. A rejected one changes nothing. */
    boolean applyStep(RunStep step) {
        RunRecord.Builder run =
                findRun(step.getRunNumber()).map(RunRecord::toBuilder).orElse(null);
        if (run == null || !isAcceptable(step, run)) {
            return false;
        }
        switch (step.getStepCase()) {
            case CLAIM -> run.setAttempt(step.getAttempt());
            case PAGES -> step.getPages().getPagesList().forEach(page -> putPage(step, page));
            case ITEM -> {
                putItem(step);
                run.setItemCount(run.getItemCount() + 1)
                        .setTotals(addTotals(run.getTotals(), step.getItem().getTotals()));
            }
            case FINISH -> run.setState(RunState.RUN_STATE_READY).setOmissions(step.getFinish());
            case PURGE_END_BUCKET -> purgePages(run, step.getPurgeEndBucket());
            case STEP_NOT_SET -> throw new IllegalStateException("The run step has no known content");
        }
        putRun(run);
        return true;
    }

    private static boolean isAcceptable(RunStep step, RunRecord.Builder run) {
        if (step.hasPurgeEndBucket()) {
            return run.getState() == RunState.RUN_STATE_SUPERSEDED
                    && step.getPurgeEndBucket() > run.getPurgedBucketCount();
        }
        return run.getState() == (step.getIsReconciliation() ? RunState.RUN_STATE_READY : RunState.RUN_STATE_RUNNING)
                && (step.hasClaim()
                        ? step.getAttempt() == run.getAttempt() + 1
                        : step.getAttempt() == run.getAttempt() && step.getItemIndex() == run.getItemCount());
    }

    private Decision startRun(RunPeriod period, String principal, long nowMillis) {
        supersedeNewestRun();
        long runNumber = findNewestRun().map(RunRecord::getRunNumber).orElse(0L) + 1;
        putRun(RunRecord.newBuilder()
                .setRunNumber(runNumber)
                .setFollowsLostRuns(needsReconciliation())
                .setPeriod(period)
                .setRequester(principal)
                .setRequestedMillis(nowMillis));
        return Decision.newBuilder().setPaymentRunNumber(runNumber).build();
    }

    private void supersedeNewestRun() {
        findNewestRun()
                .filter(run -> run.getState() != RunState.RUN_STATE_APPROVED)
                .ifPresent(run -> {
                    putRun(run.toBuilder().setState(RunState.RUN_STATE_SUPERSEDED));
                    unpurgedRunNumbers.putRecord(
                            RecordKey.fromNumbers(run.getRunNumber()), Int64Value.of(run.getRunNumber()));
                });
    }

    private Decision approveRun(long runNumber, LostRuns lostRuns, String principal, long nowMillis) {
        RunRecord run = findRun(runNumber).orElse(null);
        if (run == null) {
            return Decisions.refuseAsUnknown("run", List.of(Long.toString(runNumber)));
        }
        if (run.getState() == RunState.RUN_STATE_RUNNING) {
            return Decisions.refuseAsConflict("run=" + runNumber + " is still being computed");
        }
        if (run.getState() == RunState.RUN_STATE_SUPERSEDED) {
            return Decisions.refuseAsConflict("run=" + runNumber + " was superseded by a later run");
        }
        boolean isReady = run.getState() == RunState.RUN_STATE_READY;
        if (isReady && run.getFollowsLostRuns() && lostRuns == LostRuns.LOST_RUNS_UNSTATED) {
            return Decisions.refuseAsConflict(
                    "A restore may have lost approved runs, which run=%d would pay again. Run 'gridshed payment reconcile %d' with billing's exports."
                            .formatted(runNumber, runNumber));
        }
        boolean isOffset = lostRuns == LostRuns.LOST_RUNS_OFFSET;
        if (isReady
                ? isOffset && !run.getFollowsLostRuns()
                : lostRuns != LostRuns.LOST_RUNS_UNSTATED
                        && isOffset != (run.getLostRuns() == LostRuns.LOST_RUNS_OFFSET)) {
            return Decisions.refuseAsConflict(
                    "run=" + runNumber + " follows no lost run, or was approved with other exports");
        }
        if (isReady) {
            putRun(run.toBuilder()
                    .setLostRuns(lostRuns)
                    .setState(RunState.RUN_STATE_APPROVED)
                    .setApprover(principal)
                    .setApprovedMillis(nowMillis));
        }
        return Decision.newBuilder().setPaymentRunNumber(runNumber).build();
    }

    private void putPage(RunStep step, LedgerPage page) {
        pages.putRecord(
                RecordKey.fromNumbers(page.getBucket(), step.getRunNumber(), step.getItemIndex()),
                page.toBuilder()
                        .setRunNumber(step.getRunNumber())
                        .setItemIndex(step.getItemIndex())
                        .setAttempt(step.getAttempt())
                        .build());
    }

    private void putItem(RunStep step) {
        LedgerItem reference = LedgerItem.newBuilder()
                .setRunNumber(step.getRunNumber())
                .setItemIndex(step.getItemIndex())
                .build();
        LedgerItem item = step.getItem().toBuilder()
                .mergeFrom(reference)
                .setAttempt(step.getAttempt())
                .build();
        items.putRecord(RecordKey.fromNumbers(step.getRunNumber(), step.getItemIndex()), item);
        itemsBySubject.putRecord(
                createSubjectKey(item),
                getSubjectItems(item).toBuilder().addItems(reference).build());
    }

    private void purgePages(RunRecord.Builder run, int endBucket) {
        for (int bucket = run.getPurgedBucketCount(); bucket < endBucket; bucket++) {
            for (LedgerPage page : streamRunPages(run.getRunNumber(), bucket).toList()) {
                pages.deleteRecord(RecordKey.fromNumbers(bucket, run.getRunNumber(), page.getItemIndex()));
            }
        }
        run.setPurgedBucketCount(endBucket);
        if (endBucket == BUCKET_COUNT) {
            unpurgedRunNumbers.deleteRecord(RecordKey.fromNumbers(run.getRunNumber()));
        }
    }

    private void putRun(RunRecord.Builder run) {
        runs.putRecord(RecordKey.fromNumbers(run.getRunNumber()), run.build());
    }

    private boolean isApproved(long runNumber) {
        return getRun(runNumber).getState() == RunState.RUN_STATE_APPROVED;
    }

    /** A read that stops at this run has all lines of a concurrent approval or none. */
    private long getLastApprovedNumber() {
        return streamRuns(Long.MAX_VALUE)
                .filter(run -> run.getState() == RunState.RUN_STATE_APPROVED)
                .findFirst()
                .map(RunRecord::getRunNumber)
                .orElse(0L);
    }

    private Stream<LedgerPage> streamRunPages(long runNumber, int bucket) {
        return pages.streamAscending(
                RecordKey.fromNumbers(bucket, runNumber), RecordKey.fromNumbers(bucket, runNumber + 1));
    }

    private ItemList getSubjectItems(LedgerItem subject) {
        return itemsBySubject.findRecord(createSubjectKey(subject)).orElse(ItemList.getDefaultInstance());
    }

    private static RecordKey createSubjectKey(LedgerItem item) {
        return RecordKey.fromNumbers(item.getSubjectCase().getNumber())
                .appendText(item.getEventId() + item.getSeason());
    }

    private static Stream<Booking> streamBookings(LedgerItem item, LedgerPage page) {
        return parseItemLines(item, page).stream().map(line -> new Booking(item, line));
    }

    /** An interrupted attempt can have left a page under the item's key. */
    private static List<LedgerLine> parseItemLines(LedgerItem item, LedgerPage page) {
        if (page.getAttempt() != item.getAttempt()) {
            return List.of();
        }
        byte[] content = page.getLines().toByteArray();
        return parseLines(page.getIsCompressed() ? Zstd.decompress(content) : content);
    }

    public static LineTotals addTotals(LineTotals first, LineTotals second) {
        return LineTotals.newBuilder()
                .setLineCount(first.getLineCount() + second.getLineCount())
                .setAmountCents(first.getAmountCents() + second.getAmountCents())
                .setNoAccountCents(first.getNoAccountCents() + second.getNoAccountCents())
                .build();
    }
}
