package io.gridshed.cli.cluster;

import io.gridshed.api.cluster.ClusterLayout;
import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.format.InvalidInputException;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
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
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "The regions' IANA time zone (default: this machine's).")
    private ZoneId timeZone = ZoneId.systemDefault();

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
            description = "Voting nodes of each region. Use 5 in production.")
    private int votersPerRegion;

    @Option(
            names = "--non-voters-per-region",
            paramLabel = "N",
            description = "Additional nodes of each region that only serve devices.")
    private int nonVotersPerRegion;

    @Option(
            names = "--reading-interval",
            paramLabel = "SECONDS",
            defaultValue = "300",
            showDefaultValue = Visibility.ALWAYS,
            description = "The interval grid of readings. It cannot change later.")
    private int readingIntervalSeconds;

    ClusterConfig createConfig() throws IOException {
        var layout = new ClusterLayout(
                regions, timeZone, centerNodeCount, votersPerRegion, nonVotersPerRegion, readingIntervalSeconds);
        try {
            return basePort == 0 ? layout.createConfigOnFreePorts() : layout.createConfig(basePort);
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("Invalid cluster: " + e.getMessage(), e);
        }
    }
}
