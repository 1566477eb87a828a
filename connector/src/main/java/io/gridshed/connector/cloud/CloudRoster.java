package io.gridshed.connector.cloud;

import io.gridshed.connector.cloud.VendorApi.DeviceState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The devices of the vendor and of the cell, by identifier, and their units. Not thread-safe. */
final class CloudRoster {
    private final Map<String, CloudDevice> devices = new HashMap<>();
    private final Map<String, CommandUnit> unitsByDeviceId = new HashMap<>();
    private final Map<String, CommandUnit> unitsByGroupId = new HashMap<>();

    CloudDevice getDevice(String deviceId) {
        return devices.computeIfAbsent(deviceId, _ -> new CloudDevice());
    }

    /** A group appears once for each member. */
    Collection<CommandUnit> getUnits() {
        return unitsByDeviceId.values();
    }

    /** Returns nothing until the vendor has listed the device. */
    Optional<CommandUnit> findUnit(String deviceId) {
        return Optional.ofNullable(unitsByDeviceId.get(deviceId));
    }

    /** Returns the units that {@code state} affects: the device's, and the one that it has left. */
    List<CommandUnit> updateState(DeviceState state) {
        CloudDevice device = getDevice(state.deviceId());
        DeviceState previous = device.state;
        CommandUnit previousUnit = unitsByDeviceId.get(state.deviceId());
        device.state = state;
        if (state.isOptedOut() != null) {
            device.isOptedOut = state.isOptedOut();
        }
        device.isStateStale = false;
        if (previous != null && previousUnit != null && Objects.equals(previous.groupId(), state.groupId())) {
            return List.of(previousUnit);
        }
        CommandUnit unit = state.groupId() == null
                ? new CommandUnit(state.deviceId(), false)
                : unitsByGroupId.computeIfAbsent(state.groupId(), groupId -> new CommandUnit(groupId, true));
        unit.members.add(device);
        unitsByDeviceId.put(state.deviceId(), unit);
        if (previousUnit == null) {
            return List.of(unit);
        }
        previousUnit.members.remove(device);
        return List.of(previousUnit, unit);
    }
}
