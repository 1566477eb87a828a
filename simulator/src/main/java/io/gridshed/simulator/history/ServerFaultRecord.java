package io.gridshed.simulator.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ConnectorConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server fault, a partition, or the end of one. A flapping link has one record per transition.
 *
 * @param startedMicros when the injection began
 * @param completedMicros when it was fully in effect
 * @param action the timeline's name, such as {@code cut_server_power} or {@code heal_link}
 * @param servers the affected nodes; for a link, its {@code from} side
 * @param peers the {@code to} side of a link; otherwise empty
 * @param detail the step's {@code direction}, {@code disk} or {@code offset_s}
 */
public record ServerFaultRecord(
        @JsonProperty("started_us") long startedMicros,
        @JsonProperty("completed_us") long completedMicros,
        String action,
        List<Server> servers,
        List<Server> peers,
        @Nullable String detail) {
    /** The {@code action} that records the first time at which a restarted node reported that it was ready. */
    public static final String SERVER_READY = "server_ready";

    /** The {@code action} that records a rebuild or a restore of the site of {@code servers}. */
    public static final String REBUILD_CELL = "rebuild_cell";

    /** @param site a region's name, {@code center}, or {@code KIND@REGION} for a connector process, with a cloud's name as its kind */
    public record Server(String nodeId, String site) {
        public static Server describeProcess(ClusterConfig config, String id) {
            if (config.getNodeIds().contains(id)) {
                return new Server(id, config.getNode(id).site());
            }
            ConnectorConfig connector = ConnectorConfig.getByProcess(config.connectors(), id);
            return new Server(
                    id,
                    formatConnectorSite(
                            connector.kind().equals(ConnectorConfig.VENDOR_CLOUD_KIND)
                                    ? connector.name()
                                    : connector.kind(),
                            connector.findProcess(id).orElseThrow().region()));
        }

        public static String formatConnectorSite(String kind, String region) {
            return kind + "@" + region;
        }

        public static String parseRegion(String site) {
            return site.substring(site.indexOf('@') + 1);
        }

        public static boolean isConnectorSite(String site) {
            return site.contains("@");
        }
    }
}
