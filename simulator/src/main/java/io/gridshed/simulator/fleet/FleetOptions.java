package io.gridshed.simulator.fleet;

import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.HistoryWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a fleet process runs.
 *
 * @param credentialsFile the output of {@code device credentials}
 * @param certificateAuthorityFile the cluster's CA certificate in PEM, which MQTT devices trust
 * @param history receives the fleet's files; the caller closes it after the fleet
 * @param threadCount the number of event loops; 0 to choose from the device count and the processor count
 */
public record FleetOptions(
        Population population,
        Shard shard,
        Path credentialsFile,
        @Nullable Path certificateAuthorityFile,
        HistoryWriter history,
        int threadCount) {}
