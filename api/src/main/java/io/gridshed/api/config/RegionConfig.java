package io.gridshed.api.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;

/** One region. {@code holidays} count as weekend days in baselines. */
public record RegionConfig(String name, ZoneId timeZone, List<LocalDate> holidays) {
    public RegionConfig {
        ClusterConfig.checkName("name", name);
        checkArgument(!name.equals(ClusterConfig.CENTER), "a region cannot be named '%s'", name);
        checkArgument(timeZone != null, "region %s: time_zone is required", name);
        holidays = holidays == null ? List.of() : List.copyOf(holidays);
    }
}
