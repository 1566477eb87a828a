package io.gridshed.cli.event;

import io.gridshed.cli.operator.Converters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for an event's action and the return of its load, as a picocli mixin. */
final class ShapeOptions {
    @Option(
            names = "--max-rebound-mw",
            paramLabel = "MW",
            description =
                    "The most by which the load may exceed its baseline after the end. The restore window can then last hours.")
    @Nullable
    Double maxReboundMw;

    @Option(
            names = "--max-ramp-mw-per-minute",
            paramLabel = "MW",
            description =
                    "The most load that may return in a minute, also at a cancel. The fleet's limit applies in any case.")
    @Nullable
    Double maxRampMwPerMinute;

    @Option(
            names = "--setpoint-offset-celsius",
            paramLabel = "DEGREES",
            description = "How far thermostats move their setpoint (default: as in the cluster's settings).")
    @Nullable
    Double setpointOffsetCelsius;

    @Option(
            names = "--cycling-off-percent",
            paramLabel = "PERCENT",
            description = "Thermostats keep the compressor off for this share of the time instead.")
    @Nullable
    Integer cyclingOffPercent;

    @Option(
            names = "--precool",
            paramLabel = "DURATION",
            converter = Converters.Seconds.class,
            description =
                    "The selected thermostats pre-cool, or in heating mode pre-heat, for this time before --start.")
    @Nullable
    Long precoolS;
}
