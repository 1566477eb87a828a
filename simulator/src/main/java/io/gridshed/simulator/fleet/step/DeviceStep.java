package io.gridshed.simulator.fleet.step;

import static io.gridshed.simulator.fleet.settings.SettingChecks.checkNonNegative;
import static io.gridshed.simulator.fleet.settings.SettingChecks.checkPresent;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/**
 * A timeline action that the fleet performs by itself. Jackson binds it from {@code action} and the action's arguments,
 * without the scheduling keys and without {@code save_as}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "action")
@JsonSubTypes({
    @JsonSubTypes.Type(value = DeviceStep.Disconnect.class, name = "disconnect_devices"),
    @JsonSubTypes.Type(value = DeviceStep.Reconnect.class, name = "reconnect_devices"),
    @JsonSubTypes.Type(value = DeviceStep.Reboot.class, name = "reboot_devices"),
    @JsonSubTypes.Type(value = DeviceStep.OptOutLocally.class, name = "opt_out_locally"),
    @JsonSubTypes.Type(value = DeviceStep.HoldMessages.class, name = "hold_messages"),
    @JsonSubTypes.Type(value = DeviceStep.ReleaseMessages.class, name = "release_messages"),
    @JsonSubTypes.Type(value = DeviceStep.InjectReadingFaults.class, name = "inject_reading_faults"),
    @JsonSubTypes.Type(value = DeviceStep.InterruptVendorCloud.class, name = DeviceStep.InterruptVendorCloud.ACTION),
    @JsonSubTypes.Type(value = DeviceStep.StepClock.class, name = "step_clock")
})
public sealed interface DeviceStep {
    /** A step that acts on selected devices, each at a uniform offset within {@code spreadSeconds}. */
    sealed interface OnDevices extends DeviceStep {
        DeviceSelector devices();

        default double spreadSeconds() {
            return 0;
        }
    }

    enum DisconnectMode {
        /** Datagrams vanish; the agent is not told. */
        SILENT,
        /** The router also loses its mappings, and a TCP connection is reset. */
        RESET
    }

    enum Direction {
        TO_DEVICE,
        TO_SERVER,
        BOTH
    }

    enum HoldMode {
        /** The message is delivered only at its release. */
        DELAY,
        /** The message is delivered normally, and again at its release. */
        DUPLICATE
    }

    enum ReleaseOrder {
        ORIGINAL,
        REVERSE,
        SHUFFLED
    }

    enum ReadingFault {
        RESEND_WITH_DIFFERENT_BATCH_BOUNDARIES,
        SAME_IDENTITY_DIFFERENT_VALUE,
        IMPLAUSIBLE_VALUE,
        RESEND_CONTINUOUSLY,
        RESEND_ACKNOWLEDGED_HISTORY
    }

    /**
     * @param backlogHours hours of additional readings that each device then holds in its buffer
     * @param downtimeSeconds time until the link returns; 0 to wait for {@link Reconnect}
     */
    record Disconnect(
            DeviceSelector devices,
            DisconnectMode mode,
            @JsonProperty("backlog_h") double backlogHours,
            @JsonProperty("spread_s") double spreadSeconds,
            @JsonProperty("downtime_s") double downtimeSeconds)
            implements OnDevices {
        public Disconnect {
            checkPresent("devices", devices);
            mode = requireNonNullElse(mode, DisconnectMode.SILENT);
            checkNonNegative("backlog_h", backlogHours);
            checkNonNegative("spread_s", spreadSeconds);
            checkNonNegative("downtime_s", downtimeSeconds);
        }
    }

    record Reconnect(
            DeviceSelector devices,
            @JsonProperty("backlog_h") double backlogHours,
            @JsonProperty("spread_s") double spreadSeconds)
            implements OnDevices {
        public Reconnect {
            checkPresent("devices", devices);
            checkNonNegative("backlog_h", backlogHours);
            checkNonNegative("spread_s", spreadSeconds);
        }
    }

    record Reboot(
            DeviceSelector devices,
            DisconnectMode mode,
            @JsonProperty("spread_s") double spreadSeconds,
            @JsonProperty("downtime_s") double downtimeSeconds)
            implements OnDevices {
        public Reboot {
            checkPresent("devices", devices);
            mode = requireNonNullElse(mode, DisconnectMode.SILENT);
            checkNonNegative("spread_s", spreadSeconds);
            checkNonNegative("downtime_s", downtimeSeconds);
        }
    }

    /** @param durationSeconds time until the resident opts in again; 0 for never */
    record OptOutLocally(
            DeviceSelector devices,
            @JsonProperty("spread_s") double spreadSeconds,
            @JsonProperty("duration_s") double durationSeconds)
            implements OnDevices {
        public OptOutLocally {
            checkPresent("devices", devices);
            checkNonNegative("spread_s", spreadSeconds);
            checkNonNegative("duration_s", durationSeconds);
        }
    }

    /** @param durationSeconds how long messages are captured; 0 to capture until {@link ReleaseMessages} */
    record HoldMessages(
            DeviceSelector devices,
            Direction direction,
            HoldMode mode,
            @JsonProperty("duration_s") double durationSeconds)
            implements OnDevices {
        public HoldMessages {
            checkPresent("devices", devices);
            direction = requireNonNullElse(direction, Direction.BOTH);
            mode = requireNonNullElse(mode, HoldMode.DELAY);
            checkNonNegative("duration_s", durationSeconds);
        }
    }

    /** @param messages the {@code save_as} name of a {@link HoldMessages} step */
    record ReleaseMessages(String messages, ReleaseOrder order) implements DeviceStep {
        public ReleaseMessages {
            checkPresent("messages", messages);
            order = requireNonNullElse(order, ReleaseOrder.ORIGINAL);
        }
    }

    /** @param durationSeconds how long {@code resend_continuously} lasts; 0 for the rest of the run */
    record InjectReadingFaults(
            DeviceSelector devices,
            ReadingFault fault,
            @JsonProperty("spread_s") double spreadSeconds,
            @JsonProperty("duration_s") double durationSeconds)
            implements OnDevices {
        public InjectReadingFaults {
            checkPresent("devices", devices);
            checkPresent("fault", fault);
            checkNonNegative("spread_s", spreadSeconds);
            checkNonNegative("duration_s", durationSeconds);
        }
    }

    /** @param name that of an item of {@code fleet.vendor_clouds} */
    record InterruptVendorCloud(
            String name, @JsonProperty("duration_s") double durationSeconds) implements DeviceStep {
        public static final String ACTION = "interrupt_vendor_cloud";

        public InterruptVendorCloud {
            checkPresent("name", name);
            checkNonNegative("duration_s", durationSeconds);
        }
    }

    record StepClock(
            DeviceSelector devices,
            @JsonProperty("offset_s") double offsetSeconds) implements OnDevices {
        public StepClock {
            checkPresent("devices", devices);
        }
    }
}
