package io.gridshed.connector.cloud;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.connector.cloud.VendorApi.UsageQuery;
import io.gridshed.connector.cloud.VendorApi.UsageRange;
import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.core.readings.MeterRegister;
import io.gridshed.core.readings.RegisterSet;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the vendor's published intervals to the cell as readings, and reports the newest as the device's power. A
 * device's {@link RegisterSet} holds only the period that is copied, so a restart continues from its end.
 *
 * <p>One thread calls {@link #runStep}. The other methods are thread-safe.
 */
final class UsageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(UsageCollector.class);

    /** A new device's history, which qualifies its meter and gives it a profile. */
    private static final Duration INITIAL_HISTORY = Duration.ofHours(24);

    private static final Duration MAX_BACKLOG = Duration.ofDays(2);

    private static final class Cursor {
        final AttachedDevice attachment;
        /** The end of the stored readings, or 0 until the register is loaded. */
        volatile long storedUntilMillis;

        Cursor(AttachedDevice attachment) {
            this.attachment = attachment;
        }
    }

    private final CellLink link;
    private final VendorApi vendor;
    private final int batchSize;
    private final int intervalMillis;
    private final Map<AttachedDevice, Cursor> cursors = new LinkedHashMap<>();
    private final Set<Cursor> dueCursors = new LinkedHashSet<>();
    private long publishedUntilMillis;

    UsageCollector(CellLink link, VendorApi vendor, int batchSize, int intervalSeconds) {
        this.link = link;
        this.vendor = vendor;
        this.batchSize = batchSize;
        intervalMillis = 1000 * intervalSeconds;
    }

    synchronized void addDevice(AttachedDevice attachment) {
        if (attachment.getProfile().meteringKind() != MeteringKind.NONE) {
            dueCursors.add(cursors.computeIfAbsent(attachment, Cursor::new));
        }
    }

    synchronized void removeDevice(AttachedDevice attachment) {
        dueCursors.remove(cursors.remove(attachment));
    }

    synchronized void setPublishedUntil(long untilMillis) {
        if (untilMillis != publishedUntilMillis) {
            publishedUntilMillis = untilMillis;
            dueCursors.addAll(cursors.values());
        }
    }

    /** Sends at most one request, and returns whether it did. */
    boolean runStep() throws IOException, InterruptedException {
        Optional<TimeBounds> time = link.findRegionTime();
        List<Cursor> batch = time.isEmpty() ? List.of() : takeBatch();
        if (batch.isEmpty()) {
            return false;
        }
        try {
            copyUsage(batch, time.get().getMiddleMillis());
            return true;
        } catch (IOException | RuntimeException e) {
            returnBatch(batch);
            throw e;
        }
    }

    private synchronized List<Cursor> takeBatch() {
        return publishedUntilMillis == 0
                ? List.of()
                : ImmutableList.copyOf(Iterables.limit(Iterables.consumingIterable(dueCursors), batchSize));
    }

    private synchronized void returnBatch(List<Cursor> batch) {
        batch.stream().filter(cursor -> cursors.containsKey(cursor.attachment)).forEach(dueCursors::add);
    }

    private void copyUsage(List<Cursor> batch, long nowMillis) throws IOException, InterruptedException {
        long gridMillis = nowMillis / intervalMillis * intervalMillis;
        awaitAll(batch.stream()
                .filter(cursor -> cursor.storedUntilMillis == 0)
                .map(cursor -> cursor.attachment
                        .mergeRegisters(RegisterSet.EMPTY)
                        .thenAccept(stored -> cursor.storedUntilMillis = stored.listRegisters().stream()
                                .mapToLong(MeterRegister::boundaryMillis)
                                .max()
                                .orElse(gridMillis - INITIAL_HISTORY.toMillis()))));
        Map<String, Cursor> cursorsById = new LinkedHashMap<>();
        batch.forEach(cursor -> cursorsById.put(cursor.attachment.getProfile().deviceId(), cursor));
        // The newest stored interval is requested again, because after a restart it is the device's power.
        List<UsageRange> ranges = cursorsById.entrySet().stream()
                .map(entry -> new UsageRange(
                        entry.getKey(),
                        Math.max(
                                gridMillis - MAX_BACKLOG.toMillis(),
                                entry.getValue().storedUntilMillis - intervalMillis)))
                .toList();
        Map<Cursor, List<Reading>> readings = new LinkedHashMap<>();
        for (UsageSeries series :
                vendor.queryUsage(new UsageQuery(intervalMillis / 1000, ranges)).series()) {
            Cursor cursor = cursorsById.get(series.deviceId());
            if (cursor == null
                    || !appendReadings(series, readings.computeIfAbsent(cursor, _ -> new ArrayList<>()), nowMillis)) {
                LOG.warn(
                        "Ignoring the usage of device_id={} from start_ms={}: it is unrequested, malformed, out of order or in the future",
                        series.deviceId(),
                        series.startMillis());
            }
        }
        awaitAll(readings.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> storeReadings(entry.getKey(), entry.getValue(), nowMillis)));
    }

    /** Returns false, and appends nothing, if {@code series} is invalid. */
    private boolean appendReadings(UsageSeries series, List<Reading> readings, long nowMillis) {
        List<Integer> wattHours = requireNonNullElse(series.energyWattHours(), List.of());
        List<Integer> curtailedSeconds = requireNonNullElse(series.curtailedSeconds(), List.of());
        if (wattHours.size() != curtailedSeconds.size()
                || wattHours.stream().anyMatch(Objects::isNull)
                || !curtailedSeconds.stream()
                        .allMatch(seconds -> seconds != null && seconds >= 0 && seconds <= intervalMillis / 1000)
                || series.startMillis() % intervalMillis != 0
                || series.startMillis()
                        <= (readings.isEmpty() ? 0 : readings.getLast().intervalStartMillis())
                || series.startMillis() > nowMillis - (wattHours.size() - 1L) * intervalMillis) {
            return false;
        }
        for (int i = 0; i < wattHours.size(); i++) {
            readings.add(new Reading(
                    series.startMillis() + (long) i * intervalMillis,
                    wattHours.get(i),
                    curtailedSeconds.get(i),
                    SequenceNumber.ZERO));
        }
        return true;
    }

    private CompletableFuture<Void> storeReadings(Cursor cursor, List<Reading> readings, long nowMillis) {
        Reading newest = readings.getLast();
        long endMillis = newest.intervalStartMillis() + intervalMillis;
        cursor.attachment.reportPower(
                Ints.saturatedCast(newest.energyWattHours() * 3_600_000L / intervalMillis),
                newest.curtailedSeconds() > 0,
                nowMillis - endMillis + intervalMillis / 2);
        if (endMillis <= cursor.storedUntilMillis) {
            return CompletableFuture.completedFuture(null);
        }
        return cursor.attachment
                .storeReadings(readings.stream()
                        .filter(reading -> reading.intervalStartMillis() >= cursor.storedUntilMillis)
                        .toList())
                .thenCompose(_ -> cursor.attachment.mergeRegisters(RegisterSet.fromCompletePeriod(List.of(
                        new MeterRegister(cursor.storedUntilMillis, 0, /* isInterpolated= */ false),
                        new MeterRegister(endMillis, 0, /* isInterpolated= */ false)))))
                .thenRun(() -> cursor.storedUntilMillis = endMillis);
    }

    private static void awaitAll(Stream<CompletableFuture<Void>> futures) throws IOException, InterruptedException {
        try {
            CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                    .get();
        } catch (ExecutionException e) {
            throw new IOException("The cell has not answered: " + e.getCause(), e);
        }
    }
}
