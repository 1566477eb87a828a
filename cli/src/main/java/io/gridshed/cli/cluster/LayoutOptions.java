package io.gridshed.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.cluster.ClusterLayout;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that shape a new cluster, as a picocli mixin. */
final class LayoutOptions {
    @Option(
            names = "--base-port",
            paramLabel = "N",
            defaultValue = "7400",
            showDefaultValue = Visibility.ALWAYS,
            description = "The first port. Each node takes the next 7. 0 picks a free range.")
    private int basePort;

    @Option(
            names = "--regions",
            paramLabel = "NAME",
            split = ",",
            defaultValue = "north,south,east,west",
            showDefaultValue = Visibility.ALWAYS,
            description = "The regions.")
    private List<String> regions;

    @Option(
            names = "--cell-count",
            paramLabel = "REGION=N",
            split = ",",
            description = "Give a region N cells instead of one. A cell is for at most 2.5 million devices.")
    private Map<String, Integer> cellCounts = new LinkedHashMap<>();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The regions' IANA time zone (default without --hosts: this machine's).")
    private @Nullable ZoneId timeZone;

    @Option(
            names = "--center-nodes",
            paramLabel = "N",
            defaultValue = "3",
            showDefaultValue = Visibility.ALWAYS,
            description = "Nodes of the center.")
    private int centerNodeCount;

    @Option(
            names = "--nodes-per-region",
            paramLabel = "N",
            defaultValue = "3",
            showDefaultValue = Visibility.ALWAYS,
            description = "Voting nodes of each cell. Use 6 in production.")
    private int votersPerRegion;

    @Option(
            names = "--non-voters-per-region",
            paramLabel = "N",
            description = "Additional nodes of each cell that only serve devices.")
    private int nonVotersPerRegion;

    @Option(
            names = "--reading-interval",
            paramLabel = "SECONDS",
            defaultValue = "300",
            showDefaultValue = Visibility.ALWAYS,
            description = "The interval grid of readings. It cannot change later.")
    private int readingIntervalSeconds;

    @Option(
            names = "--hosts",
            paramLabel = "SITE=HOST,HOST,...",
            description =
                    "Put a site's voters on these hosts instead of this machine. Give it once for center and once per region; it replaces --regions and the counts of voters. A region's cells divide its hosts in order.")
    private Map<String, String> hostListBySite = new LinkedHashMap<>();

    @Option(
            names = "--non-voter-hosts",
            paramLabel = "REGION=HOST,HOST,...",
            description = "With --hosts: add a node that only serves devices on each of these hosts.")
    private Map<String, String> nonVoterHostListByRegion = new LinkedHashMap<>();

    @Option(
            names = "--zones",
            paramLabel = "NAME",
            split = ",",
            description = "The data centers, to which each site's nodes are assigned in turn. Use 3 in production.")
    private List<String> zones = new ArrayList<>();

    /** Baselines match days and hours in the regions' zone, which this machine need not share with other hosts. */
    void checkTimeZoneIsKnown() {
        Checks.checkInput(
                hostListBySite.isEmpty() || timeZone != null, "--hosts needs --time-zone, such as America/Chicago");
    }

    ClusterConfig createConfig() throws IOException {
        List<String> regionNames = hostListBySite.isEmpty()
                ? regions
                : hostListBySite.keySet().stream()
                        .filter(site -> !site.equals(ClusterConfig.CENTER))
                        .toList();
        var layout = new ClusterLayout(
                regionNames,
                requireNonNullElse(timeZone, ZoneId.systemDefault()),
                centerNodeCount,
                votersPerRegion,
                nonVotersPerRegion,
                readingIntervalSeconds,
                cellCounts);
        try {
            if (!hostListBySite.isEmpty() || !nonVoterHostListByRegion.isEmpty()) {
                Preconditions.checkArgument(
                        nonVotersPerRegion == 0, "with --hosts, name non-voters in --non-voter-hosts");
                Splitter splitter = Splitter.on(',').trimResults().omitEmptyStrings();
                return layout.createConfigOnHosts(
                                Maps.transformValues(hostListBySite, splitter::splitToList),
                                Maps.transformValues(nonVoterHostListByRegion, splitter::splitToList),
                                basePort)
                        .withZones(zones);
            }
            return layout.createLocalConfig(basePort).withZones(zones);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid cluster: " + e.getMessage(), e);
        }
    }
}
