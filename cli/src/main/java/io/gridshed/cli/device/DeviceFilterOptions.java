package io.gridshed.cli.device;

import io.gridshed.client.operator.ApiRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The devices that a list or an export covers, as a picocli mixin. */
final class DeviceFilterOptions {
    @Option(names = "--region", paramLabel = "NAME", description = "Only the devices of this region.")
    private @Nullable String region;

    @Option(names = "--substation", paramLabel = "NAME", description = "Only the devices of this substation.")
    private @Nullable String substation;

    @Option(names = "--feeder", paramLabel = "NAME", description = "Only the devices of this feeder.")
    private @Nullable String feeder;

    @Option(names = "--search", paramLabel = "TEXT", description = "Part of a device_id or home_id.")
    private @Nullable String search;

    @Option(names = "--cell", paramLabel = "CELL", description = "With --site: only the devices of this cell.")
    private @Nullable String cell;

    ApiRequest addFilters(ApiRequest request) {
        return request.withQuery("region", region)
                .withQuery("cell", cell)
                .withQuery("substation", substation)
                .withQuery("feeder", feeder)
                .withQuery("search", search);
    }
}
