package io.gridshed.cli.payments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.gridshed.client.payments.ProgramRate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares what billing pays a home in total with a model that knows each event's fate. A history has one event a day: a run, a
 * backup, corrections, two lost runs, the restore and the reconciled run follow each other at random days.
 */
class ReconciliationPropertyTest {
    private static final int HISTORY_COUNT = 2000;
    private static final int DAY_COUNT = 10;
    private static final int SEASON_CENTS = 2500;
    private static final Instant FIRST_DAY = Instant.parse("2026-07-01T17:00:00Z");

    @TempDir
    private Path directory;

    private record Event(int day, String season, int firstCents, int correctedCents, boolean isLost) {}

    /** Each day is the first one after its step. */
    private record History(
            List<Event> events,
            int approvedDay,
            int backupDay,
            int firstLostDay,
            int billedDay,
            int restoreDay,
            int seasonDay) {
        static History createHistory(Random random) {
            int[] days = random.ints(5, 0, DAY_COUNT + 1).sorted().toArray();
            int seasonDay = random.nextInt(DAY_COUNT + 1);
            List<Event> events = new ArrayList<>();
            for (int day = 0; day < DAY_COUNT; day++) {
                int firstCents = 100 * random.nextInt(1, 9);
                int correctedCents = random.nextBoolean() ? firstCents : 100 * random.nextInt(1, 9);
                boolean isLost = days[1] <= day && day < days[4] && random.nextInt(4) > 0;
                if (random.nextInt(3) > 0) {
                    events.add(new Event(day, day < seasonDay ? "early" : "late", firstCents, correctedCents, isLost));
                }
            }
            return new History(events, days[0], days[1], days[2], days[3], days[4], seasonDay);
        }

        /** Returns the cents by event or season. */
        Map<String, Integer> computeOwed(Predicate<Event> filter, ToIntFunction<Event> getCents) {
            Map<String, Integer> owed = new HashMap<>();
            events.stream().filter(filter).forEach(event -> {
                owed.put("E" + event.day, getCents.applyAsInt(event));
                owed.put(event.season, SEASON_CENTS);
            });
            return owed;
        }

        int sumOwed(Predicate<Event> filter, ToIntFunction<Event> getCents) {
            return computeOwed(filter, getCents).values().stream()
                    .mapToInt(Integer::intValue)
                    .sum();
        }

        int sumBilled() {
            return sumOwed(event -> event.day < billedDay, Event::correctedCents);
        }

        int sumLedger() {
            return sumOwed(event -> !event.isLost, Event::correctedCents);
        }

        int sumLedgerAndBilledLostEvents() {
            return sumOwed(event -> !event.isLost || event.day < billedDay, Event::correctedCents);
        }

        /** The exports do not show in which season a lost event was. */
        boolean startsSeasonInLostRuns() {
            return backupDay < seasonDay && seasonDay < billedDay;
        }
    }

    @Test
    void paysWhatTheModelOwes() throws IOException {
        var random = new Random(1);
        for (int i = 0; i < HISTORY_COUNT; i++) {
            History history = History.createHistory(random);
            BillingDifference difference = reconcileRun(history, history.billedDay);
            int keptCents = history.sumBilled() + sumOutput(difference, /* keepsOverpayments= */ true);

            assertThat(history.sumBilled() + sumOutput(difference, /* keepsOverpayments= */ false))
                    .as("%s", history)
                    .isEqualTo(history.sumLedger());
            assertThat(keptCents)
                    .as("%s", history)
                    .isBetween(
                            history.sumLedgerAndBilledLostEvents()
                                    - (history.startsSeasonInLostRuns() ? SEASON_CENTS : 0),
                            history.sumLedgerAndBilledLostEvents());
            assertThat(keptCents).as("%s", history).isGreaterThanOrEqualTo(history.sumLedger());
        }
    }

    @Test
    void asksForTheBilledPeriodWheneverItMatters() throws IOException {
        var random = new Random(2);
        int omittedCount = 0;
        for (int i = 0; i < HISTORY_COUNT; i++) {
            History history = History.createHistory(random);
            BillingDifference unstated = reconcileRun(history, history.restoreDay);
            if (!unstated.dependsOnBilledPeriod()) {
                omittedCount++;
                assertThat(sumOutput(unstated, /* keepsOverpayments= */ true))
                        .as("%s", history)
                        .isEqualTo(sumOutput(reconcileRun(history, history.billedDay), /* keepsOverpayments= */ true));
            }
        }
        assertThat(omittedCount).isStrictlyBetween(0, HISTORY_COUNT);
    }

    private BillingDifference reconcileRun(History history, int billedDay) throws IOException {
        int approvedCents = history.sumOwed(event -> event.day < history.approvedDay, Event::firstCents);
        int firstLostCents = history.sumOwed(event -> event.day < history.firstLostDay, Event::firstCents);
        var difference = new BillingDifference(900, 1);
        difference.readBillingExport(Files.writeString(directory.resolve("billing.csv"), """
                payment_id,run,account_id,home_id,program,amount_cents
                R1-1,1,A1,H1,summer,%d
                R2-1,2,A1,H1,summer,%d
                R3-1,3,A1,H1,summer,%d
                """.formatted(
                        approvedCents, firstLostCents - approvedCents, history.sumBilled() - firstLostCents)));

        Map<String, Integer> booked = history.computeOwed(event -> event.day < history.approvedDay, Event::firstCents);
        var lines = new StringBuilder(
                "account_id,home_id,program,event_id,season,energy_cents,credit_cents,amount_cents\n");
        history.computeOwed(event -> !event.isLost, Event::correctedCents)
                .forEach((subject, cents) -> lines.append("A1,H1,summer,%s,0,%d,%d\n"
                        .formatted(
                                subject.startsWith("E") ? subject + "," : "," + subject,
                                cents,
                                cents - booked.getOrDefault(subject, 0))));
        Map<String, Instant> starts = new HashMap<>();
        history.events.forEach(event -> starts.put("E" + event.day, getDay(event.day)));
        difference.readRunLines(
                new ByteArrayInputStream(lines.toString().getBytes(UTF_8)),
                new UnbilledSubjects(
                        getDay(billedDay),
                        starts,
                        List.of(createRate("early", 0), createRate("late", history.seasonDay))));
        return difference;
    }

    private static ProgramRate createRate(String season, int day) {
        return new ProgramRate("summer", getDay(day), null, null, BigDecimal.valueOf(SEASON_CENTS, 2), season, null);
    }

    private static Instant getDay(int day) {
        return FIRST_DAY.plus(Duration.ofDays(day));
    }

    private static int sumOutput(BillingDifference difference, boolean keepsOverpayments) throws IOException {
        var output = new ByteArrayOutputStream();
        difference.writeBilling(output, keepsOverpayments);
        return output.toString(UTF_8)
                .lines()
                .skip(1)
                .mapToInt(row ->
                        Integer.parseInt(Splitter.on(',').splitToList(row).getLast()))
                .sum();
    }
}
