package io.gridshed.simulator.fleet.readings;

import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.simulator.appliance.Appliance;
import io.gridshed.simulator.fleet.step.DeviceStep.ReadingFault;
import io.gridshed.simulator.history.AcknowledgementLog;
import org.jspecify.annotations.Nullable;

/**
 * The reading buffer of one simulated device. Not thread-safe.
 *
 * <p>It uploads history first, then the readings metered during the run, then what a fault resends. History is a range
 * of intervals before the origin, whose values the appliance model computes at each upload, so it takes no memory.
 */
public final class DeviceReadings {
    /** More than any appliance can use in any interval. */
    private static final int IMPLAUSIBLE_WATT_HOURS = 10_000_000;

    private static final int CONFLICT_OFFSET_WATT_HOURS = 7;
    private static final int REBATCHED_CHUNK_LENGTH = 5;
    private static final int MAX_CURTAILED_RUN_LENGTH = 10;

    private final ReadingContext context;
    private final AcknowledgementLog log;
    private final int deviceNumber;
    private final Appliance appliance;
    /** Starts with the {@link #keptCount} acknowledged readings that are kept for faults. */
    private final MeteredReadings metered = new MeteredReadings();

    private int keptCount;
    private int recordedUntilInterval;
    private int oldestHistoryInterval;
    private int pendingHistoryStart;
    private int pendingHistoryEnd;
    private @Nullable Resend resend;
    private boolean corruptsNextReading;

    // The last encoded history chunk, so that its acknowledgement need not compute the values again.
    private int encodedStart;
    private int encodedCount;
    private long encodedWattHours;

    // The consecutive acknowledged readings that have not been logged yet.
    private int runStart;
    private int runCount;
    private boolean isRunCurtailed;
    private long runWattHours;
    private long runAcknowledgedMicros;

    public DeviceReadings(ReadingContext context, AcknowledgementLog log, int deviceNumber, Appliance appliance) {
        this.context = context;
        this.log = log;
        this.deviceNumber = deviceNumber;
        this.appliance = appliance;
    }

    /**
     * Buffers {@code readingCount} intervals that precede all earlier history, so that each is new to the servers. A
     * device that is halfway through uploading history keeps its buffer as it is.
     */
    public void addHistory(int readingCount) {
        if (!appliance.hasMeter()) {
            return;
        }
        if (!hasPendingHistory()) {
            pendingHistoryEnd = oldestHistoryInterval;
        } else if (pendingHistoryStart != oldestHistoryInterval) {
            return;
        }
        oldestHistoryInterval -= readingCount;
        pendingHistoryStart = oldestHistoryInterval;
    }

    /** Loads this object into the cache, and returns a value that depends on the loads. */
    public long prefetchFields() {
        return runWattHours + pendingHistoryEnd + (resend == null ? 0 : 1);
    }

    /** Likewise, for the metered readings. */
    public long prefetchReadings() {
        return metered.getInterval(0);
    }

    public boolean hasPendingHistory() {
        return pendingHistoryStart < pendingHistoryEnd;
    }

    public long getRecordedUntilMillis() {
        return context.toStartMillis(recordedUntilInterval);
    }

    public void rewindReadings(long timeMillis) {
        recordedUntilInterval = context.toInterval(timeMillis);
        metered.removeRange(metered.findPosition(recordedUntilInterval), metered.getCount());
        keptCount = Math.min(keptCount, metered.getCount());
        resend = null;
    }

    public void appendReading(Reading reading) {
        if (metered.getCount() == context.getCapacity()) {
            metered.removeRange(0, 1);
            keptCount = Math.max(0, keptCount - 1);
        }
        int interval = context.toInterval(reading.intervalStartMillis());
        metered.addReading(interval, corruptsNextReading ? IMPLAUSIBLE_WATT_HOURS : reading.energyWattHours(), reading);
        corruptsNextReading = false;
        recordedUntilInterval = interval + 1;
    }

    /** Returns the readings that no server has acknowledged. */
    public int getUnacknowledgedCount() {
        return pendingHistoryEnd - pendingHistoryStart + metered.getCount() - keptCount;
    }

    /** Returns the readings that the agent is to upload. Resends wait until all others are acknowledged. */
    public int getUploadCount() {
        int count = getUnacknowledgedCount();
        return count > 0 || resend == null ? count : resend.endInterval - resend.nextInterval;
    }

    public ReadingChunk peekReadings(int maxReadingCount) {
        if (hasPendingHistory()) {
            encodedStart = pendingHistoryStart;
            encodedWattHours = encodeHistory(encodedStart, pendingHistoryEnd, maxReadingCount, 0);
            encodedCount = context.builder.getReadingCount();
        } else if (keptCount < metered.getCount() || resend == null) {
            encodeMetered(keptCount, metered.getCount(), maxReadingCount, 0);
        } else {
            int maxCount = Math.min(maxReadingCount, resend.maxChunkLength);
            int energyOffset = resend.energyOffsetWattHours;
            encodeHistory(resend.nextInterval, Math.min(0, resend.endInterval), maxCount, energyOffset);
            encodeMetered(
                    metered.findPosition(resend.nextInterval),
                    metered.findPosition(resend.endInterval),
                    maxCount,
                    energyOffset);
        }
        return context.builder.build();
    }

    /** Handles an acknowledgement, and returns how many readings it acknowledges for the first time. */
    public int removeReadings(long firstIntervalStartMillis, int readingCount, long nowMicros) {
        int start = context.toInterval(firstIntervalStartMillis);
        if (hasPendingHistory() && start == pendingHistoryStart && readingCount <= pendingHistoryEnd - start) {
            boolean isEncoded = start == encodedStart && readingCount == encodedCount;
            long wattHours =
                    isEncoded ? encodedWattHours : sumWattHours(computeHistory(start, readingCount), readingCount);
            extendRun(start, readingCount, wattHours, false, nowMicros);
            pendingHistoryStart += readingCount;
        } else if (keptCount + readingCount <= metered.getCount() && start == metered.getInterval(keptCount)) {
            acknowledgeMetered(readingCount, nowMicros);
        } else {
            advanceResend(start + readingCount, nowMicros);
            return 0;
        }
        return readingCount;
    }

    /** Writes the acknowledgements that are not in the history yet. */
    public void logAcknowledgedReadings() {
        if (runCount > 0) {
            log.addAcknowledgedReadings(
                    runAcknowledgedMicros,
                    deviceNumber,
                    context.toStartMillis(runStart) / 1000,
                    context.intervalSeconds,
                    runCount,
                    runWattHours);
            runCount = 0;
            runWattHours = 0;
        }
    }

    /** Replaces any earlier resend. {@code untilMicros} ends {@link ReadingFault#RESEND_CONTINUOUSLY}. */
    public void injectFault(ReadingFault fault, long untilMicros) {
        int end = keptCount > 0 ? metered.getInterval(keptCount - 1) + 1 : 0;
        int start = hasPendingHistory() ? pendingHistoryEnd : oldestHistoryInterval;
        int currentStart = Math.max(start, end - UploadCredit.MAX_CURRENT_READING_COUNT);
        Resend range = switch (fault) {
            case IMPLAUSIBLE_VALUE -> {
                corruptsNextReading = true;
                yield resend;
            }
            case RESEND_ACKNOWLEDGED_HISTORY -> new Resend(start, end, Integer.MAX_VALUE, 0, 0);
            case RESEND_WITH_DIFFERENT_BATCH_BOUNDARIES -> new Resend(start, end, REBATCHED_CHUNK_LENGTH, 0, 0);
            case SAME_IDENTITY_DIFFERENT_VALUE ->
                new Resend(currentStart, end, Integer.MAX_VALUE, CONFLICT_OFFSET_WATT_HOURS, 0);
            case RESEND_CONTINUOUSLY -> new Resend(currentStart, end, Integer.MAX_VALUE, 0, untilMicros);
        };
        resend = start < end ? range : null;
    }

    private void advanceResend(int acknowledgedEnd, long nowMicros) {
        if (resend == null || acknowledgedEnd <= resend.nextInterval || acknowledgedEnd > resend.endInterval) {
            return;
        }
        if (acknowledgedEnd < resend.endInterval) {
            resend.nextInterval = acknowledgedEnd;
        } else if (nowMicros < resend.repeatUntilMicros) {
            resend.nextInterval = resend.firstInterval;
        } else {
            resend = null;
        }
    }

    private void acknowledgeMetered(int readingCount, long nowMicros) {
        for (int position = keptCount; position < keptCount + readingCount; position++) {
            int wattHours = metered.getEnergyWattHours(position);
            // A server must not count an implausible reading, so the history does not list it.
            if (wattHours != IMPLAUSIBLE_WATT_HOURS) {
                extendRun(metered.getInterval(position), 1, wattHours, metered.isCurtailed(position), nowMicros);
            }
        }
        if (context.keepsAcknowledgedReadings) {
            keptCount += readingCount;
        } else {
            metered.removeRange(0, readingCount);
        }
    }

    /** Curtailed intervals get short runs of their own, which mostly lie within an event's window. */
    private void extendRun(int start, int readingCount, long wattHours, boolean isCurtailed, long nowMicros) {
        // A result rightly discards the readings of such a meter, so the history does not list them.
        if (appliance.canReportImpossibleValues()) {
            return;
        }
        if (runCount == 0
                || start != runStart + runCount
                || isCurtailed != isRunCurtailed
                || (isCurtailed && runCount >= MAX_CURTAILED_RUN_LENGTH)) {
            logAcknowledgedReadings();
            runStart = start;
            isRunCurtailed = isCurtailed;
        }
        runCount += readingCount;
        runWattHours += wattHours;
        runAcknowledgedMicros = nowMicros;
    }

    /** Adds readings to the empty builder, and returns their energy. */
    private long encodeHistory(int start, int end, int maxCount, int energyOffsetWattHours) {
        int count = Math.min(end - start, Math.min(maxCount, ReadingChunk.MAX_READING_COUNT));
        if (count <= 0) {
            return 0;
        }
        int[] wattHours = computeHistory(start, count);
        for (int offset = 0; offset < count; offset++) {
            wattHours[offset] += energyOffsetWattHours;
        }
        context.builder.tryAdd(context.toStartMillis(start), wattHours[0], 0, 0, 0);
        return sumWattHours(wattHours, context.builder.extendRun(wattHours, 1, count));
    }

    private void encodeMetered(int fromPosition, int toPosition, int maxCount, int energyOffsetWattHours) {
        int position = fromPosition;
        while (position < toPosition
                && context.builder.getReadingCount() < maxCount
                && metered.tryEncode(position, energyOffsetWattHours, context)) {
            position++;
        }
    }

    /** Returns the context's array, which the next call overwrites. */
    private int[] computeHistory(int start, int count) {
        appliance.fillHistory(context.toStartMillis(start), context.intervalSeconds, context.historyWattHours, count);
        return context.historyWattHours;
    }

    private static long sumWattHours(int[] wattHours, int count) {
        long sum = 0;
        for (int offset = 0; offset < count; offset++) {
            sum += wattHours[offset];
        }
        return sum;
    }
}
