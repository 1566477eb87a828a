package io.gridshed.cli.event;

import io.gridshed.cli.operator.Converters;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.client.operator.EventRequest;
import io.gridshed.client.operator.Scope;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a new event, as a picocli mixin. */
final class EventOptions {
    @Option(names = "--target-mw", paramLabel = "MW", description = "The load to shed. Give this or --steps.")
    private @Nullable Double targetMw;

    @Option(names = "--steps", paramLabel = "FILE", description = StepFile.DESCRIPTION)
    private @Nullable Path stepsFile;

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
            description =
                    "Devices return over this time after the end (default: a tenth of the event, 20m at most, or what the limits need).")
    private @Nullable Long restoreWindowS;

    @Option(
            names = "--ramp-in",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description = "The shed rises over this time before --start.")
    private @Nullable Long rampInS;

    @Mixin
    private ScopeOptions scopeOptions = new ScopeOptions();

    @Mixin
    private ShapeOptions shape = new ShapeOptions();

    @Option(
            names = "--priority",
            paramLabel = "N",
            description = "0 to 100. An event displaces those of a lower priority (default: 50).")
    private @Nullable Integer priority;

    EventRequest createRequest(
            LocalTimes clusterTimes, @Nullable String eventId, @Nullable String name, boolean isConfirmed)
            throws IOException {
        Checks.checkInput((targetMw == null) != (stepsFile == null), "Give exactly one of --target-mw and --steps");
        Checks.checkInput(start == null || stepsFile == null, "Give --steps without --start");
        Scope scope = scopeOptions.createScope();
        LocalTimes times = clusterTimes.selectRegions(scope.regions());
        List<TargetStep> steps = stepsFile == null ? null : StepFile.readSteps(stepsFile, times, null);
        Checks.checkInput(
                end == null ? durationS != null || TargetStep.findEnd(steps).isPresent() : durationS == null,
                "Give exactly one of --end and --duration");
        Instant startTime = times.parseTime("--start", start);
        Instant endTime = times.parseTime(
                "--end", end, steps == null ? startTime : steps.getLast().start());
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
                isConfirmed,
                /* expectedRegions= */ null,
                steps,
                shape.maxReboundMw,
                shape.maxRampMwPerMinute,
                shape.setpointOffsetCelsius,
                shape.cyclingOffPercent,
                shape.precoolS);
    }
}
