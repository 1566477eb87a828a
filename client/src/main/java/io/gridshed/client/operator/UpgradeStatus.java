package io.gridshed.client.operator;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a rolling upgrade has come.
 *
 * @param clusterVersion that of the center's log, which is raised last
 * @param newestVersion the one to which a finalization raises the cluster
 * @param sites the center, and then each cell
 * @param members every node and connector process
 */
public record UpgradeStatus(
        State state, int clusterVersion, int newestVersion, List<Site> sites, List<Member> members) {
    public static final String PATH = "/v1/upgrade";
    public static final String FINALIZE_PATH = PATH + "/finalize";

    public enum State {
        /** A member runs the previous release, or a member or a site does not answer. */
        NOT_READY,
        /** Every member supports the newest version. The previous release can still be installed again. */
        READY_TO_FINALIZE,
        /** A finalization has raised only some cells, and must be repeated. */
        PARTLY_FINALIZED,
        FINALIZED
    }

    /** @param clusterVersion absent if the site is cut off or has no quorum */
    public record Site(String name, @Nullable Integer clusterVersion) {}

    /**
     * @param release absent if the member does not answer, like {@code maxClusterVersion}
     * @param maxClusterVersion the highest that the member supports
     */
    public record Member(
            String id,
            String site,
            Role role,
            @Nullable String release,
            @Nullable Integer maxClusterVersion) {}

    public enum Role {
        VOTER,
        NON_VOTER,
        CONNECTOR
    }
}
