package io.gridshed.cli.event;

import io.gridshed.cli.operator.Converters;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.protocol.message.DeviceType;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new event, as a picocli mixin. */
final class EventOptions {
    @Option(names = "--target-mw", required = true, paramLabel = "MW", description = "The load to shed.")
    private double targetMw;

    @Option(
            names = "--start",
            paramLabel = "TIME",
            description =
                    "When the target must hold, in the region's time: 17:00 or '2026-07-01 17:00' (default: now).")
    private @Nullable String start;

    @Option(
            names = "--end",
            paramLabel = "TIME",
            description = "When the event ends; without a date, on that of the start. Give this or --duration.")
    private @Nullable String end;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description = "The time from the start to the end, such as 90m.")
    private @Nullable Long durationS;

    @Option(
            names = "--restore-window",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description = "Devices return over this time after the end (default: a tenth of the event, 20m at most).")
    private @Nullable Long restoreWindowS;

    @Option(
            names = "--ramp-in",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description = "The shed rises over this time before --start.")
    private @Nullable Long rampInS;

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
            names = "--priority",
            paramLabel = "N",
            description = "0 to 100. An event displaces those of a lower priority (default: 50).")
    private @Nullable Integer priority;

    EventRequest createRequest(
            LocalTimes clusterTimes, @Nullable String eventId, @Nullable String name, boolean isConfirmed) {
        Checks.checkInput((end == null) != (durationS == null), "Give exactly one of --end and --duration");
        LocalTimes times = clusterTimes.selectRegions(regions);
        Instant startTime = times.parseTime("--start", start);
        Instant endTime = times.parseTime("--end", end, startTime);
        var scope = new Scope(regions, substations, feeders, deviceTypes);
        return new EventRequest(
                eventId,
                name,
                scope,
                targetMw,
                startTime,
                endTime,
                durationS,
                restoreWindowS,
                rampInS,
                priority,
                isConfirmed);
    }
}
