package io.gridshed.cli.machines;

import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.simulator.history.ReferenceClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the roles of one machine share.
 *
 * @param dataDirectory has the cluster's files, the history and the samples
 */
record Machine(
        MachinePlan plan, String host, Path dataDirectory, ExchangeClient exchange, Consumer<String> progressListener) {
    /** The longest wait for any machine's part of one stage. */
    static final Duration STAGE_TIMEOUT = Duration.ofMinutes(15);

    /** Every machine learns a start time within this. */
    static final long START_DELAY_MICROS = 2_000_000;

    // The names in the exchange, in the order of a run. Each machine has its own under those that end in _BY_HOST.
    static final String PLAN_DIGEST = "plan";
    static final String CLUSTER_FILES = "cluster";
    static final String STARTED_BY_HOST = "started";
    static final String PROBE_START = "probe-start";
    static final String LINK_RATES_BY_HOST = "link-rates";

    static final String NODES_READY_BY_HOST = "nodes-ready";
    static final String CLUSTER_READY = "cluster-ready";
    static final String FLEET_READY_BY_HOST = "fleet-ready";
    static final String ALL_FLEET_READY = "all-fleet-ready";
    static final String DISKS_SAVED_BY_HOST = "disks-saved";
    static final String TIMELINE_START = "timeline-start";
    static final String TIMELINE_END = "timeline-end";
    static final String CRASHES_BY_HOST = "crashes";
    static final String SERVER_FILES_BY_HOST = "server-files";
    static final String RESULT_MANIFESTS = "result-manifests";
    static final String RESULT_ROWS_BY_HOST = "result-rows";
    static final String OPERATOR_FILES = "operator-files";
    static final String SERVER_ROWS_BY_HOST = "server-rows";
    static final String SUMMARY_BY_HOST = "summary";
    static final String EXIT_STATUS = "exit-status";
    static final String STOPPED_BY_HOST = "stopped";
    static final String FAILURE = "failure";

    boolean isCoordinator() {
        return host.equals(plan.getCoordinatorHost());
    }

    ClusterDirectory getCluster() {
        return ClusterDirectory.locateCluster(getClusterRoot());
    }

    Path getClusterRoot() {
        return dataDirectory.resolve("cluster");
    }

    Path getHistoryDirectory() {
        return dataDirectory.resolve("history");
    }

    /** Returns this machine's name in the exchange for one of the names that end in _BY_HOST. */
    String formatOwnName(String name) {
        return ExchangeClient.formatName(name, host);
    }

    /** Returns when each of {@code hosts} has put any value under {@code name}. */
    void awaitHosts(String name, List<String> hosts) throws IOException, InterruptedException {
        exchange.awaitValues(name, hosts, Boolean.class, STAGE_TIMEOUT);
    }

    /** Returns a time shortly after all {@code hosts} have put {@code readyName}. The coordinator chooses it. */
    long agreeOnStart(String startName, String readyName, List<String> hosts) throws IOException, InterruptedException {
        if (isCoordinator()) {
            awaitHosts(readyName, hosts);
            exchange.putValue(startName, ReferenceClock.getMicros() + START_DELAY_MICROS);
        }
        return exchange.awaitValue(startName, Long.class);
    }
}
