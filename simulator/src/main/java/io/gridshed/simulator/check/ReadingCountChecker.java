package io.gridshed.simulator.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.simulator.history.AcknowledgedReadingsRow;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.ResultRecord;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * P7: a result row counts every reading of its window that was acknowledged before the version was requested, counts
 * the energy that the device sent, and shares no interval with the row of another event.
 */
final class ReadingCountChecker extends PromiseChecker {
    /** One device's row in one version, and what its acknowledgements say that the row should hold. */
    private static final class Row {
        final int readingCount;
        final long actualWattHours;
        final long startSeconds;
        int requiredCount;
        int knownCount;
        long knownWattHours;

        Row(int readingCount, long actualWattHours, long startSeconds) {
            this.startSeconds = startSeconds;
            this.readingCount = readingCount;
            this.actualWattHours = actualWattHours;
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

    private final int intervalSeconds;
    private final Map<ResultVersionKey, Version> versions = new HashMap<>();
    /** By event, when a round first added each device. */
    private final Map<String, Int2LongOpenHashMap> selectedByEventId = new HashMap<>();

    ReadingCountChecker(RunFacts facts) {
        super(Promise.P7, facts);
        intervalSeconds = facts.source.readRun().intervalSeconds();
    }

    @Override
    void checkRound(RoundRecord round) {
        Int2LongOpenHashMap selected =
                selectedByEventId.computeIfAbsent(round.eventId(), _ -> new Int2LongOpenHashMap());
        round.addedDeviceIds()
                .forEach(deviceId ->
                        selected.mergeLong(facts.devices.getIndex(deviceId), round.committedMicros(), Math::min));
    }

    @Override
    void checkResultRow(ResultRowRecord row) {
        Integer readingCount = row.readingCount();
        Long actualWattHours = row.actualWattHours();
        if (readingCount != null && actualWattHours != null) {
            Version version = versions.computeIfAbsent(ResultVersionKey.fromRow(row), this::createVersion);
            int device = facts.devices.getIndex(row.deviceId());
            if (version.rows.put(device, new Row(readingCount, actualWattHours, findStartSeconds(version, row, device)))
                    != null) {
                reportViolation(() -> version.key + " has two rows for device_id=" + row.deviceId());
            }
        }
    }

    @Override
    void finishCheck() {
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

    /** A device that joined late is measured from its stratum's start, which cannot follow its first command. */
    private long findStartSeconds(Version version, ResultRowRecord row, int device) {
        Int2LongOpenHashMap selected = selectedByEventId.get(row.eventId());
        long addedSeconds = selected == null ? 0 : selected.get(device) / RunFacts.MICROS_PER_SECOND;
        long addedInterval = Math.floorDiv(addedSeconds - version.startSeconds, intervalSeconds);
        return version.startSeconds + (long) Math.clamp(addedInterval, 0, row.firstInterval()) * intervalSeconds;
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
        long overlapSeconds = Math.min(endSeconds, version.endSeconds) - Math.max(startSeconds, row.startSeconds);
        if (overlapSeconds <= 0 || readings.energyWattHours() >= IMPOSSIBLE_WATT_HOURS) {
            return;
        }
        long requiredEndSeconds = Math.min(endSeconds, getRequiredEndSeconds(version, device, readings.timeMicros()));
        row.requiredCount +=
                (int) (Math.max(0, requiredEndSeconds - Math.max(startSeconds, row.startSeconds)) / intervalSeconds);
        if (overlapSeconds == endSeconds - startSeconds) {
            row.knownCount += readings.readingCount();
            row.knownWattHours += readings.energyWattHours();
        }
    }

    /**
     * Returns the time up to which {@code version} must count the readings acknowledged at {@code acknowledgedMicros}.
     * Of a moved device, those before its first move belong to its first region, whichever region acknowledged them.
     */
    private long getRequiredEndSeconds(Version version, int device, long acknowledgedMicros) {
        long requestedMicros = version.requestedMicros;
        if (acknowledgedMicros >= requestedMicros) {
            return version.startSeconds;
        }
        DeviceFacts.Attributes attributes = facts.devices.getAttributes(device);
        if (attributes.regions().size() == 1) {
            return version.endSeconds;
        }
        boolean hasArrived = acknowledgedMicros < attributes.firstMoveMicros()
                || (acknowledgedMicros + FORWARDING_MICROS < requestedMicros
                        && facts.faults.areConnected(
                                attributes.regions(), requestedMicros - CONNECTED_MICROS, requestedMicros));
        long ownedEndSeconds =
                (attributes.firstMoveMicros() - RunFacts.SERVER_SKEW_MICROS) / RunFacts.MICROS_PER_SECOND;
        return hasArrived && version.key.site().equals(attributes.regions().getFirst())
                ? Math.min(version.endSeconds, ownedEndSeconds)
                : version.startSeconds;
    }

    private void checkRow(Version version, int device, Row row) {
        long windowCount = (version.endSeconds - row.startSeconds) / intervalSeconds;
        // Some readings of such a device may belong to another event.
        boolean mayShareReadings = selectedByEventId.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().equals(version.key.eventId())
                        && entry.getValue().containsKey(device));
        long minimumCount = mayShareReadings ? 0 : row.requiredCount;
        checkCase(
                row.readingCount >= minimumCount && row.readingCount <= windowCount,
                () -> "%s: reading_count=%d, but %d were acknowledged and the window has %d intervals"
                        .formatted(describeRow(version, device), row.readingCount, minimumCount, windowCount));
        if (row.readingCount == windowCount && row.knownCount == windowCount) {
            checkCase(
                    row.actualWattHours == row.knownWattHours,
                    () -> "%s: actual_wh=%d, but the acknowledged readings total %d"
                            .formatted(describeRow(version, device), row.actualWattHours, row.knownWattHours));
        }
    }

    private void checkOverlap(Version version, Version other, int device, Row row) {
        Row otherRow = version.key.eventId().compareTo(other.key.eventId()) < 0 ? other.rows.get(device) : null;
        if (otherRow != null && version.startSeconds < other.endSeconds && other.startSeconds < version.endSeconds) {
            long unionSeconds =
                    Math.max(version.endSeconds, other.endSeconds) - Math.min(version.startSeconds, other.startSeconds);
            checkCase(
                    row.readingCount + otherRow.readingCount <= unionSeconds / intervalSeconds,
                    () -> describeRow(version, device) + ": counts an interval that " + other.key + " counts too");
        }
    }

    private String describeRow(Version version, int device) {
        return "device_id=" + facts.devices.getDeviceId(device) + " in " + version.key;
    }
}
