package io.gridshed.connector.cloud;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.gridshed.connector.api.AttachedDevice;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.DeviceProfile;
import io.gridshed.connector.api.TimeBounds;
import io.gridshed.connector.cloud.VendorApi.UsageQuery;
import io.gridshed.connector.cloud.VendorApi.UsageRange;
import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the vendor's published intervals to the cell as readings, and reports the newest as the device's power.
 *
 * <p>One thread calls {@link #runStep}. The other methods are thread-safe.
 */
final class UsageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(UsageCollector.class);

    /** A vendor's clock may be this far ahead. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 10_000;

    /** One device's part of a request, and the readings of its answer by their starts. */
    private record Query(UsageCursor cursor, long startMillis, SortedMap<Long, Reading> readings) {}

    private final CellLink link;
    private final VendorApi vendor;
    private final int batchSize;
    private final int intervalMillis;
    private final Map<AttachedDevice, UsageCursor> cursors = new LinkedHashMap<>();
    private final Set<UsageCursor> dueCursors = new LinkedHashSet<>();
    private long publishedUntilMillis;

    UsageCollector(CellLink link, VendorApi vendor, int batchSize, int intervalSeconds) {
        this.link = link;
        this.vendor = vendor;
        this.batchSize = batchSize;
        intervalMillis = 1000 * intervalSeconds;
    }

    synchronized void addDevice(AttachedDevice attachment) {
        DeviceProfile profile = attachment.getProfile();
        if (profile.meteringKind() != MeteringKind.NONE
                && (!profile.hasDeparted() || profile.readingsEndMillis() > 0)) {
            dueCursors.add(cursors.computeIfAbsent(attachment, _ -> new UsageCursor(attachment, intervalMillis)));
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
        List<UsageCursor> batch = time.isEmpty() ? List.of() : takeBatch();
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

    private synchronized List<UsageCursor> takeBatch() {
        return publishedUntilMillis == 0
                ? List.of()
                : ImmutableList.copyOf(Iterables.limit(Iterables.consumingIterable(dueCursors), batchSize));
    }

    private synchronized void returnBatch(List<UsageCursor> batch) {
        batch.stream().filter(cursor -> cursors.containsKey(cursor.attachment)).forEach(dueCursors::add);
    }

    private synchronized long getPublishedUntil() {
        return publishedUntilMillis;
    }

    private void copyUsage(List<UsageCursor> batch, long nowMillis) throws IOException, InterruptedException {
        // A series may end with the running total of an interval, which the first stored value would make final.
        long untilMillis = Math.min(getPublishedUntil(), nowMillis + MAX_CLOCK_ERROR_MILLIS);
        awaitAll(batch.stream().map(cursor -> cursor.loadPeriods(nowMillis)));
        Map<String, Query> queriesById = new LinkedHashMap<>();
        for (UsageCursor cursor : batch) {
            cursor.findQueryStart(nowMillis)
                    .ifPresent(startMillis -> queriesById.put(
                            cursor.attachment.getProfile().deviceId(),
                            new Query(cursor, startMillis, new TreeMap<>())));
        }
        if (queriesById.isEmpty()) {
            return;
        }
        List<UsageRange> ranges = queriesById.entrySet().stream()
                .map(entry -> new UsageRange(entry.getKey(), entry.getValue().startMillis()))
                .toList();
        for (UsageSeries series :
                vendor.queryUsage(new UsageQuery(intervalMillis / 1000, ranges)).series()) {
            Query query = queriesById.get(series.deviceId());
            if (query == null || !addReadings(series, untilMillis, query.readings())) {
                LOG.warn(
                        "Ignoring the usage of device_id={} from start_ms={}: it is unrequested or off the grid, or its lists differ in length",
                        series.deviceId(),
                        series.startMillis());
            }
        }
        awaitAll(queriesById.values().stream().map(query -> storeReadings(query, nowMillis)));
    }

    /** Adds the valid intervals that end by {@code untilMillis}. Returns false, and adds none, if {@code series} is malformed. */
    private boolean addReadings(UsageSeries series, long untilMillis, Map<Long, Reading> readings) {
        List<@Nullable Integer> wattHours = series.energyWattHours();
        List<@Nullable Integer> curtailedSeconds = series.curtailedSeconds();
        if (wattHours == null
                || curtailedSeconds == null
                || wattHours.size() != curtailedSeconds.size()
                || series.startMillis() <= 0
                || series.startMillis() % intervalMillis != 0) {
            return false;
        }
        for (int i = 0; i < Math.min(wattHours.size(), (untilMillis - series.startMillis()) / intervalMillis); i++) {
            long startMillis = series.startMillis() + (long) i * intervalMillis;
            Integer energy = wattHours.get(i);
            Integer seconds = curtailedSeconds.get(i);
            if (energy != null && seconds != null && seconds >= 0 && seconds <= intervalMillis / 1000) {
                readings.putIfAbsent(startMillis, new Reading(startMillis, energy, seconds, SequenceNumber.ZERO));
            }
        }
        return true;
    }

    private CompletableFuture<Void> storeReadings(Query query, long nowMillis) {
        List<Reading> readings = List.copyOf(query.readings().values());
        if (!readings.isEmpty()) {
            Reading newest = readings.getLast();
            query.cursor()
                    .attachment
                    .reportPower(
                            Ints.saturatedCast(newest.energyWattHours() * 3_600_000L / intervalMillis),
                            newest.curtailedSeconds() > 0,
                            nowMillis - newest.intervalStartMillis() - intervalMillis / 2);
        }
        return query.cursor().storeReadings(readings, query.startMillis(), nowMillis);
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
