package io.gridshed.simulator.check;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.gridshed.client.format.InvalidInputException;
import io.gridshed.core.device.DeviceIdTable;
import io.gridshed.simulator.history.HistorySource;
import io.gridshed.simulator.history.HistoryTables;
import io.gridshed.simulator.history.OperatorRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The enrolled devices under dense indexes. Immutable after construction. */
final class DeviceFacts {
    /**
     * Shared by all devices with equal attributes.
     *
     * @param regions the device's first region, and every region to which it may have been moved
     * @param firstMoveMicros when its first move was sent, or {@link RunFacts#NEVER}
     */
    record Attributes(
            List<String> regions, long firstMoveMicros, String feeder, boolean isExempt, boolean isOptedOut) {}

    private final DeviceIdTable deviceIds = new DeviceIdTable();
    private final List<Attributes> attributes = new ArrayList<>();

    DeviceFacts(HistorySource source, List<OperatorRecord> attempts) {
        Interner<Attributes> interner = Interners.newStrongInterner();
        source.forEachRow(
                HistoryTables.DEVICES,
                row -> addDevice(
                        row.deviceId(),
                        interner.intern(new Attributes(
                                List.of(row.region()),
                                RunFacts.NEVER,
                                row.feeder(),
                                row.isExempt(),
                                row.isOptedOut()))));
        if (attributes.isEmpty()) {
            throw new InvalidInputException("devices.csv is missing or has no rows");
        }
        for (OperatorRecord attempt : attempts) {
            String destination = attempt.destinationRegion();
            if (destination == null || attempt.outcome() == OperatorRecord.Outcome.REFUSED) {
                continue;
            }
            for (String deviceId : attempt.deviceIds()) {
                int device = getIndex(deviceId);
                Attributes old = attributes.get(device);
                List<String> regions = Stream.concat(old.regions().stream(), Stream.of(destination))
                        .distinct()
                        .toList();
                attributes.set(
                        device,
                        interner.intern(new Attributes(
                                regions,
                                Math.min(old.firstMoveMicros(), attempt.sentMicros()),
                                old.feeder(),
                                old.isExempt(),
                                old.isOptedOut())));
            }
        }
    }

    private synchronized void addDevice(String deviceId, Attributes deviceAttributes) {
        if (!DeviceIdTable.isValidId(deviceId) || deviceIds.addId(deviceId) != attributes.size()) {
            throw new InvalidInputException("devices.csv: device_id=" + deviceId + " is repeated or invalid");
        }
        attributes.add(deviceAttributes);
    }

    int getCount() {
        return attributes.size();
    }

    int getIndex(String deviceId) {
        int index = deviceIds.findIndex(deviceId);
        if (index == DeviceIdTable.NOT_FOUND) {
            throw new InvalidInputException(
                    "The history names device_id=" + deviceId + ", which is not in devices.csv");
        }
        return index;
    }

    String getDeviceId(int device) {
        return deviceIds.getId(device);
    }

    Attributes getAttributes(int device) {
        return attributes.get(device);
    }

    List<String> getRegions(int device) {
        return attributes.get(device).regions();
    }
}
