package io.gridshed.migration.v4.device;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The kinds of controllable appliance. Ordinals are stored, so new constants go last. */
public enum DeviceTypeV4 {
    THERMOSTAT,
    WATER_HEATER,
    BATTERY,
    EV_CHARGER;

    /** All constants, indexed by ordinal. */
    public static final List<DeviceTypeV4> ALL = List.of(values());

    private final String externalName = name().toLowerCase(Locale.ROOT);

    /** Returns the name used in files and APIs, such as {@code water_heater}. */
    public String getExternalName() {
        return externalName;
    }

    /** Finds a type by its external name, ignoring case and treating a space or hyphen as an underscore. */
    public static Optional<DeviceTypeV4> findByName(String name) {
        String normalized = name.strip().replace(' ', '_').replace('-', '_');
        for (DeviceTypeV4 type : ALL) {
            if (type.externalName.equalsIgnoreCase(normalized)) {
                return Optional.of(type);
            }
        }
        return Optional.empty();
    }
}
