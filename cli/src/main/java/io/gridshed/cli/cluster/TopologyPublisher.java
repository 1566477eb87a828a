package io.gridshed.cli.cluster;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.config.Topology;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/** Changes the regions and nodes in the center's log and in the administration directory. */
public final class TopologyPublisher {
    /** Outlasts an election. A stopped cluster may be changed too, so the command must not wait for one. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

    private TopologyPublisher() {}

    /**
     * Sends {@code config} as the next version, and writes it to cluster.yaml unless the center refuses it. The file gets
     * that version only once it is committed, so that an outdated directory can never overtake the log.
     */
    public static OperationResponse publishTopology(ClusterDirectory directory, ClusterConfig config)
            throws IOException {
        Topology topology = config.getTopology().withVersion(config.topologyVersion() + 1);
        OperationResponse response;
        try (var client =
                OperatorClient.connectToSite(directory, config.getVoters(ClusterConfig.CENTER), RETRY_TIMEOUT)) {
            response = client.sendChange(
                    UUID.randomUUID().toString(),
                    ApiRequest.createRequest("PUT", Topology.PATH).withJson(topology));
        }
        Checks.checkInput(response.outcome() != Outcome.REFUSED, String.valueOf(response.detail()));
        directory.writeConfig(response.outcome() == Outcome.UNKNOWN ? config : config.withTopology(topology));
        return response;
    }

    public static String describeOutcome(OperationResponse response) {
        return switch (response.outcome()) {
            case ACKNOWLEDGED -> "Every running site has the new topology.";
            case PENDING -> "The new topology is pending in regions=" + response.pendingRegions() + ".";
            case UNKNOWN, REFUSED ->
                "The center has not confirmed the new topology. Once it runs, run 'gridshed cluster apply'.";
        };
    }
}
