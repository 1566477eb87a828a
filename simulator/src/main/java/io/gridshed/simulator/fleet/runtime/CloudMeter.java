package io.gridshed.simulator.fleet.runtime;

import io.gridshed.connector.cloud.VendorApi.UsageSeries;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.simulator.fleet.readings.ReadingContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** The intervals that a vendor's cloud has of one device. A query from a later time acknowledges the earlier ones. */
final class CloudMeter {
    private final SimulatedDevice device;
    private final String deviceId;
    private final ReadingContext grid;
    private final int historyCount;

    // Both start at the origin.
    private final IntArrayList wattHours = new IntArrayList();
    private final IntArrayList curtailedSeconds = new IntArrayList();

    private long totalWattHours;
    private long curtailedMillis;
    private long curtailedSinceMillis = Long.MAX_VALUE;
    private int uploadedCount;
    private int acknowledgedCount;

    CloudMeter(SimulatedDevice device, String deviceId, double historyHours) {
        this.device = device;
        this.deviceId = deviceId;
        grid = device.context.readings();
        historyCount = Math.max(1, grid.countIntervals(historyHours));
    }

    void meterIntervals() {
        while (device.hasMeter() && wattHours.size() < grid.toInterval(getNowMillis())) {
            long endMillis = grid.toStartMillis(wattHours.size() + 1);
            device.meter.advanceTo(endMillis);
            long endWattHours = Math.round(device.meter.getAppliance().getReportedWattHours());
            wattHours.add((int) (endWattHours - totalWattHours));
            totalWattHours = endWattHours;
            countCurtailedTime(endMillis);
            curtailedSeconds.add((int) (curtailedMillis / 1000));
            curtailedMillis = 0;
        }
        uploadedCount = device.isLinkUp() ? wattHours.size() : uploadedCount;
    }

    void setCurtailing(boolean isCurtailing) {
        meterIntervals();
        countCurtailedTime(getNowMillis());
        curtailedSinceMillis = isCurtailing ? getNowMillis() : Long.MAX_VALUE;
    }

    UsageSeries readUsage(long fromMillis, long untilMillis) {
        meterIntervals();
        device.onSyncCompleted(device.getDeviceMillis());
        int end = Math.min(uploadedCount, grid.toInterval(untilMillis));
        int start = Math.min(end, Math.max(grid.toInterval(fromMillis), -historyCount));
        acknowledgeIntervals(start);
        var history = new int[Math.max(0, Math.min(0, end) - start)];
        int intervalSeconds = (int) ((grid.toStartMillis(1) - grid.toStartMillis(0)) / 1000);
        device.meter.getAppliance().fillHistory(grid.toStartMillis(start), intervalSeconds, history, history.length);
        var energy = IntArrayList.wrap(history);
        var curtailed = IntArrayList.wrap(new int[history.length]);
        energy.addAll(wattHours.subList(Math.max(0, start), Math.max(0, end)));
        curtailed.addAll(curtailedSeconds.subList(Math.max(0, start), Math.max(0, end)));
        return new UsageSeries(
                deviceId,
                grid.toStartMillis(start),
                new ArrayList<@Nullable Integer>(energy),
                new ArrayList<@Nullable Integer>(curtailed));
    }

    private void acknowledgeIntervals(int end) {
        for (; acknowledgedCount < end; acknowledgedCount++) {
            long startMillis = grid.toStartMillis(acknowledgedCount);
            device.appendReading(new Reading(
                    startMillis,
                    wattHours.getInt(acknowledgedCount),
                    curtailedSeconds.getInt(acknowledgedCount),
                    SequenceNumber.ZERO));
            device.removeReadings(startMillis, 1);
        }
    }

    private void countCurtailedTime(long untilMillis) {
        if (curtailedSinceMillis < untilMillis) {
            curtailedMillis += untilMillis - curtailedSinceMillis;
            curtailedSinceMillis = untilMillis;
        }
    }

    private long getNowMillis() {
        return device.context.loop().getNowMillis();
    }
}
