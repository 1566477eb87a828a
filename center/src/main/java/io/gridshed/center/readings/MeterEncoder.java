package io.gridshed.center.readings;

import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.files.readings.MeterValueSink.MeterKey;
import io.gridshed.proto.premises.MeterPeriod;
import io.gridshed.proto.premises.MeterReadings;
import io.gridshed.proto.premises.MeterRecord;
import io.gridshed.proto.premises.SeriesChunk;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.registry.device.MeterRegistry;
import io.gridshed.settlement.premises.Channel;
import io.gridshed.settlement.premises.PartRevision;
import io.gridshed.settlement.premises.ValueStatus;
import io.gridshed.settlement.readings.ReadingGrid;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks held series against the registry, and encodes them as the readings of meters. One thread uses an instance at a time. */
final class MeterEncoder {
    /** A chunk ends between readings, at this many values. Each takes at most 19 bytes, and a {@link PartRevision} as much as two. */
    private static final int MAX_CHUNK_VALUE_COUNT = 64;

    final List<RoutedMeter> routedMeters = new ArrayList<>();
    final PremisesFileTotals totals = new PremisesFileTotals();

    private final String fileName;
    private final ReadingGrid grid;
    private final MeterRegistry registry;
    private final HomeRegions homeRegions;
    private final ReadingChunk.Builder chunk;

    record RoutedMeter(MeterReadings readings, String region) {}

    /** @param settlingRegion counts the chunk's readings for the report */
    private record EncodedChunk(SeriesChunk chunk, String settlingRegion) {}

    MeterEncoder(String fileName, ReadingGrid grid, MeterRegistry registry, HomeRegions homeRegions) {
        this.fileName = fileName;
        this.grid = grid;
        this.registry = registry;
        this.homeRegions = homeRegions;
        chunk = new ReadingChunk.Builder(grid.getIntervalSeconds());
    }

    void encodeKey(MeterKey key, List<HeldSeries> heldSeries) {
        var encoder = new KeyEncoder(key);
        heldSeries.forEach(encoder::encodeSeries);
        encoder.addConcurrentMeters();
        encoder.chunksByMeterId.forEach((meterId, chunks) -> {
            MeterRecord record = encoder.getRecord(meterId);
            record.getPeriodsList().stream()
                    .flatMap(period -> encoder.getOwners(period).regions().stream())
                    .distinct()
                    .forEach(region -> {
                        MeterReadings.Builder meter = PremisesBatches.createMeter(meterId, record);
                        chunks.forEach(encoded -> meter.addChunks(
                                encoded.chunk().toBuilder().setIsCopy(!region.equals(encoded.settlingRegion()))));
                        routedMeters.add(new RoutedMeter(meter.build(), region));
                    });
        });
    }

    /** Encodes the readings of one key. Each belongs to the only meter that the key has at its start. */
    private final class KeyEncoder implements HeldSeries.ReadingConsumer {
        final Map<String, List<EncodedChunk>> chunksByMeterId = new LinkedHashMap<>();
        private final MeterKey key;
        private final Map<String, MeterRecord> records = new HashMap<>();

        private final List<MeterPeriod> periods;
        private final SeriesChunk.Builder header = SeriesChunk.newBuilder();
        private String chunkMeterId = "";
        private String chunkRegion = "";
        private HomeRegions.@Nullable Owners lastOwners;
        private String lastHomeId = "";
        private boolean hasProblem;

        KeyEncoder(MeterKey key) {
            this.key = key;
            // An apostrophe keeps a spreadsheet from rounding a long number.
            String id = Checks.normalizeName(key.id());
            List<MeterPeriod> exact = listPeriods(id);
            periods = exact.isEmpty() && id.startsWith("'") ? listPeriods(id.substring(1)) : exact;
        }

        void encodeSeries(HeldSeries series) {
            header.setSeriesCode(series.seriesCode);
            series.forEachReading(this);
            finishChunk();
        }

        @Override
        public void acceptReading(
                long lineNumber,
                long startSeconds,
                int seconds,
                int wattHours,
                int quality,
                long revision,
                List<PartRevision> parts) {
            List<PartRevision> storedParts = PartRevision.isMixed(parts, seconds) ? parts : List.of();
            totals.countByQuality[quality]++;
            totals.wattHoursByChannel[header.getSeriesCode() % Channel.COUNT] += wattHours;
            MeterPeriod period = findPeriod(startSeconds * 1000);
            if (period == null) {
                totals.unownedCount += ValueStatus.hasEnergy(quality) ? 1 : 0;
                // A file may pad a day with missing values beyond its meter's period.
                if (ValueStatus.hasEnergy(quality) || periods.isEmpty()) {
                    reportUnowned(lineNumber, startSeconds);
                }
                return;
            }
            String meterId = period.getMeterId();
            int intervalCount = seconds / grid.getIntervalSeconds();
            String region = getOwners(period).findSettlingRegion(startSeconds * 1000);
            if (!meterId.equals(chunkMeterId)
                    || !region.equals(chunkRegion)
                    || chunk.getReadingCount()
                                    + intervalCount
                                    + 2 * (header.getPartRevisionsCount() + storedParts.size())
                            > MAX_CHUNK_VALUE_COUNT) {
                finishChunk();
                chunkMeterId = meterId;
                chunkRegion = region;
            }
            long firstInterval = startSeconds / grid.getIntervalSeconds();
            int status = ValueStatus.createStatus(quality, firstInterval, intervalCount);
            if (!ValueStatus.hasEnergy(quality) && revision != HeldSeries.NO_REVISION) {
                status = ValueStatus.markWithdrawal(status);
            }
            if (getOwners(period).isShared(startSeconds * 1000, (startSeconds + seconds) * 1000)) {
                status = ValueStatus.markShared(status);
            }
            if (!storedParts.isEmpty()) {
                status = ValueStatus.markMixedRevisions(status);
            } else {
                status = ValueStatus.markOneRevision(status, /* isSum= */ !parts.isEmpty());
            }
            int remainder = wattHours;
            for (int offset = 0; offset < intervalCount; offset++) {
                int part = remainder / (intervalCount - offset);
                remainder -= part;
                while (!chunk.tryAdd(
                        grid.getStartMillis(firstInterval + offset), part, 0, Math.max(0, revision), status)) {
                    finishChunk();
                }
                if (chunk.getReadingCount() == 1) {
                    header.setLineNumber(lineNumber);
                }
            }
            for (PartRevision part : storedParts) {
                header.addPartRevisions(part.encodeChunk(grid, firstInterval));
            }
        }

        /** A region must know a home's other meters too, or it takes those that it has readings of for the whole home. */
        void addConcurrentMeters() {
            List.copyOf(chunksByMeterId.keySet()).stream()
                    .flatMap(meterId -> getRecord(meterId).getPeriodsList().stream())
                    .flatMap(period -> registry.listConcurrentMeterIds(period).stream())
                    .forEach(meterId -> chunksByMeterId.putIfAbsent(meterId, List.of()));
        }

        private List<MeterPeriod> listPeriods(String id) {
            return switch (key.column()) {
                case "home_id" -> registry.listHomePeriods(id);
                case "account_id" -> registry.listAccountPeriods(id);
                default -> getRecord(id).getPeriodsList();
            };
        }

        private MeterRecord getRecord(String meterId) {
            return records.computeIfAbsent(meterId, registry::getMeter);
        }

        HomeRegions.Owners getOwners(MeterPeriod period) {
            if (lastOwners == null || !lastHomeId.equals(period.getHomeId())) {
                lastHomeId = period.getHomeId();
                lastOwners = homeRegions.findOwners(lastHomeId);
            }
            return lastOwners;
        }

        private @Nullable MeterPeriod findPeriod(long timeMillis) {
            MeterPeriod found = null;
            for (int index = 0; index < periods.size(); index++) {
                if (MeterRegistry.containsTime(periods.get(index), timeMillis)) {
                    if (found != null) {
                        return null;
                    }
                    found = periods.get(index);
                }
            }
            return found;
        }

        private void reportUnowned(long lineNumber, long startSeconds) {
            if (!hasProblem) {
                hasProblem = true;
                totals.addProblem(() -> "%s, from line %d: %s='%s' has %s at %s"
                        .formatted(
                                fileName,
                                lineNumber,
                                key.column(),
                                InvalidInputException.truncateValue(key.id()),
                                periods.stream()
                                                .anyMatch(period ->
                                                        MeterRegistry.containsTime(period, startSeconds * 1000))
                                        ? "several meters"
                                        : "no period from 'meter import'",
                                Instant.ofEpochSecond(startSeconds)));
            }
        }

        private void finishChunk() {
            if (chunk.getReadingCount() > 0) {
                header.setChunk(UnsafeByteOperations.unsafeWrap(chunk.build().getEncoded()));
                chunksByMeterId
                        .computeIfAbsent(chunkMeterId, _ -> new ArrayList<>())
                        .add(new EncodedChunk(header.build(), chunkRegion));
                header.clearPartRevisions();
            }
        }
    }
}
