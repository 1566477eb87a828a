package io.gridshed.simulator.fleet;

import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a fleet process runs.
 *
 * @param credentialsFile the output of {@code device credentials}
 * @param certificateAuthorityFile the cluster's CA certificate in PEM, which MQTT devices trust
 * @param history receives the fleet's files; the caller closes it after the fleet
 * @param threadCount the number of event loops; 0 to choose from the device count and the processor count
 * @param keepsAcknowledgedReadings whether {@code inject_reading_faults} can resend readings of the run as well as
 *     history; it costs 24 bytes per reading
 * @param connectors those of the cluster
 */
public record FleetOptions(
        Population population,
        Shard shard,
        Path credentialsFile,
        @Nullable Path certificateAuthorityFile,
        HistoryWriter history,
        int threadCount,
        boolean keepsAcknowledgedReadings,
        List<ConnectorConfig> connectors) {
    /** Options for a timeline without reading faults, on a cluster without connectors. */
    public FleetOptions(
            Population population,
            Shard shard,
            Path credentialsFile,
            @Nullable Path certificateAuthorityFile,
            HistoryWriter history,
            int threadCount) {
        this(population, shard, credentialsFile, certificateAuthorityFile, history, threadCount, false, List.of());
    }

    public FleetPartitions createPartitions() {
        return new FleetPartitions(population, shard.count());
    }
}
