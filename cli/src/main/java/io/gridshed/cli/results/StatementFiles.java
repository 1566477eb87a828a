package io.gridshed.cli.results;

import com.fasterxml.jackson.databind.SequenceWriter;
import com.google.common.io.Closer;
import io.gridshed.cli.results.StatementLedger.Booking;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.RowChange;
import io.gridshed.settlement.verification.Participant;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The tables of a statement. Not thread-safe. */
final class StatementFiles implements Closeable {
    private static final List<String> HOME_COLUMNS =
            List.of("home_id", "device_id", "shed_wh", "adjustment_wh", "total_wh");
    private static final List<String> ADJUSTMENT_COLUMNS =
            List.of("event_id", "previous_version", "version", "home_id", "device_id", "difference_wh", "causes");
    private static final List<String> COVERAGE_COLUMNS =
            List.of("event_id", "home_id", "device_id", "expected_interval_count", "measured_interval_count");

    /** The center's versions of one event in the previous statement, or 0, and in this one. */
    record VersionStep(int previousVersion, int version, boolean isInPeriod) {}

    record Amounts(long shedWh, long adjustmentWh) {
        Amounts addAmounts(Amounts other) {
            return new Amounts(shedWh + other.shedWh, adjustmentWh + other.adjustmentWh);
        }
    }

    /** A home, or a device that has none. */
    private record Account(String homeId, String deviceId) {}

    private final Map<Account, Amounts> amountsByAccount =
            new TreeMap<>(Comparator.comparing(Account::homeId).thenComparing(Account::deviceId));
    private final Closer closer = Closer.create();
    private final CsvWriter homes;
    private final CsvWriter adjustments;
    private final CsvWriter coverage;
    private final SequenceWriter ledger;

    StatementFiles(Path directory) throws IOException {
        homes = openWriter(directory.resolve("homes.csv"), HOME_COLUMNS);
        adjustments = openWriter(directory.resolve("adjustments.csv"), ADJUSTMENT_COLUMNS);
        coverage = openWriter(directory.resolve("coverage.csv"), COVERAGE_COLUMNS);
        ledger = closer.register(StatementLedger.openWriter(directory));
    }

    /** Adds the difference between a settled row and its successor in {@code manifest} to the device's homes. */
    void addChange(VersionStep step, RegionalManifest manifest, RowChange change) throws IOException {
        Participant device = change.after().participant();
        int expectedCount = change.after().countExpectedIntervals(manifest.parameters());
        int measuredCount = change.after().countMeasuredIntervals(manifest.parameters());
        if (measuredCount < expectedCount) {
            coverage.addText(manifest.eventId())
                    .addText(device.homeId())
                    .addText(device.deviceId())
                    .addNumber(expectedCount)
                    .addNumber(measuredCount)
                    .endRow();
        }
        for (Map.Entry<String, Long> home : change.divideDifferenceByHome().entrySet()) {
            addBooking(
                    step,
                    new Booking(
                            manifest.eventId(),
                            manifest.region(),
                            manifest.cell(),
                            home.getKey(),
                            device.deviceId(),
                            home.getValue()),
                    ResultText.joinWords(change.causes()));
        }
    }

    void addBooking(VersionStep step, Booking booking, String causes) throws IOException {
        long differenceWh = booking.differenceWh();
        if (differenceWh != 0) {
            ledger.write(booking);
        }
        var account = new Account(booking.homeId(), booking.homeId().isEmpty() ? booking.deviceId() : "");
        if (step.isInPeriod) {
            amountsByAccount.merge(account, new Amounts(differenceWh, 0), Amounts::addAmounts);
        } else if (differenceWh != 0) {
            amountsByAccount.merge(account, new Amounts(0, differenceWh), Amounts::addAmounts);
            adjustments
                    .addText(booking.eventId())
                    .addNumber(step.previousVersion)
                    .addNumber(step.version)
                    .addText(booking.homeId())
                    .addText(booking.deviceId())
                    .addNumber(differenceWh)
                    .addText(causes)
                    .endRow();
        }
    }

    Amounts sumAmounts() {
        return amountsByAccount.values().stream().reduce(new Amounts(0, 0), Amounts::addAmounts);
    }

    int countHomes() {
        return amountsByAccount.size();
    }

    /** Call this once, after the last change. */
    void writeHomes() throws IOException {
        for (Map.Entry<Account, Amounts> entry : amountsByAccount.entrySet()) {
            Amounts amounts = entry.getValue();
            homes.addText(entry.getKey().homeId)
                    .addText(entry.getKey().deviceId)
                    .addNumber(amounts.shedWh)
                    .addNumber(amounts.adjustmentWh)
                    .addNumber(amounts.shedWh + amounts.adjustmentWh)
                    .endRow();
        }
    }

    @Override
    public void close() throws IOException {
        closer.close();
    }

    private CsvWriter openWriter(Path file, List<String> columns) throws IOException {
        return closer.register(new CsvWriter(closer.register(Files.newOutputStream(file)), columns));
    }
}
