package io.gridshed.center.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.gridshed.client.csv.Column;
import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.csv.Timestamps;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterImportReport;
import io.gridshed.core.center.DeviceDirectory;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.core.device.Spellings;
import io.gridshed.core.premises.MeterRegistry;
import io.gridshed.core.premises.proto.MeterBatch;
import io.gridshed.core.premises.proto.MeterPeriod;
import io.gridshed.core.premises.proto.MeterRecord;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a file of premises meters, and writes the rows that change the registry as batches. */
final class MeterFileParser {
    static final List<String> REQUIRED_COLUMNS = List.of("meter_id", "home_id", "account_id");
    /** A batch is applied under the state's lock, at about 20 microseconds a row. */
    private static final int MAX_BATCH_ROW_COUNT = 500;

    private static final long MAX_ROW_COUNT = 10_000_000;
    /** All periods of a home are one record, and so are those of a meter. */
    private static final int MAX_PERIOD_COUNT = 1000;

    private final CsvReader reader;
    private final MeterRegistry registry;
    private final DeviceDirectory directory;
    private final @Nullable ZoneId zone;
    private final Column meter;
    private final Column home;
    private final Column account;
    private final Column start;
    private final Column end;
    private final MeterBatch.Builder batch = MeterBatch.newBuilder();
    /** From the hash of a meter and start to that of the whole period. */
    private final Long2IntOpenHashMap periodHashes = new Long2IntOpenHashMap();

    private final Long2IntOpenHashMap rowCountByIdHash = new Long2IntOpenHashMap();
    private final Map<String, Long> lineNumberByUnknownHome = new LinkedHashMap<>();
    private final Set<String> changedMeterIds = new LinkedHashSet<>();
    private long rowCount;
    private long newCount;
    private long updatedCount;

    /** @param defaultZone of dates, unless the mapping has one */
    MeterFileParser(CsvReader reader, MeterRegistry registry, DeviceDirectory directory, @Nullable ZoneId defaultZone) {
        this.reader = reader;
        this.registry = registry;
        this.directory = directory;
        zone = reader.getMapping().timeZone() == null
                ? defaultZone
                : reader.getMapping().timeZone();
        meter = reader.getColumn("meter_id");
        home = reader.getColumn("home_id");
        account = reader.getColumn("account_id");
        start = reader.getColumn("start");
        end = reader.getColumn("end");
        reader.checkSimilarNames();
    }

    /** Reads all rows, and throws at the first defect. Each batch in {@code output} is preceded by its length. */
    void parseRows(OutputStream output) throws IOException {
        while (reader.nextRow()) {
            if (++rowCount > MAX_ROW_COUNT) {
                throw reader.createError("the file has more than " + MAX_ROW_COUNT + " rows; split it");
            }
            parseRow();
            if (batch.getPeriodsCount() == MAX_BATCH_ROW_COUNT) {
                writeBatch(output);
            }
        }
        if (rowCount == 0) {
            throw reader.createError("no meter follows the header");
        }
        if (batch.getPeriodsCount() > 0) {
            writeBatch(output);
        }
    }

    /** Returns the meters of the file whose home may differ from the one that a region has stored, or has another meter. */
    Set<String> getChangedMeterIds() {
        return changedMeterIds;
    }

    MeterImportReport createReport(@Nullable Outcome outcome, @Nullable String detail, long committedCount) {
        return new MeterImportReport(
                outcome,
                detail,
                rowCount,
                newCount,
                updatedCount,
                rowCount - newCount - updatedCount,
                committedCount,
                reader.getIgnoredColumns());
    }

    private void parseRow() {
        MeterPeriod.Builder row = MeterPeriod.newBuilder()
                .setMeterId(readId(meter))
                .setHomeId(readId(home))
                .setAccountId(account.isEmpty() ? "" : readId(account))
                .setEndMillis(end.isEmpty() ? Long.MAX_VALUE : readTimeMillis(end));
        MeterRecord stored = registry.getMeter(row.getMeterId());
        MeterPeriod period = row.setStartMillis(
                        start.isEmpty() ? findStoredStartMillis(row, stored) : readTimeMillis(start))
                .build();
        if (period.getEndMillis() <= period.getStartMillis()) {
            throw end.createError("is not after the start of the period");
        }
        long key = computeHash(period.getStartMillis() + " " + period.getMeterId());
        if (periodHashes.containsKey(key)) {
            if (periodHashes.get(key) != period.hashCode()) {
                throw meter.createError(
                        "has another home, account or end in an earlier row with the same start; give each period its own start");
            }
            return;
        }
        periodHashes.put(key, period.hashCode());
        for (Column column : List.of(meter, home)) {
            if (rowCountByIdHash.addTo(computeHash(column.getName() + column.getText()), 1) == MAX_PERIOD_COUNT) {
                throw column.createError("is in more than " + MAX_PERIOD_COUNT + " rows");
            }
        }
        boolean isChanged =
                !MeterRegistry.addPeriod(stored.getPeriodsList(), period).equals(stored.getPeriodsList());
        boolean isNew = stored.getPeriodsCount() == 0;
        if (stored.getHomeVersion() > 0
                || (isChanged && !isNew)
                || !registry.listConcurrentMeterIds(period).isEmpty()) {
            changedMeterIds.add(period.getMeterId());
        }
        if (isChanged) {
            newCount += isNew ? 1 : 0;
            updatedCount += isNew ? 0 : 1;
            batch.addPeriods(period);
            if (!reader.getMapping().getIdentifierRule("home_id").isExact(period.getHomeId())
                    && directory.findHomeDevices(List.of(period.getHomeId())).isEmpty()) {
                lineNumberByUnknownHome.putIfAbsent(period.getHomeId(), reader.getLineNumber());
            }
        }
    }

    /** A row without a start must not give the past of a meter to its new occupant. */
    private long findStoredStartMillis(MeterPeriod.Builder row, MeterRecord stored) {
        if (stored.getPeriodsCount() == 0) {
            return 0;
        }
        MeterPeriod last = stored.getPeriodsList().getLast();
        if (!last.getHomeId().equals(row.getHomeId()) || !last.getAccountId().equals(row.getAccountId())) {
            throw meter.createError(
                    "has home_id='%s' and account_id='%s'. Add a start column with the date of the change, or with %s to replace that period"
                            .formatted(
                                    last.getHomeId(),
                                    last.getAccountId(),
                                    Instant.ofEpochMilli(last.getStartMillis())));
        }
        return last.getStartMillis();
    }

    private String readId(Column column) {
        String id = Checks.normalizeName(column.getText());
        column.checkPattern();
        if (!DeviceIdTable.isValidId(id)
                || CharMatcher.javaIsoControl().matchesAnyOf(id)
                || !Spellings.escapeInvisible(id).equals(id)) {
            throw column.createError(
                    "must have 1 to " + DeviceIdTable.MAX_ID_BYTES + " bytes, and no invisible character");
        }
        if (Spellings.isRewrittenNumber(id)
                && !reader.getMapping().getIdentifierRule(column.getMeaning()).exactNumbers()) {
            throw column.createError(
                    "is a number as a spreadsheet rewrites it. Export the column as text, or pass --mapping with {identifiers: {%s: {exact_numbers: true}}}"
                            .formatted(column.getMeaning()));
        }
        return id;
    }

    /** A date is the start of its day in {@link #start}, and includes that day in {@link #end}. */
    private long readTimeMillis(Column column) {
        Instant time = column.parseText(
                text -> Timestamps.parseBound(text, zone, reader.getMapping().dateFormat(), column.equals(end)));
        // Billing systems write 1900-01-01 and 9999-12-31 for an absent bound.
        return time.isBefore(Instant.EPOCH) ? 0 : time.isAfter(Checks.MAX_TIME) ? Long.MAX_VALUE : time.toEpochMilli();
    }

    private void writeBatch(OutputStream output) throws IOException {
        List<String> homeIds = List.copyOf(lineNumberByUnknownHome.keySet());
        if (directory.listHomeSpellings(homeIds).size() > homeIds.size()) {
            lineNumberByUnknownHome.forEach(this::checkSpelling);
        }
        lineNumberByUnknownHome.clear();
        batch.build().writeDelimitedTo(output);
        batch.clear();
    }

    private void checkSpelling(String homeId, long lineNumber) {
        List<String> spellings = directory.listHomeSpellings(List.of(homeId));
        if (spellings.size() > 1) {
            throw reader.createError(
                    lineNumber,
                    "home_id='%s' may be the enrolled home '%s'. Correct it, or pass --mapping with {identifiers: {home_id: {exact: true, exact_numbers: true}}}"
                            .formatted(homeId, spellings.getLast()));
        }
    }

    private static long computeHash(String text) {
        return Hashing.farmHashFingerprint64().hashBytes(text.getBytes(UTF_8)).asLong();
    }
}
