package io.gridshed.simulator.history;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.registry.device.DeviceIdTable;
import java.util.ArrayList;
import java.util.List;

/** Gives the devices of a history, or of one partition, dense indexes. Thread-safe. */
public final class RecordedDevices {
    private final DeviceIdTable deviceIds = new DeviceIdTable();
    private final List<String> linkClasses = new ArrayList<>();
    private final List<String> transports = new ArrayList<>();

    public RecordedDevices(HistorySource history) {
        Interner<String> interner = Interners.newStrongInterner();
        history.forEachRow(HistoryTables.DEVICES, row -> {
            int expectedIndex = deviceIds.getCount();
            if (!DeviceIdTable.isValidId(row.deviceId()) || deviceIds.addId(row.deviceId()) != expectedIndex) {
                throw new InvalidInputException(
                        "devices.csv: device_id=" + row.deviceId() + " is repeated or too long");
            }
            linkClasses.add(interner.intern(row.linkClass()));
            transports.add(interner.intern(row.transport()));
        });
    }

    public int getCount() {
        return deviceIds.getCount();
    }

    public String getLinkClass(int index) {
        return linkClasses.get(index);
    }

    public String getTransport(int index) {
        return transports.get(index);
    }

    /** Returns the index of {@code deviceId}, or throws if {@code devices.csv} lacks it. */
    public int getIndex(String deviceId) {
        int index = deviceIds.findIndex(deviceId);
        if (index == DeviceIdTable.NOT_FOUND) {
            throw new InvalidInputException("The history names device_id=" + deviceId + ", which devices.csv lacks");
        }
        return index;
    }
}
