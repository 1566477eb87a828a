package io.gridshed.center.meters;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.client.operator.Outcome;
import io.gridshed.client.readings.MeterImportReport;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.Timestamps;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.proto.premises.MeterBatch;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.proto.premises.MeterRecord;
import io.gridshed.proto.premises.MeterRevision;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.registry.device.Spellings;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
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
    private final MeterFileIndex index = new MeterFileIndex();
    private final MeterRevisionPlanner planner;
    private final MeterFileFindings findings;
    /** The changed rows of registered meters and homes, whose effect depends on later rows. */
    private final ListMultimap<String, Row> heldRowsByMeterId = LinkedListMultimap.create();

    /** The refusal of a new meter without a start, by the hash of the file that registered its home's other meter. */
    private final Map<Long, InvalidInputException> refusalsByFileHash = new LinkedHashMap<>();

    private final Long2IntOpenHashMap rowCountByIdHash = new Long2IntOpenHashMap();
    private final Map<String, Long> lineNumberByUnknownHome = new LinkedHashMap<>();
    private final Set<String> changedMeterIds = new LinkedHashSet<>();
    private int batchRowCount;
    private long rowCount;
    private long newCount;
    private long updatedCount;

    private record Row(MeterPeriod period, long lineNumber) {}

    /** @param defaultZone of dates, unless the mapping has one */
    MeterFileParser(
            CsvReader reader,
            MeterRegistry registry,
            DeviceDirectory directory,
            @Nullable ZoneId defaultZone,
            long nowMillis) {
        this.reader = reader;
        this.registry = registry;
        this.directory = directory;
        zone = reader.getMapping().timeZone() == null
                ? defaultZone
                : reader.getMapping().timeZone();
        planner = new MeterRevisionPlanner(index, requireNonNullElse(zone, ZoneOffset.UTC));
        findings = new MeterFileFindings(reader, planner, nowMillis);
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
            writeFullBatch(output);
        }
        if (rowCount == 0) {
            throw reader.createError("no meter follows the header");
        }
        for (List<Row> rows : Multimaps.asMap(heldRowsByMeterId).values()) {
            addRevision(rows);
            writeFullBatch(output);
        }
        writeBatch(output);
    }

    /** Throws if a new meter without a start joins a meter of another file. The repetition of an interrupted import may do that. */
    void checkUndatedMeters(long fileHash) {
        refusalsByFileHash.forEach((otherHash, refusal) -> {
            if (otherHash != fileHash) {
                throw refusal;
            }
        });
    }

    /** Counts the unchanged rows of a revised meter too. */
    static int countRows(MeterBatch batch) {
        return batch.getPeriodsCount()
                + batch.getRevisionsList().stream()
                        .mapToInt(MeterRevision::getPeriodsCount)
                        .sum();
    }

    /** Returns the meters of the file whose home may differ from the one that a region has stored, or has another meter. */
    Set<String> getChangedMeterIds() {
        return changedMeterIds;
    }

    MeterImportReport createReport(@Nullable Outcome outcome, @Nullable String detail, long committedCount) {
        return new MeterImportReport(
                outcome,
                Strings.emptyToNull(Joiner.on(' ').skipNulls().join(detail, findings.describeBackdatedRows())),
                rowCount,
                newCount,
                updatedCount,
                rowCount - newCount - updatedCount,
                Math.min(committedCount, newCount + updatedCount),
                reader.getIgnoredColumns(),
                findings.listProblems());
    }

    private void parseRow() {
        MeterPeriod.Builder row = MeterPeriod.newBuilder()
                .setMeterId(readId(meter))
                .setHomeId(readId(home))
                .setAccountId(account.isEmpty() ? "" : readId(account))
                .setEndMillis(end.isEmpty() ? Long.MAX_VALUE : readTimeMillis(end));
        MeterRecord stored = registry.getMeter(row.getMeterId());
        List<MeterPeriod> homePeriods = registry.listHomePeriods(row.getHomeId());
        checkStoredSpellings(
                row, Iterables.concat(stored.getPeriodsList(), homePeriods), stored.getPeriodsCount() == 0);
        if (start.isEmpty()) {
            completeUndatedRow(row, stored, homePeriods);
        } else {
            row.setStartMillis(readTimeMillis(start));
        }
        MeterPeriod period = row.build();
        if (period.getEndMillis() <= period.getStartMillis()) {
            throw end.createError("is not after the start of the period");
        }
        if (index.hasStart(period)) {
            if (!index.hasPeriod(period)) {
                throw meter.createError(
                        "has another home, account or end in an earlier row with the same start; give each period its own start");
            }
            return;
        }
        index.addPeriod(period);
        for (Column column : List.of(meter, home)) {
            if (rowCountByIdHash.addTo(MeterFileIndex.computeHash(column.getName() + column.getText()), 1)
                    == MAX_PERIOD_COUNT) {
                throw column.createError("is in more than " + MAX_PERIOD_COUNT + " rows");
            }
        }
        if (stored.getHomeVersion() > 0
                || !registry.listConcurrentMeterIds(period).isEmpty()) {
            changedMeterIds.add(period.getMeterId());
        }
        boolean isChanged =
                !MeterRegistry.addPeriod(stored.getPeriodsList(), period).equals(stored.getPeriodsList());
        // A stated end that a stored period cuts short may correct that period.
        if (isChanged
                || (period.getEndMillis() < Long.MAX_VALUE
                        && !stored.getPeriodsList().contains(period))) {
            if (stored.getPeriodsCount() == 0 && homePeriods.isEmpty()) {
                newCount++;
                batch.addPeriods(period);
                batchRowCount++;
            } else {
                heldRowsByMeterId.put(period.getMeterId(), new Row(period, reader.getLineNumber()));
            }
            if (!reader.getMapping().getIdentifierRule("home_id").isExact(period.getHomeId())
                    && directory.findHomeDevices(List.of(period.getHomeId())).isEmpty()) {
                lineNumberByUnknownHome.putIfAbsent(period.getHomeId(), reader.getLineNumber());
            }
        }
        findings.checkExchangeInFile(period, reader.getLineNumber(), homePeriods);
    }

    private void addRevision(List<Row> rows) {
        String meterId = rows.getFirst().period().getMeterId();
        List<MeterPeriod> before = registry.getMeter(meterId).getPeriodsList();
        MeterRevision revision = planner.planRevision(before, Lists.transform(rows, Row::period));
        List<MeterPeriod> after = MeterRegistry.revisePeriods(before, revision);
        if (after.equals(before)) {
            return;
        }
        batch.addRevisions(revision);
        batchRowCount += revision.getPeriodsCount();
        if (!before.isEmpty()) {
            changedMeterIds.add(meterId);
        }
        for (Row row : rows) {
            MeterPeriod effective = after.stream()
                    .filter(period -> period.getStartMillis() == row.period().getStartMillis())
                    .findFirst()
                    .orElseThrow();
            if (!before.contains(effective)) {
                newCount += before.isEmpty() ? 1 : 0;
                updatedCount += before.isEmpty() ? 0 : 1;
                findings.checkRow(
                        effective, row.lineNumber(), before, after, registry.listHomePeriods(effective.getHomeId()));
            }
        }
    }

    /** Throws if an identifier of {@code row} is another spelling of one that its meter or its home has. */
    private void checkStoredSpellings(MeterPeriod.Builder row, Iterable<MeterPeriod> periods, boolean isNewMeter) {
        checkStoredSpelling(account, row.getAccountId(), Iterables.transform(periods, MeterPeriod::getAccountId));
        checkStoredSpelling(home, row.getHomeId(), Iterables.transform(periods, MeterPeriod::getHomeId));
        if (isNewMeter) {
            checkStoredSpelling(meter, row.getMeterId(), Iterables.transform(periods, MeterPeriod::getMeterId));
        }
    }

    private void checkStoredSpelling(Column column, String id, Iterable<String> storedIds) {
        if (id.isEmpty()
                || Iterables.contains(storedIds, id)
                || reader.getMapping().getIdentifierRule(column.getMeaning()).isExact(id)) {
            return;
        }
        for (String storedId : storedIds) {
            if (!storedId.isEmpty() && Spellings.computeFoldedHash(storedId) == Spellings.computeFoldedHash(id)) {
                throw column.createError(
                        "may be the registered '%s'. Correct it, or pass --mapping with {identifiers: {%s: {exact: true, exact_numbers: true}}}"
                                .formatted(storedId, column.getMeaning()));
            }
        }
    }

    /** A row without a start must not change the past of a meter or of a home. */
    private void completeUndatedRow(MeterPeriod.Builder row, MeterRecord stored, List<MeterPeriod> homePeriods) {
        if (stored.getPeriodsCount() == 0) {
            for (MeterPeriod other : homePeriods) {
                if (other.getStartMillis() < row.getEndMillis()) {
                    refusalsByFileHash.computeIfAbsent(
                            registry.getMeter(other.getMeterId()).getFirstFileHash(),
                            _ -> meter.createError(
                                    "is new, and its home has meter_id='%s' with account_id='%s'. Add a start column with the date of the installation, and end the period of a replaced meter"
                                            .formatted(other.getMeterId(), other.getAccountId())));
                }
            }
            return;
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
        row.setStartMillis(last.getStartMillis());
        if (!end.isPresent()) {
            row.setEndMillis(last.getEndMillis());
        }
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

    private void writeFullBatch(OutputStream output) throws IOException {
        if (batchRowCount >= MAX_BATCH_ROW_COUNT || lineNumberByUnknownHome.size() >= MAX_BATCH_ROW_COUNT) {
            writeBatch(output);
        }
    }

    private void writeBatch(OutputStream output) throws IOException {
        List<String> homeIds = List.copyOf(lineNumberByUnknownHome.keySet());
        if (directory.listHomeSpellings(homeIds).size() > homeIds.size()) {
            lineNumberByUnknownHome.forEach(this::checkSpelling);
        }
        lineNumberByUnknownHome.clear();
        if (batchRowCount > 0) {
            batch.build().writeDelimitedTo(output);
        }
        batchRowCount = 0;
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
}
