package io.gridshed.api.cluster;

import io.gridshed.api.config.ClusterConfig;
import io.gridshed.api.config.NodeConfig;
import io.gridshed.api.config.NodePort;
import io.gridshed.api.config.RegionConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The shape of a cluster on one machine, from which its configuration follows. Nodes are named {@code SITE-1},
 * {@code SITE-2} and so on, and listen on the loopback address.
 */
public record ClusterLayout(
        List<String> regions,
        ZoneId timeZone,
        int centerNodeCount,
        int votersPerRegion,
        int nonVotersPerRegion,
        int readingIntervalS) {
    public static final String LOOPBACK_ADDRESS = "127.0.0.1";

    // Below the usual ephemeral ranges, so that an outgoing connection cannot take a port while its node restarts.
    private static final int MIN_RANDOM_PORT = 10_000;
    private static final int MAX_RANDOM_PORT = 16_000;
    private static final int MAX_PORT_ATTEMPTS = 100;

    public ClusterConfig createConfig(int basePort) {
        List<NodeConfig> nodes = new ArrayList<>();
        addNodes(nodes, ClusterConfig.CENTER, centerNodeCount, 0, basePort);
        for (String region : regions) {
            addNodes(nodes, region, votersPerRegion, nonVotersPerRegion, basePort);
        }
        List<RegionConfig> regionConfigs = regions.stream()
                .map(name -> new RegionConfig(name, timeZone, List.of()))
                .toList();
        return new ClusterConfig(ClusterConfig.FORMAT_VERSION, readingIntervalS, regionConfigs, nodes, Map.of());
    }

    /** Returns a configuration on a random range of ports that are free now. */
    public ClusterConfig createConfigOnFreePorts() throws IOException {
        int portCount = (centerNodeCount + regions.size() * (votersPerRegion + nonVotersPerRegion)) * NodePort.COUNT;
        for (int attempt = 0; attempt < MAX_PORT_ATTEMPTS; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, MAX_RANDOM_PORT - portCount);
            if (IntStream.range(basePort, basePort + portCount).allMatch(ClusterLayout::isPortFree)) {
                return createConfig(basePort);
            }
        }
        throw new IOException("Found no range of %d free ports between %d and %d"
                .formatted(portCount, MIN_RANDOM_PORT, MAX_RANDOM_PORT));
    }

    private static void addNodes(List<NodeConfig> nodes, String site, int voterCount, int nonVoterCount, int basePort) {
        for (int number = 1; number <= voterCount + nonVoterCount; number++) {
            nodes.add(new NodeConfig(
                    site + "-" + number,
                    site,
                    number <= voterCount ? NodeConfig.Role.VOTER : NodeConfig.Role.NON_VOTER,
                    LOOPBACK_ADDRESS,
                    LOOPBACK_ADDRESS,
                    LOOPBACK_ADDRESS,
                    basePort + nodes.size() * NodePort.COUNT));
        }
    }

    private static boolean isPortFree(int port) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var _ = new ServerSocket(port, 1, loopback);
                var _ = new DatagramSocket(port, loopback)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
