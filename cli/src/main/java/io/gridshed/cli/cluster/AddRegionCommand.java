package io.gridshed.cli.cluster;

import io.gridshed.client.config.CellMap;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.RegionConfig;
import io.gridshed.files.format.Checks;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gridshed region add}. */
@Command(
        name = "add",
        description = "Add a region to the running cluster, with its nodes' certificates and empty logs.")
public final class AddRegionCommand extends NewCellCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
            names = "--cell-count",
            paramLabel = "N",
            description = "Its cells, which divide --hosts in order (default: 1).")
    private int cellCount = 1;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Its IANA time zone (default without --hosts: that of the first region).")
    private @Nullable ZoneId timeZone;

    @Override
    ClusterConfig addCells(ClusterDirectory directory, ClusterConfig config) {
        Checks.checkInput(!config.getCellMap().listRegions().contains(name), "region=" + name + " exists");
        Checks.checkInput(!hasHosts() || timeZone != null, "--hosts needs --time-zone, such as America/Chicago");
        RegionConfig firstRegion = config.regions().getFirst();
        var region = new RegionConfig(
                name, Objects.requireNonNullElse(timeZone, firstRegion.timeZone()), firstRegion.holidays());
        return appendCells(
                config,
                Stream.concat(config.regions().stream(), Stream.of(region)).toList(),
                CellMap.createCells(List.of(name), Map.of(name, cellCount)),
                config.getCellNames().getFirst());
    }
}
