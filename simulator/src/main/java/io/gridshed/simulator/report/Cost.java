package io.gridshed.simulator.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link Report} that describe resources. A figure is null where the samples do not cover its period. */
public final class Cost {
    private Cost() {}

    /** The CPU time in about 8 s after a request, less that in the time before it, per confirmed command. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Step(
            @Nullable Double serverCoresBefore,

            @JsonProperty("server_cpu_us_per_command") @Nullable
            Double serverMicrosPerCommand,

            @JsonProperty("simulator_cpu_us_per_command") @Nullable
            Double simulatorMicrosPerCommand) {}

    /** Means over the longest period without an event, a fault or a storm. Traffic is that of running UDP devices. */
    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Idle(
            @JsonProperty("start_s") double startSeconds,
            @JsonProperty("end_s") double endSeconds,
            @Nullable Double serverCores,
            @Nullable Double simulatorCores,
            @Nullable Double datagramsPerDeviceMinute,
            @Nullable Double bytesPerDeviceMinute) {}

    @JsonInclude(JsonInclude.Include.ALWAYS)
    public record Node(
            @Nullable Double idleCores,
            @Nullable Long peakResidentBytes,
            @Nullable Long finalResidentBytes) {}
}
