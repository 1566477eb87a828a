package io.gridshed.center.payments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.gridshed.centerstate.CenterState;
import io.gridshed.centerstate.PaymentLedger;
import io.gridshed.client.payments.HomeEarnings;
import io.gridshed.client.payments.PaymentRun;
import io.gridshed.client.payments.ProgramRate;
import io.gridshed.proto.payments.Omissions;
import io.gridshed.settlement.results.ParallelMapper;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.MeterSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaymentRunTest {
    private static final int END_DAY = 100;

    private final LedgerFixture center = new LedgerFixture();

    @Test
    void dividesTheVerifiedTotalWithoutANegativeAmount() throws IOException {
        center.setRate("default", 0, "0.5", "1", "0");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 2500", "a2 a -500", "b1 b 1000", "c1 c -1000", "d1 d control");

        // 2 kWh are verified, which is 100 cents in the ratio 2:1. A floor on each home would pay 150.
        assertThat(payRun())
                .containsExactlyInAnyOrder(",a,default,167", ",b,default,133", ",c,default,100", ",d,default,100");
        assertThat(center.payments.getEarnings("a", null).lines().getFirst().explanation())
                .isEqualTo(
                        "$1.00 for taking part. $0.67 for 1.333 kWh at $0.50 per kWh: the home measured 2.000 kWh, and all homes'"
                                + " reductions of 3.000 kWh are scaled to the verified 2.000 kWh (final result, version 1).");
        assertThat(center.completeAndApproveRun(END_DAY).lineCount()).isZero();
    }

    @Test
    void approvesARunOnlyOnceARegionHasEvidenceOfTheApproval() throws IOException {
        center.setRate("default", 0, "1", "0", "0");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 1000");
        long runNumber = center.startRun(END_DAY);
        center.processRuns();
        var caller = LedgerFixture.createCaller();
        center.replica.setDecisionProtector((_, _) -> CompletableFuture.completedFuture(false));

        assertThatThrownBy(() -> center.payments.approveRun(caller, runNumber)).hasMessageContaining("No region");
        assertThatThrownBy(() -> center.readBilling(center.payments.getRun(runNumber)))
                .hasMessageContaining("state=ready");

        center.replica.setDecisionProtector((copy, _) -> CompletableFuture.completedFuture(
                copy.getDecision().getRequestId().equals(caller.requestId())
                        && copy.getDecision().getPaymentRunNumber() == runNumber));
        assertThat(center.readBilling(center.payments.approveRun(caller, runNumber)))
                .containsExactly(",a,default,100");
    }

    @Test
    void paysNoEnergyForANegativeTotal() throws IOException {
        center.setRate("default", 0, "2", "0.25", "0");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 500", "b1  -900");

        assertThat(payRun()).containsExactlyInAnyOrder(",a,default,25", ",device:b1,default,25");
    }

    @Test
    void usesTheRateAtEachStartAndPaysEachSeasonOnce() throws IOException {
        center.setRate("default", 0, "1", "0", "20");
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate("default", LedgerFixture.getDay(2), new BigDecimal(3), null, null, null, null));
        for (int day : List.of(-1, 1, 2, 365)) {
            center.createEvent("E" + day, day);
            center.publishResult("E" + day, "a1 a 1000");
        }

        PaymentRun run = center.completeAndApproveRun(END_DAY);

        assertThat(run.amountCents()).isEqualTo(100 + 300 + 2000);
        assertThat(run.omissions()).containsExactly("No program had a rate at the start of event_count=1 events");
        assertThat(center.readBilling(center.completeAndApproveRun(400))).containsExactly(",a,default,2300");
    }

    @Test
    void adjustsARestatementWithoutTakingBackTheSeasonOfLaterEvents() throws IOException {
        center.setRate("default", 0, "1", "0", "20");
        center.createEvent("E1", 1);
        center.createEvent("E2", 5);
        center.publishResult("E1", "a1 a 1000");
        center.publishResult("E2", "b1 b 1000");
        payRun();
        center.publishResult("E1", "a1 a 400");

        assertThat(center.readBilling(center.completeAndApproveRun(2))).containsExactly(",a,default,-60");
        HomeEarnings earnings = center.payments.getEarnings("a", null);
        assertThat(earnings.totalCents()).isEqualTo(2040);
        assertThat(earnings.lines().getLast().explanation())
                .endsWith("version 2). This adjusts the $1.00 booked earlier.");
    }

    @Test
    void movesAPaymentToTheOccupantWhoIsReportedLate() throws IOException {
        center.setRate("default", 0, "0", "1", "20");
        center.setAccount("a", "old", 0);
        for (int day : List.of(1, 3)) {
            center.createEvent("E" + day, day);
            center.publishResult("E" + day, "a1 a 1000");
        }
        assertThat(payRun()).containsExactly("old,a,default,2200");
        center.setAccount("a", "new", 2);
        center.unreachableRegions.add("north");

        assertThat(payRun()).containsExactlyInAnyOrder("old,a,default,-100", "new,a,default,2100");
        assertThat(center.payments.getEarnings("a", "new").totalCents()).isEqualTo(2100);
    }

    @Test
    void keepsTheControlsCreditAfterAChangeOfMethod() throws IOException {
        center.setRate("default", 0, "1", "1", "0");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 1000", "b1 b control");
        payRun();
        center.publishResult("E1", BaselineMethod.PJM_4_OF_5, "a1 a 1100");

        assertThat(payRun()).containsExactly(",a,default,10");
    }

    @Test
    void paysADevicesShedOnceIfAnotherProgramPaysFromTheRevenueMeter() throws IOException {
        center.setRate("battery", 0, "1", "0", "0");
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate(
                        "cooling", LedgerFixture.FIRST_DAY, BigDecimal.ONE, null, null, null, MeterSource.PREMISES));
        center.enrollDevice("a1", "battery");
        center.enrollDevice("a2", "cooling");
        center.enrollDevice("b1", "unpaid");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 5000", "a2 a 900", "b1 b 700");
        assertThat(payRun()).containsExactly(",a,battery,500");
        center.publishPremisesResult("E1", "a1 a 6200", "b1 b 800");

        assertThat(payRun()).containsExactly(",a,cooling,120");
    }

    @Test
    void dividesAHomesPremisesEnergyWithoutCountingMissingDeviceReadingsAsZero() throws IOException {
        for (String program : List.of("first", "second")) {
            setPremisesRate(program);
            center.enrollDevice(program, program);
        }
        center.createEvent("E1", 1);
        center.publishResult("E1", "first a 100 10", "second a 600");
        center.publishPremisesResult("E1", "first a 1200");

        PaymentRun run = center.completeAndApproveRun(END_DAY);

        assertThat(center.payments.getEarnings("a", null).lines())
                .extracting(HomeEarnings.Earning::measuredWh)
                .containsExactly(600L, 600L);
        assertThat(run.omissions()).singleElement().asString().contains("divides the premises energy of home_count=1");
    }

    @Test
    void paysAnEventThatHasOnlyAPremisesResultFromTheProgramsSource() throws IOException {
        center.setRate("default", 0, "1", "1", "0");
        center.createEvent("E1", 1);
        center.publishPremisesResult("E1", "a1 a 500", "b1 b control");
        assertThat(payRun()).containsExactlyInAnyOrder(",a,default,100", ",b,default,100");
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate("default", LedgerFixture.FIRST_DAY, null, null, null, null, MeterSource.PREMISES));

        assertThat(payRun()).containsExactly(",a,default,50");
    }

    @Test
    void keepsBookedAmountsWhileRowsCannotBeRead() throws IOException {
        center.setRate("default", 0, "1", "0", "20");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 1000");
        payRun();
        center.publishResult("E1", "a1 a 3000");
        center.unreachableRegions.add("north");

        PaymentRun run = center.completeAndApproveRun(END_DAY);

        assertThat(run.lineCount()).isZero();
        assertThat(run.omissions()).singleElement().asString().contains("event_id=E1 keeps its booked amounts");
        center.unreachableRegions.clear();
        assertThat(payRun()).containsExactly(",a,default,200");
    }

    @Test
    void paysTheOtherRegionsWhileOneCannotBeRead() throws IOException {
        center.setRate("default", 0, "1", "1", "20");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 1000", "south1 s 2000");
        center.unreachableRegions.add("south");
        PaymentRun run = center.completeAndApproveRun(END_DAY);
        assertThat(center.readBilling(run)).containsExactly(",a,default,2200");
        assertThat(run.omissions()).singleElement().asString().contains("region=south");

        center.unreachableRegions.clear();
        assertThat(payRun()).containsExactly(",s,default,2300");

        center.publishResult("E1", "a1 a 1500", "south1 s 2000");
        center.unreachableRegions.add("south");
        assertThat(payRun()).containsExactly(",a,default,50");
    }

    @Test
    void addsTheOccurrenceAfterARebuildToTheBookedOne() throws IOException {
        center.setRate("default", 0, "1", "1", "0");
        List.of("a1", "b1").forEach(deviceId -> center.enrollDevice(deviceId, ""));
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1  1000", "b1  500");
        payRun();
        center.windowStart = LedgerFixture.getDay(2);

        center.publishResult("E1", "a1  300");
        assertThat(payRun()).containsExactly(",device:a1,default,30");
        center.publishResult("E1", "a1  400");
        assertThat(payRun()).containsExactly(",device:a1,default,10");
    }

    @Test
    void addsNoNegativeEnergyForAHomeWithoutMeterReadings() throws IOException {
        center.setRate("battery", 0, "1", "0", "0");
        setPremisesRate("cooling");
        for (String homeId : List.of("a", "b")) {
            center.enrollDevice(homeId + "1", "battery");
            center.enrollDevice(homeId + "2", "cooling");
        }
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 1000", "a2 a 900", "b1 b 1000", "b2 b 900");
        center.publishPremisesResult("E1", "a1 a 1900", "b1 b missing");

        assertThat(payRun()).containsExactlyInAnyOrder(",a,battery,100", ",a,cooling,90", ",b,battery,100");
        assertThat(center.completeAndApproveRun(END_DAY).omissions())
                .anyMatch(omission -> omission.contains("home_count=1 treated homes of program=cooling"));
    }

    @Test
    void paysAHomeThatOnlyTheNewerPremisesResultHas() throws IOException {
        setPremisesRate("default");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 400");
        center.publishPremisesResult("E1", "a1 a 800", "b1 b 300");

        assertThat(payRun()).containsExactlyInAnyOrder(",a,default,80", ",b,default,30");
    }

    @Test
    void paysNothingForAnEventThatNeverBegan() throws IOException {
        center.setRate("default", 0, "1", "1", "25");
        center.createEvent("E1", 1);
        center.windowLength = Duration.ZERO;
        center.publishResult("E1", "a1 a 0", "b1 b control");

        assertThat(payRun()).isEmpty();
    }

    @Test
    void listsAProgramWithoutARateInEachRunUntilItIsPaid() throws IOException {
        center.setRate("heating", 0, "0", "1", "0");
        center.enrollDevice("a1", "cooling");
        center.createEvent("E1", 1);
        center.publishResult("E1", "a1 a 400");
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertThat(center.completeAndApproveRun(END_DAY).omissions())
                    .singleElement()
                    .asString()
                    .contains("program=cooling");
        }
        center.setRate("cooling", 0, "0", "1", "0");

        PaymentRun run = center.completeAndApproveRun(END_DAY);

        assertThat(center.readBilling(run)).containsExactly(",a,cooling,100");
        assertThat(run.omissions()).isEmpty();
    }

    @Test
    void paysTheSeasonOfAnEventThatOnlyALaterAttemptBooks() throws IOException {
        // The first attempt is interrupted before each of its steps in turn.
        for (int stepIndex = 0; stepIndex < 6; stepIndex++) {
            var interrupted = new LedgerFixture();
            interrupted.setRate("default", 0, "0", "1", "25");
            interrupted.createEvent("E1", 1);
            interrupted.createEvent("E2", 2);
            interrupted.publishResult("E1", "a1 a 100");
            var remainingStepCount = new AtomicInteger(stepIndex);
            interrupted.stepListener = () -> {
                if (remainingStepCount.getAndDecrement() == 0) {
                    interrupted.publishResult("E2", "b1 b 100");
                    interrupted.processRuns();
                }
            };
            interrupted.completeAndApproveRun(END_DAY);
            interrupted.completeAndApproveRun(END_DAY);

            assertThat(interrupted.payments.getEarnings("b", null).totalCents())
                    .as("stepIndex=%d", stepIndex)
                    .isEqualTo(2600);
        }
    }

    @Test
    void approvesAndBillsOnlyTheNewestCompleteRun() throws IOException {
        publishLargeEvents(center);
        long first = center.startRun(END_DAY);
        assertThatThrownBy(() -> center.payments.approveRun(LedgerFixture.createCaller(), first))
                .hasMessageContaining("still being computed");
        center.processRuns();
        assertThatThrownBy(() -> center.readBilling(center.payments.getRun(first)))
                .hasMessageContaining("state=ready");

        assertThat(payRun()).hasSize(1200);

        assertThatThrownBy(() -> center.payments.approveRun(LedgerFixture.createCaller(), first))
                .hasMessageContaining("superseded");
        assertThat(center.payments.getEarnings("h1000", null).totalCents()).isEqualTo(2 * (100 + 100) + 2000);
        PaymentLedger ledger = center.replica.readState(CenterState::getLedger);
        assertThat(ledger.listRunBookings(first, ledger.listRunItems(first), PaymentLedger.computeBucket("h1000")))
                .isEmpty();
    }

    @Test
    void paysOnceIfAnotherNodeTakesOverBeforeAnyStep() throws IOException {
        publishLargeEvents(center);
        var stepCount = new AtomicInteger();
        center.stepListener = stepCount::incrementAndGet;
        payRun();
        assertThat(stepCount.get()).isGreaterThan(10);

        for (int stepIndex = 0; stepIndex < stepCount.get(); stepIndex++) {
            var interrupted = new LedgerFixture();
            publishLargeEvents(interrupted);
            var remainingStepCount = new AtomicInteger(stepIndex);
            // The successor has fewer homes to book, so it overwrites only some pages. The deposed node then continues.
            interrupted.stepListener = () -> {
                if (remainingStepCount.getAndDecrement() == 0) {
                    interrupted.publishResult("E1", "d1 h1 1000");
                    interrupted.publishResult("E2", "d1 h1 1000");
                    interrupted.processRuns();
                }
            };
            Map<String, Long> centsByHome = new HashMap<>();
            for (int runIndex = 0; runIndex < 2; runIndex++) {
                interrupted.readBilling(interrupted.completeAndApproveRun(END_DAY)).stream()
                        .map(Splitter.on(',')::splitToList)
                        .forEach(row -> centsByHome.merge(row.get(1), Long.parseLong(row.get(3)), Long::sum));
            }
            centsByHome.values().removeIf(cents -> cents == 0);
            assertThat(centsByHome).as("stepIndex=%d", stepIndex).isEqualTo(Map.of("h1", 2400L));
        }
    }

    @Test
    void rejectsTheStepsOfAnEarlierAttemptWhileTheRunIsOpen() {
        long runNumber = center.startRun(END_DAY);
        PaymentLedger ledger = center.replica.readState(CenterState::getLedger);
        var deposed = new RunWriter(center.replica, ledger.getRun(runNumber), ParallelMapper.SEQUENTIAL);
        var _ = new RunWriter(center.replica, ledger.getRun(runNumber), ParallelMapper.SEQUENTIAL);

        assertThatThrownBy(() -> deposed.finishRun(Omissions.getDefaultInstance()))
                .isInstanceOf(RunWriter.FencedException.class);
    }

    private void setPremisesRate(String program) {
        center.payments.putRate(
                LedgerFixture.createCaller(),
                new ProgramRate(
                        program, LedgerFixture.FIRST_DAY, BigDecimal.ONE, null, null, null, MeterSource.PREMISES));
    }

    private static void publishLargeEvents(LedgerFixture fixture) {
        fixture.setRate("default", 0, "1", "1", "20");
        for (int day = 1; day <= 2; day++) {
            fixture.createEvent("E" + day, day);
            fixture.publishResult(
                    "E" + day,
                    IntStream.range(0, 1200)
                            .mapToObj(index -> "d%d h%d %d".formatted(index, index, index))
                            .toArray(String[]::new));
        }
    }

    @CanIgnoreReturnValue
    private List<String> payRun() throws IOException {
        return center.readBilling(center.completeAndApproveRun(END_DAY));
    }
}
