package io.gridshed.center.payments;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.gridshed.client.payments.EnergyPool;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.PaymentItem;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.payments.EventBasis;
import io.gridshed.proto.payments.LedgerItem;
import io.gridshed.proto.payments.LedgerLine;
import io.gridshed.proto.payments.Participation;
import io.gridshed.proto.payments.ProgramPool;
import io.gridshed.proto.payments.Rate;
import io.gridshed.proto.payments.ResultReference;
import io.gridshed.proto.payments.RunRecord;
import io.gridshed.server.registry.RegionViews;
import io.gridshed.settlement.verification.MeterSource;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Converts the ledger's records to those of the API. */
final class PaymentViews {
    private PaymentViews() {}

    static ProgramRate describeRate(Rate rate) {
        BigDecimal usdPerKwh = BigDecimal.valueOf(rate.getMicroUsdPerKwh(), ProgramRate.MICRO_USD_SCALE)
                .stripTrailingZeros();
        return new ProgramRate(
                rate.getProgram(),
                Instant.ofEpochMilli(rate.getStartMillis()),
                usdPerKwh.setScale(Math.max(ProgramRate.CENT_SCALE, usdPerKwh.scale()), RoundingMode.UNNECESSARY),
                BigDecimal.valueOf(rate.getEventCents(), ProgramRate.CENT_SCALE),
                BigDecimal.valueOf(rate.getSeasonCents(), ProgramRate.CENT_SCALE),
                Strings.emptyToNull(rate.getSeason()),
                rate.getIsPremisesSource() ? MeterSource.PREMISES : MeterSource.DEVICES);
    }

    static PaymentRun describeRun(RunRecord run) {
        return new PaymentRun(
                run.getRunNumber(),
                PaymentRun.State.valueOf(run.getState().name().replace("RUN_STATE_", "")),
                Instant.ofEpochMilli(run.getPeriod().getEndMillis()),
                run.getRequester(),
                Instant.ofEpochMilli(run.getRequestedMillis()),
                Strings.emptyToNull(run.getApprover()),
                RegionViews.toInstant(run.getApprovedMillis()),
                run.getItemCount(),
                run.getTotals().getLineCount(),
                run.getTotals().getAmountCents(),
                run.getTotals().getNoAccountCents(),
                run.getOmissions().getCount(),
                run.getOmissions().getDetailsList());
    }

    static PaymentItem describeItem(LedgerItem item) {
        return new PaymentItem(
                Strings.emptyToNull(item.getEventId()),
                Strings.emptyToNull(item.getSeason()),
                item.getTotals().getLineCount(),
                item.getTotals().getAmountCents(),
                item.getPoolsList().stream()
                        .map(pool -> describePool(item.getBasis(), pool))
                        .toList());
    }

    static HomeEarnings.Earning describeEarning(RunRecord run, LedgerItem item, LedgerLine line) {
        EnergyPool pool = item.getPoolsList().stream()
                .filter(candidate -> candidate.getProgram().equals(line.getProgram()))
                .findFirst()
                .map(found -> describePool(item.getBasis(), found))
                .orElse(null);
        long earlierCents = line.getEnergyCents() + line.getCreditCents() - line.getAmountCents();
        return new HomeEarnings.Earning(
                run.getRunNumber(),
                Instant.ofEpochMilli(run.getApprovedMillis()),
                Strings.emptyToNull(line.getAccountId()),
                line.getProgram(),
                Strings.emptyToNull(item.getEventId()),
                RegionViews.toInstant(item.getBasis().getStartMillis()),
                Strings.emptyToNull(item.getSeason()),
                formatParticipation(line),
                line.getMeasuredWh(),
                line.getCreditedWh(),
                line.getEnergyCents(),
                line.getCreditCents(),
                line.getAmountCents(),
                pool,
                explainLine(line, pool)
                        + (earlierCents == 0
                                ? ""
                                : item.getIsKept()
                                        ? " A run that a restore lost has paid it."
                                        : " This adjusts the %s booked earlier."
                                                .formatted(PaymentRun.formatCents(earlierCents))));
    }

    static String formatParticipation(LedgerLine line) {
        return Ascii.toLowerCase(line.getParticipation().name().replace("PARTICIPATION_", ""));
    }

    private static EnergyPool describePool(EventBasis basis, ProgramPool pool) {
        Rate rate = basis.getRatesList().stream()
                .filter(candidate -> candidate.getProgram().equals(pool.getProgram()))
                .findFirst()
                .orElseThrow();
        ResultReference result = rate.getIsPremisesSource() ? basis.getPremisesResult() : basis.getDeviceResult();
        return new EnergyPool(
                describeRate(rate),
                result.getVersion() == 0 ? null : result.getVersion(),
                Strings.emptyToNull(result.getStage()),
                Strings.emptyToNull(result.getHash()),
                pool.getVerifiedWh(),
                pool.getPositiveWh(),
                pool.getEnergyCents());
    }

    private static String explainLine(LedgerLine line, @Nullable EnergyPool pool) {
        String credit = PaymentRun.formatCents(line.getCreditCents());
        return switch (line.getParticipation()) {
            case PARTICIPATION_NONE, UNRECOGNIZED ->
                "Nothing is owed any more: the account, the program, the rate or the result has changed.";
            case PARTICIPATION_SEASON -> credit + " for taking part in the season.";
            case PARTICIPATION_CONTROL, PARTICIPATION_TREATED ->
                (line.getIsIneligible()
                                ? "No credit, because no device could be curtailed. "
                                : credit + " for taking part. ")
                        + explainEnergy(line, requireNonNull(pool));
        };
    }

    private static String explainEnergy(LedgerLine line, EnergyPool pool) {
        if (line.getParticipation() == Participation.PARTICIPATION_CONTROL && line.getMeasuredWh() == 0) {
            return "The home was in the control group, which is not curtailed.";
        }
        if (pool.resultVersion() == null) {
            return "Energy is paid once the revenue meters have a result.";
        }
        if (line.getMeasuredWh() <= 0) {
            return "Nothing for energy, because no reduction was measured.";
        }
        return "%s for %s kWh at $%s per kWh: the home measured %s kWh, and all homes' reductions of %s kWh are scaled to the verified %s kWh (%s result, version %d)."
                .formatted(
                        PaymentRun.formatCents(line.getEnergyCents()),
                        convertToKwh(line.getCreditedWh()),
                        pool.rate().usdPerKwh(),
                        convertToKwh(line.getMeasuredWh()),
                        convertToKwh(pool.positiveWh()),
                        convertToKwh(Math.max(0, pool.verifiedWh())),
                        pool.resultStage(),
                        pool.resultVersion());
    }

    private static BigDecimal convertToKwh(long wattHours) {
        return BigDecimal.valueOf(wattHours, 3);
    }
}
