package io.gridshed.simulator.fleet.truth;

import com.google.common.collect.Maps;
import io.gridshed.simulator.fleet.EventTruth;
import io.gridshed.simulator.history.TruthRecord;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The true shed of one event's devices in one region and one event loop. Not thread-safe. */
public final class ShedLedger {
    private final Set<String> finishedEventIds;
    private final String eventId;
    private final String region;
    private final long startSeconds;
    private final DoubleArrayList wattHoursBySecond = new DoubleArrayList();
    private final Map<String, DoubleArrayList> reboundByEarlierEventId = new HashMap<>();
    private long addedCount;
    private int curtailedCount;
    private double shedWatts;

    /**
     * @param startMillis no energy is added before this time
     * @param finishedEventIds the events whose rebound is part of the live shed. A report decides this from the requests.
     */
    ShedLedger(String eventId, String region, long startMillis, Set<String> finishedEventIds) {
        this.finishedEventIds = finishedEventIds;
        this.eventId = eventId;
        this.region = region;
        startSeconds = Math.floorDiv(startMillis, 1000);
    }

    public String getEventId() {
        return eventId;
    }

    boolean followsEvent(String earlierEventId) {
        return finishedEventIds.contains(earlierEventId);
    }

    /** Spreads {@code wattHours} evenly over the time from {@code fromMillis} to the later {@code toMillis}. */
    public void addEnergy(long fromMillis, long toMillis, double wattHours) {
        spreadEnergy(wattHoursBySecond, fromMillis, toMillis, wattHours);
    }

    void addEarlierRebound(String earlierEventId, long fromMillis, long toMillis, double wattHours) {
        spreadEnergy(
                reboundByEarlierEventId.computeIfAbsent(earlierEventId, _ -> new DoubleArrayList()),
                fromMillis,
                toMillis,
                wattHours);
    }

    private void spreadEnergy(DoubleArrayList series, long fromMillis, long toMillis, double wattHours) {
        int endIndex = (int) (Math.ceilDiv(toMillis, 1000) - startSeconds);
        if (endIndex > series.size()) {
            series.size(endIndex);
        }
        double[] bins = series.elements();
        double wattHoursPerMillisecond = wattHours / (double) (toMillis - fromMillis);
        for (int index = (int) (fromMillis / 1000 - startSeconds); index < endIndex; index++) {
            long binMillis = (startSeconds + index) * 1000;
            long overlapMillis = Math.min(toMillis, binMillis + 1000) - Math.max(fromMillis, binMillis);
            bins[index] += wattHoursPerMillisecond * (double) overlapMillis;
        }
    }

    public void addPower(double differenceWatts) {
        shedWatts += differenceWatts;
    }

    public void addCurtailedCount(int difference) {
        curtailedCount += difference;
    }

    public void incrementAddedCount() {
        addedCount++;
    }

    public EventTruth getTruth() {
        return new EventTruth(addedCount, curtailedCount, shedWatts);
    }

    public TruthRecord toRecord() {
        return new TruthRecord(
                eventId,
                region,
                startSeconds,
                wattHoursBySecond.toDoubleArray(),
                Map.copyOf(Maps.transformValues(reboundByEarlierEventId, series -> series.toDoubleArray())));
    }
}
