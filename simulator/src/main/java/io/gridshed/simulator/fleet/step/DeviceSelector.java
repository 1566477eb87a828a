package io.gridshed.simulator.fleet.step;

import static com.google.common.base.Preconditions.checkArgument;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkFraction;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.gridshed.protocol.message.DeviceType;
import org.jspecify.annotations.Nullable;

/**
 * The {@code devices} argument of a step. A device must match every filter that is set.
 *
 * @param curtailedBy an event that curtails the device when the step runs
 * @param subsetOf the {@code save_as} name of an earlier step
 * @param fraction the share of the matching devices to select
 * @param fleetFraction the number of matching devices to select, as a share of the whole fleet
 */
public record DeviceSelector(
        @Nullable String region,
        @Nullable String feeder,
        @Nullable DeviceType deviceType,
        @Nullable String curtailedBy,
        @Nullable String subsetOf,
        @Nullable Double fraction,
        @Nullable Double fleetFraction) {
    public static final DeviceSelector ALL = new DeviceSelector(null, null, null, null, null, null, null);

    public DeviceSelector {
        checkFraction("fraction", fraction);
        checkFraction("fleet_fraction", fleetFraction);
        checkArgument(
                fraction == null || fleetFraction == null,
                "fraction=%s and fleet_fraction=%s exclude each other",
                fraction,
                fleetFraction);
    }

    /** Selects the devices that an earlier step saved as {@code name}; {@code all} selects the whole fleet. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static DeviceSelector ofName(String name) {
        return name.equals("all") ? ALL : new DeviceSelector(null, null, null, null, name, null, null);
    }
}
