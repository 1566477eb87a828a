package io.gridshed.simulator.report;

import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.LoggedCommand;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What each device did for one event. */
final class EventDevices {
    private final String eventId;
    private final boolean[] wasCommanded;
    private final boolean[] holdsCurtailment;
    private final short[] startCounts;
    private final BitSet hasResultRow = new BitSet();
    private final Map<Integer, Long> droppedMicrosByDevice = new HashMap<>();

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

    void recordResultRow(int device) {
        hasResultRow.set(device);
    }

    EventCounts countDevices() {
        int[] commanded = IntStream.range(0, wasCommanded.length)
                .filter(device -> wasCommanded[device])
                .toArray();
        return new EventCounts(
                commanded.length,
                (int) IntStream.of(commanded)
                        .filter(device -> !hasResultRow.get(device))
                        .count(),
                countDevicesByStartCount());
    }

    private Map<Integer, Integer> countDevicesByStartCount() {
        Map<Integer, Integer> counts = new TreeMap<>();
        for (int startCount : startCounts) {
            if (startCount > 0) {
                counts.merge(startCount, 1, Integer::sum);
            }
        }
        return counts;
    }
}
