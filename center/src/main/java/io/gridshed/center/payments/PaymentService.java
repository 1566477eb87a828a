package io.gridshed.center.payments;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.programs.ProgramNames;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.client.http.Page;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.PaymentItem;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.PaymentRunRequest;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.files.format.Checks;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.payments.LostRuns;
import io.gridshed.proto.payments.PaymentRequest;
import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.RunPeriod;
import io.gridshed.proto.payments.RunState;
import io.gridshed.registry.format.EnumNames;
import io.gridshed.replication.ArchiveScope;
import io.gridshed.replication.LogUnavailableException;
import io.gridshed.settlement.verification.MeterSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets rates, starts and approves runs, and reads the ledger. Nothing is reported before it is archived. Thread-safe. */
public final class PaymentService {
    private static final Duration DEFAULT_RECHECK_PERIOD = Duration.ofDays(366);

    private final CenterReplica replica;
    private final RequestRunner runner;

    public PaymentService(CenterReplica replica) {
        this.replica = replica;
        runner = new RequestRunner(replica);
    }

    public OperationResponse putRate(Caller caller, ProgramRate request) {
        Checks.checkInput(
                Stream.of(
                                request.usdPerKwh(),
                                request.usdPerEvent(),
                                request.usdPerSeason(),
                                request.season(),
                                request.source())
                        .anyMatch(Objects::nonNull),
                "A rate needs one of usd_per_kwh, usd_per_event, usd_per_season, season and source");
        Rate.Builder rate = Rate.newBuilder()
                .setProgram(ProgramNames.resolveName(replica, request.program()))
                .setStartMillis(resolveMillis(request.from()));
        Optional.ofNullable(request.usdPerKwh())
                .map(usd -> usd.movePointRight(ProgramRate.MICRO_USD_SCALE).longValueExact())
                .ifPresent(rate::setMicroUsdPerKwh);
        Optional.ofNullable(request.usdPerEvent())
                .map(PaymentService::convertToCents)
                .ifPresent(rate::setEventCents);
        Optional.ofNullable(request.usdPerSeason())
                .map(PaymentService::convertToCents)
                .ifPresent(rate::setSeasonCents);
        Optional.ofNullable(request.season()).ifPresent(rate::setSeason);
        Optional.ofNullable(request.source())
                .ifPresent(source -> rate.setIsPremisesSource(source == MeterSource.PREMISES));
        return runner.acknowledgeWhenArchived(commitRequest(
                caller, "put_rate", request, PaymentRequest.newBuilder().setPutRate(rate)));
    }

    public Page<ProgramRate> listRates(PageRequest page) {
        return page.readList(readLedger(PaymentLedger::listRates), PaymentViews::describeRate);
    }

    public PaymentRun startRun(Caller caller, PaymentRunRequest request) {
        long endMillis = resolveMillis(request.to());
        Instant recheckStart = requireNonNullElse(
                request.recheckFrom(), Instant.ofEpochMilli(endMillis).minus(DEFAULT_RECHECK_PERIOD));
        RunPeriod.Builder period =
                RunPeriod.newBuilder().setEndMillis(endMillis).setRecheckStartMillis(recheckStart.toEpochMilli());
        Decision decision = commitRequest(
                caller,
                "start_payment_run",
                request,
                PaymentRequest.newBuilder().setStartRun(period));
        PaymentRun run = getRun(decision.getPaymentRunNumber());
        var _ = replica.protectDecision(decision);
        return run;
    }

    public PaymentRun approveRun(Caller caller, long runNumber) {
        return approveRun(caller, runNumber, LostRuns.LOST_RUNS_UNSTATED);
    }

    PaymentRun approveRun(Caller caller, long runNumber, LostRuns lostRuns) {
        Decision decision = runner.commitRequest(
                caller,
                "approve_payment_run",
                lostRuns == LostRuns.LOST_RUNS_UNSTATED ? runNumber : List.of(runNumber, lostRuns),
                operation -> {
                    storeApprovalEvidence(caller, runNumber);
                    operation.getPaymentBuilder().setApproveRunNumber(runNumber).setLostRuns(lostRuns);
                });
        return getRun(decision.getPaymentRunNumber());
    }

    /** See {@link KeptSeasonCredits}. */
    PaymentRun keepOverpayments(long runNumber, Instant billedTo, InputStream overpayments) throws IOException {
        new KeptSeasonCredits(replica).bookCredits(runNumber, billedTo, overpayments);
        return getRun(runNumber);
    }

    public PaymentRun getRun(long runNumber) {
        return readLedger(ledger -> ledger.findRun(runNumber))
                .map(PaymentViews::describeRun)
                .orElseThrow(() -> ProblemType.NOT_FOUND.createException("run=" + runNumber + " does not exist"));
    }

    public Page<PaymentRun> listRuns(PageRequest page) {
        return readLedger(ledger -> Page.collectPage(
                ledger.streamRuns(page.getNumericCursor(Long.MAX_VALUE)),
                page.limit(),
                run -> Long.toString(run.getRunNumber()),
                PaymentViews::describeRun));
    }

    public Page<PaymentItem> listItems(long runNumber, PageRequest page) {
        PaymentRun run = getRun(runNumber);
        return page.readList(readLedger(ledger -> ledger.listRunItems(run.run())), PaymentViews::describeItem);
    }

    public void exportBilling(long runNumber, OutputStream output) throws IOException {
        RunExport export = openExport(runNumber, EnumSet.of(PaymentRun.State.APPROVED));
        if (export.ledger().getRun(runNumber).getLostRuns() == LostRuns.LOST_RUNS_OFFSET) {
            throw ProblemType.REFUSED.createException(
                    "Lost runs have paid a part of run=%d. 'gridshed payment reconcile %d' writes the rest for billing."
                            .formatted(runNumber, runNumber));
        }
        export.writeBilling(output);
    }

    public void exportLines(long runNumber, OutputStream output) throws IOException {
        openExport(runNumber, EnumSet.of(PaymentRun.State.READY, PaymentRun.State.APPROVED))
                .writeLines(output);
    }

    /** @param accountId null for the lines of all occupants */
    public HomeEarnings getEarnings(String homeId, @Nullable String accountId) {
        // Read first, so that the lines cover at least this run.
        Instant newestRunApprovedAt = replica.readState(CenterState::getLedger)
                .streamRuns(Long.MAX_VALUE)
                .filter(run -> run.getState() == RunState.RUN_STATE_APPROVED)
                .findFirst()
                .map(run -> Instant.ofEpochMilli(run.getApprovedMillis()))
                .orElse(null);
        List<HomeEarnings.Earning> allLines = readLedger(ledger -> ledger.listHomeBookings(homeId).stream()
                .map(booking -> PaymentViews.describeEarning(
                        ledger.getRun(booking.item().getRunNumber()), booking.item(), booking.line()))
                .toList());
        if (allLines.isEmpty()
                && replica.readState(state -> state.getDirectory().findHomeDevices(List.of(homeId)))
                        .isEmpty()) {
            throw ProblemType.NOT_FOUND.createException("home_id=" + homeId + " has no device and no payment");
        }
        List<HomeEarnings.Earning> lines = allLines.stream()
                .filter(line -> accountId == null || accountId.equals(Strings.nullToEmpty(line.accountId())))
                .toList();
        return new HomeEarnings(
                homeId,
                lines.stream().mapToLong(HomeEarnings.Earning::amountCents).sum(),
                lines,
                newestRunApprovedAt);
    }

    /** Precedes the approval of a run that can have lines, so that a restore from an old copy of the archive notices its loss. */
    private void storeApprovalEvidence(Caller caller, long runNumber) {
        boolean canPay = readLedger(ledger -> ledger.findRun(runNumber))
                .filter(run -> run.getState() == RunState.RUN_STATE_RUNNING
                        || (run.getState() == RunState.RUN_STATE_READY
                                && run.getTotals().getLineCount() > 0))
                .isPresent();
        if (!canPay) {
            return;
        }
        // Evidence of an approval that an outage of the archive prevents would cause a needless reconciliation.
        replica.awaitArchived(ArchiveScope.NEW_WRITE);
        Decision evidence = Decision.newBuilder()
                .setRequestId(caller.requestId())
                .setPaymentRunNumber(runNumber)
                .build();
        if (!replica.protectDecision(evidence).join()) {
            throw new LogUnavailableException("No region has stored the evidence of the approval of run=" + runNumber);
        }
    }

    private RunExport openExport(long runNumber, Set<PaymentRun.State> allowedStates) {
        PaymentRun.State state = getRun(runNumber).state();
        if (!allowedStates.contains(state)) {
            throw ProblemType.REFUSED.createException("run=%d has state=%s; this export needs one of %s"
                    .formatted(
                            runNumber,
                            EnumNames.formatConstant(state),
                            allowedStates.stream()
                                    .map(EnumNames::formatConstant)
                                    .toList()));
        }
        return new RunExport(replica.readState(CenterState::getLedger), runNumber);
    }

    private Decision commitRequest(Caller caller, String action, Object arguments, PaymentRequest.Builder request) {
        return runner.commitRequest(caller, action, arguments, operation -> operation.setPayment(request));
    }

    private <T> T readLedger(Function<PaymentLedger, T> reader) {
        T value = reader.apply(replica.readCurrentState(CenterState::getLedger));
        replica.awaitArchived(ArchiveScope.GATED_ENTRIES);
        return value;
    }

    private long resolveMillis(@Nullable Instant time) {
        return time == null ? replica.getEpochMillis() : time.toEpochMilli();
    }

    private static long convertToCents(BigDecimal usd) {
        return usd.movePointRight(ProgramRate.CENT_SCALE).longValueExact();
    }
}
