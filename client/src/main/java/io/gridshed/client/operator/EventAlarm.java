package io.gridshed.client.operator;

import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.Arrays;
import java.util.List;

/** A condition of a running event that needs an operator's attention. It clears when the condition ends. */
public enum EventAlarm {
    COMMAND_LIMIT(
            DispatchAlarm.DISPATCH_ALARM_COMMAND_LIMIT,
            "commanded load is at its limit, so devices do not respond or meters are wrong. Check the load at the substations before you raise the limit"),
    UNSUSTAINABLE(
            DispatchAlarm.DISPATCH_ALARM_UNSUSTAINABLE,
            "the target will not hold to the end. Lower it to the sustainable capacity, or shorten the event"),
    OFF_TARGET(DispatchAlarm.DISPATCH_ALARM_OFF_TARGET, "the measured shed stays over 10% from the target"),
    SHED_UNKNOWN(
            DispatchAlarm.DISPATCH_ALARM_SHED_UNKNOWN, "too few devices report to measure the shed, so none is added"),
    NO_REPORTED_LOAD(
            DispatchAlarm.DISPATCH_ALARM_NO_REPORTED_LOAD,
            "a group of thermostats reports almost no load, and is not selected from"),
    DEVICES_SILENT(
            DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT,
            "many curtailed devices are silent, so their shed is not counted, and they are not replaced until their leases end"),
    DEAD_METERS(
            DispatchAlarm.DISPATCH_ALARM_DEAD_METERS,
            "many thermostats never report running while the others mostly run, so the true shed may be far above the measured one"),
    TARGET_NOT_FOLLOWED(
            DispatchAlarm.DISPATCH_ALARM_TARGET_NOT_FOLLOWED,
            "the target changes faster than devices may switch, so brief decreases are not followed, and the shed can rise only to the target less the shortfall");

    private final DispatchAlarm stored;
    private final String description;

    EventAlarm(DispatchAlarm stored, String description) {
        this.stored = stored;
        this.description = description;
    }

    public static List<EventAlarm> listAlarms(RoundMeasurement measurement) {
        return Arrays.stream(values())
                .filter(alarm -> measurement.getAlarmsList().contains(alarm.stored))
                .toList();
    }

    public String getDescription() {
        return description;
    }
}
