package io.gridshed.client.operator;

import io.gridshed.registry.format.EnumNames;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's power at one time. See docs/reference/telemetry.md.
 *
 * @param time a multiple of {@link #INTERVAL}, and so the same on every center node
 */
public record TelemetrySample(Instant time, Figures total, List<RegionSample> regions) {
    public static final String STREAM_PATH = "/v1/telemetry/stream";
    public static final String MEDIA_TYPE = "text/event-stream";
    public static final Duration INTERVAL = Duration.ofSeconds(2);

    /** From the best to the worst. */
    public enum Quality {
        GOOD,
        UNCERTAIN,
        BAD;

        @Override
        public String toString() {
            return EnumNames.formatConstant(this);
        }
    }

    /**
     * @param mw null if, and only if, the quality is bad
     * @param ageMs the time since the figure was computed; null if it never was
     */
    public record Figure(@Nullable Double mw, @Nullable Long ageMs, Quality quality) {}

    public record Figures(Figure load, Figure shed, Figure available) {}

    /** @param reportingFraction the share of the region's devices whose power is in the load */
    public record RegionSample(
            String region, boolean isConnected, @Nullable Double reportingFraction, Figures figures) {}
}
