package io.gridshed.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.DeviceLogRow;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * P7: a result row counts every reading of its window that was acknowledged before the version was requested, counts
 * the energy that the device sent, and its shares and those of another row sum to at most one. It may exclude or share an interval only if {@link
 * IntervalClaims} finds that another event or region may own it, or that the event may have been paused.
 */
final class ReadingCountChecker extends PromiseChecker {
    /** One device's row in one version, and what its acknowledgements say that the row should hold. */
    private static final class Row {
        final int readingCount;
        final long actualWattHours;
        final boolean isControl;

        /** Whether the history has the row's own {@code excluded_intervals}, or only those that it may exclude. */
        final boolean hasExactExclusions;

        final BitSet excludedOffsets;

        final Map<Integer, Double> partialShares;

        /** The other events' shares of the intervals in {@code requiredCount}. */
        double requiredOtherShareSum;

        int requiredCount;
        int knownCount;
        long knownWattHours;

        Row(ResultRowRecord row, int readingCount, long actualWattHours, BitSet excludedOffsets) {
            this.readingCount = readingCount;
            this.actualWattHours = actualWattHours;
            this.excludedOffsets = excludedOffsets;
            isControl = row.isControl();
            partialShares = getPartialShares(row);
            hasExactExclusions = row.excludedIntervals() != null;
        }

        /** Returns the counted readings, each multiplied by the event's share, or a lower bound if it is unknown which they are. */
        double sumShares() {
            return readingCount
                    - (requiredCount == readingCount ? requiredOtherShareSum : sumOtherShares(0, Integer.MAX_VALUE));
        }

        double sumOtherShares(int fromOffset, int toOffset) {
            return partialShares.entrySet().stream()
                    .filter(entry -> fromOffset <= entry.getKey() && entry.getKey() < toOffset)
                    .mapToDouble(entry -> 1 - entry.getValue())
                    .sum();
        }

        int countClaimedIntervals(int fromOffset, int toOffset) {
            return fromOffset >= toOffset
                    ? 0
                    : toOffset
                            - fromOffset
                            - excludedOffsets.get(fromOffset, toOffset).cardinality();
        }
    }

    /** @param requestedMicros when the request that created the version was sent, or 0 if that is unknown */
    private record Version(
            ResultVersionKey key,
            long startSeconds,
            long endSeconds,
            long requestedMicros,
            Int2ObjectOpenHashMap<Row> rows) {}

    /** Only an injected implausible reading yields such a sum. Results rightly leave that reading out. */
    private static final long IMPOSSIBLE_WATT_HOURS = 5_000_000;

    /** A region has forwarded a moved device's reading this long after it acknowledged it, if it can reach the owner. */
    private static final long FORWARDING_MICROS = 30 * RunFacts.MICROS_PER_SECOND;

    /** The regions must have been connected for this long, after the recovery from any earlier fault. */
    private static final long CONNECTED_MICROS = 5 * RunFacts.MICROS_PER_SECOND;

    /** Exceeds the floating-point error of a sum of shares. */
    private static final double SHARE_TOLERANCE = 1e-9;

    private static final Comparator<ResultVersionKey> CHAIN_ORDER =
            Comparator.comparing(ResultVersionKey::eventId).thenComparing(ResultVersionKey::site);

    private final int intervalSeconds;
    private final Map<ResultVersionKey, Version> versions = new HashMap<>();
    private final IntervalClaims claims;

    /** Most rows exclude the same intervals. */
    private final Interner<BitSet> offsetSets = Interners.newStrongInterner();

    ReadingCountChecker(RunFacts facts) {
        super(Promise.P7, facts);
        intervalSeconds = facts.intervalSeconds;
        claims = new IntervalClaims(facts, intervalSeconds);
    }

    @Override
    void addRoundDevices(RoundRecord round) {
        claims.addRound(round);
    }

    @Override
    void checkDeviceRow(int device, DeviceLogRow row) {
        claims.addDeviceRow(device, row);
    }

    @Override
    void checkResultRow(ResultRowRecord row) {
        Integer readingCount = row.readingCount();
        Long actualWattHours = row.actualWattHours();
        if (readingCount != null && actualWattHours != null) {
            Version version = versions.computeIfAbsent(ResultVersionKey.fromRow(row), this::createVersion);
            int device = facts.devices.getIndex(row.deviceId());
            BitSet excludedOffsets = offsetSets.intern(checkExclusions(version, device, row));
            if (version.rows.put(device, new Row(row, readingCount, actualWattHours, excludedOffsets)) != null) {
                reportViolation(() -> version.key + " has two rows for device_id=" + row.deviceId());
            }
        }
    }

    @Override
    void finishDevices() {
        if (versions.isEmpty()) {
            return;
        }
        List<Version> all = new ArrayList<>(versions.values());
        facts.source.forEachRow(HistoryTables.ACKNOWLEDGED_READINGS, readings -> {
            int device = facts.devices.getIndex(readings.deviceId());
            all.forEach(version -> addReadings(version, device, readings));
        });
        for (Version version : all) {
            version.rows.int2ObjectEntrySet().fastForEach(entry -> {
                checkRow(version, entry.getIntKey(), entry.getValue());
                all.forEach(other -> checkOverlap(version, other, entry.getIntKey(), entry.getValue()));
            });
        }
    }

    /** Returns the offsets in the window that {@code row} excludes or, if the history does not say, may exclude. */
    private BitSet checkExclusions(Version version, int device, ResultRowRecord row) {
        List<IntervalRange> ranges = row.excludedIntervals();
        var excluded = new BitSet();
        for (int offset = 0; offset < getOffset(version, version.endSeconds); offset++) {
            int intervalOffset = offset;
            if (ranges != null
                    && ranges.stream()
                            .noneMatch(range -> range.start() <= intervalOffset && intervalOffset < range.end())) {
                continue;
            }
            long startSeconds = version.startSeconds + (long) offset * intervalSeconds;
            boolean mayExclude = claims.mayExclude(row, device, startSeconds, offset);
            excluded.set(offset, ranges != null || mayExclude);
            if (ranges != null) {
                checkCase(
                        mayExclude,
                        () -> "%s: excludes the interval of start_epoch_s=%d, which no other event or region can own"
                                .formatted(describeRow(version, device), startSeconds));
            }
        }
        for (int offset : getPartialShares(row).keySet()) {
            long startSeconds = version.startSeconds + (long) offset * intervalSeconds;
            checkCase(
                    claims.mayExclude(row, device, startSeconds, offset),
                    () -> "%s: shares the interval of start_epoch_s=%d, which no other event can own"
                            .formatted(describeRow(version, device), startSeconds));
        }
        return excluded;
    }

    private static Map<Integer, Double> getPartialShares(ResultRowRecord row) {
        return Objects.requireNonNullElse(row.partialShares(), Map.of());
    }

    /** Returns the offset of the interval that contains {@code seconds}, limited to the window and its end. */
    private int getOffset(Version version, long seconds) {
        return (int) ((Math.clamp(seconds, version.startSeconds, version.endSeconds) - version.startSeconds)
                / intervalSeconds);
    }

    private Version createVersion(ResultVersionKey key) {
        List<ResultRecord> reads = facts.manifests.stream()
                .filter(manifest -> ResultVersionKey.fromManifest(manifest).equals(key))
                .toList();
        if (reads.isEmpty()) {
            throw new InvalidInputException("The history has result rows, but no manifest, for " + key);
        }
        // A request may return an existing version, but only one that counts all readings acknowledged by then.
        long requestedMicros = reads.stream()
                .mapToLong(read -> Objects.requireNonNullElse(read.requestedMicros(), 0L))
                .max()
                .orElseThrow();
        JsonNode manifest = reads.getFirst().manifest();
        return new Version(
                key,
                parseSeconds(key, manifest, "window_start"),
                parseSeconds(key, manifest, "window_end"),
                requestedMicros,
                new Int2ObjectOpenHashMap<>());
    }

    private static long parseSeconds(ResultVersionKey key, JsonNode manifest, String field) {
        String text = manifest.findPath(field).asText();
        try {
            return Instant.parse(text).getEpochSecond();
        } catch (DateTimeParseException e) {
            throw new InvalidInputException("The manifest of " + key + " has " + field + "=" + text + ", not a time");
        }
    }

    private void addReadings(Version version, int device, AcknowledgedReadingsRow readings) {
        Row row = version.rows.get(device);
        if (row == null) {
            return;
        }
        long startSeconds = readings.firstIntervalStartSeconds();
        long endSeconds = startSeconds + (long) readings.readingCount() * readings.intervalSeconds();
        int startOffset = getOffset(version, startSeconds);
        int claimedCount = row.countClaimedIntervals(startOffset, getOffset(version, endSeconds));
        if (claimedCount == 0 || readings.energyWattHours() >= IMPOSSIBLE_WATT_HOURS) {
            return;
        }
        if (hasArrived(version, device, readings.timeMicros())) {
            row.requiredCount += claimedCount;
            row.requiredOtherShareSum += row.sumOtherShares(startOffset, getOffset(version, endSeconds));
        }
        if (claimedCount == readings.readingCount()) {
            row.knownCount += claimedCount;
            row.knownWattHours += readings.energyWattHours();
        }
    }

    /**
     * Returns whether {@code version} must count the readings acknowledged at {@code acknowledgedMicros}. Those of a moved
     * device may have been acknowledged by another region, which forwards them.
     */
    private boolean hasArrived(Version version, int device, long acknowledgedMicros) {
        long requestedMicros = version.requestedMicros;
        DeviceFacts.Attributes attributes = facts.devices.getAttributes(device);
        return acknowledgedMicros < requestedMicros
                && (acknowledgedMicros < attributes.getFirstMoveMicros()
                        || (acknowledgedMicros + FORWARDING_MICROS < requestedMicros
                                && facts.faults.areConnected(
                                        attributes.regions(), requestedMicros - CONNECTED_MICROS, requestedMicros)));
    }

    private void checkRow(Version version, int device, Row row) {
        int windowCount = getOffset(version, version.endSeconds);
        int claimedCount = row.countClaimedIntervals(0, windowCount);
        int maximumCount = row.hasExactExclusions ? claimedCount : windowCount;
        checkCase(
                row.readingCount >= row.requiredCount && row.readingCount <= maximumCount,
                () -> "%s: reading_count=%d, but %d were acknowledged and the row has %d intervals"
                        .formatted(describeRow(version, device), row.readingCount, row.requiredCount, maximumCount));
        if (row.readingCount == maximumCount && row.knownCount == maximumCount) {
            checkCase(
                    row.actualWattHours == row.knownWattHours,
                    () -> "%s: actual_wh=%d, but the acknowledged readings total %d"
                            .formatted(describeRow(version, device), row.actualWattHours, row.knownWattHours));
        }
    }

    /** Compares the treated rows of two events, or of two regions in one event. */
    private void checkOverlap(Version version, Version other, int device, Row row) {
        Row otherRow = CHAIN_ORDER.compare(version.key, other.key) < 0 ? other.rows.get(device) : null;
        if (otherRow != null
                && !row.isControl
                && !otherRow.isControl
                && version.startSeconds < other.endSeconds
                && other.startSeconds < version.endSeconds) {
            long unionSeconds =
                    Math.max(version.endSeconds, other.endSeconds) - Math.min(version.startSeconds, other.startSeconds);
            checkCase(
                    row.sumShares() + otherRow.sumShares() <= (double) unionSeconds / intervalSeconds + SHARE_TOLERANCE,
                    () -> describeRow(version, device) + ": counts an interval that " + other.key + " counts too");
        }
    }

    private String describeRow(Version version, int device) {
        return "device_id=" + facts.devices.getDeviceId(device) + " in " + version.key;
    }
}
