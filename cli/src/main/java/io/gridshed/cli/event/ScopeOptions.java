package io.gridshed.cli.event;

import io.gridshed.client.operator.Scope;
import io.gridshed.protocol.message.DeviceType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the devices of an event, as a picocli mixin. */
final class ScopeOptions {
    @Option(
            names = "--region",
            paramLabel = "NAME",
            split = ",",
            description = "Only these regions. The event is refused if one is cut off.")
    private @Nullable List<String> regions;

    @Option(names = "--substation", paramLabel = "NAME", description = "Only this substation. May be repeated.")
    private @Nullable List<String> substations;

    @Option(names = "--feeder", paramLabel = "NAME", description = "Only this feeder. May be repeated.")
    private @Nullable List<String> feeders;

    @Option(
            names = "--device-type",
            paramLabel = "TYPE",
            split = ",",
            description = "Only these of thermostat, water_heater, battery and ev_charger.")
    private @Nullable List<DeviceType> deviceTypes;

    @Option(
            names = "--program",
            paramLabel = "NAME",
            description = "Only the devices of this program. May be repeated.")
    private @Nullable List<String> programs;

    Scope createScope() {
        return new Scope(regions, substations, feeders, deviceTypes, programs);
    }
}
