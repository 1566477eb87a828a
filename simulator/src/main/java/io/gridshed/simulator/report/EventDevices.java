package io.gridshed.simulator.report;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.roaringbitmap.RoaringBitmap;

/** What each device did for one event. Threads may record different devices concurrently. */
final class EventDevices {
    private final String eventId;
    private final boolean[] wasCommanded;
    private final boolean[] holdsCurtailment;
    private final short[] startCounts;
    private final Map<Integer, Long> droppedMicrosByDevice = new ConcurrentHashMap<>();

    EventDevices(String eventId, int deviceCount) {
        this.eventId = eventId;
        wasCommanded = new boolean[deviceCount];
        holdsCurtailment = new boolean[deviceCount];
        startCounts = new short[deviceCount];
    }

    void recordRound(Round round) {
        for (int device : round.addedDevices()) {
            wasCommanded[device] = true;
        }
    }

    void recordRow(int device, DeviceLogKind kind, LoggedCommand command) {
        boolean isOwn = command.eventId().equals(eventId);
        if (kind == DeviceLogKind.APPLIED) {
            holdsCurtailment[device] = isOwn && command.isCurtailment();
            wasCommanded[device] |= holdsCurtailment[device];
            if (holdsCurtailment[device]) {
                droppedMicrosByDevice.remove(device);
            }
        } else if (kind == DeviceLogKind.CURTAILMENT_STARTED && isOwn) {
            startCounts[device]++;
        }
    }

    /** Records an opt-out in a vendor's cloud, which drops the device's command, and applies no release afterwards. */
    void recordDroppedCommand(int device, long timeMicros) {
        holdsCurtailment[device] = false;
        droppedMicrosByDevice.putIfAbsent(device, timeMicros);
    }

    /** Returns when a cloud first dropped the device's command since its last curtailment, or {@link Long#MAX_VALUE}. */
    long getDroppedMicros(int device) {
        return droppedMicrosByDevice.getOrDefault(device, Long.MAX_VALUE);
    }

    /** Returns whether the last state that the device applied is a curtailment of this event. */
    boolean holdsCurtailment(int device) {
        return holdsCurtailment[device];
    }

    RoaringBitmap getCommandedDevices() {
        var commanded = new RoaringBitmap();
        for (int device = 0; device < wasCommanded.length; device++) {
            if (wasCommanded[device]) {
                commanded.add(device);
            }
        }
        return commanded;
    }

    Map<Integer, Integer> countDevicesByStartCount() {
        Map<Integer, Integer> counts = new TreeMap<>();
        for (int startCount : startCounts) {
            if (startCount > 0) {
                counts.merge(startCount, 1, Integer::sum);
            }
        }
        return counts;
    }
}
