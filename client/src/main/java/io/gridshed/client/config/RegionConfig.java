package io.gridshed.client.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/** One region. {@code holidays} count as weekend days in baselines. */
public record RegionConfig(String name, ZoneId timeZone, List<LocalDate> holidays) {
    public RegionConfig {
        checkRegionName("name", name);
        checkArgument(timeZone != null, "region %s: time_zone is required", name);
        holidays = holidays == null ? List.of() : List.copyOf(holidays);
    }

    /** Throws an {@link IllegalArgumentException} that names {@code key} unless a region can have {@code name}. */
    public static void checkRegionName(String key, String name) {
        ClusterConfig.checkName(key, name);
        checkArgument(!name.equals(ClusterConfig.CENTER), "a region cannot be named '%s'", name);
    }
}
