package io.gridshed.simulator.fault;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.gridshed.client.config.ClusterConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code servers}, {@code from} or {@code to} argument of a step. A node must match every filter that is set.
 *
 * @param site {@code center} or a region; {@code region} is a synonym
 * @param cell one cell, such as {@code north-b}. Without it, the other filters apply to each cell of a region.
 * @param zone a zone's name, or {@link #LEADER_ZONE}
 * @param role the node's role in its site's control log when the step runs
 * @param connector a connector's name, or {@link #ALL_CONNECTORS}. Its processes are selected in place of nodes: with the role {@code
 *     leader} the first of each region, and with {@code follower} the second.
 * @param node a node identifier, such as {@code north-2}
 * @param subsetOf the {@code save_as} name of an earlier step
 */
public record ServerSelector(
        @Nullable String region,
        @Nullable String site,
        @Nullable String cell,
        @Nullable String zone,
        Role role,
        @Nullable String node,
        @Nullable String subsetOf,
        @Nullable String connector) {
    public static final String ALL_CONNECTORS = "all";

    /** Selects the zone of each site's leader when the step runs. */
    public static final String LEADER_ZONE = "leader";

    public enum Role {
        LEADER,
        /** One follower of each site. */
        FOLLOWER,
        ALL
    }

    public ServerSelector {
        checkArgument(region == null || site == null, "region=%s and site=%s exclude each other", region, site);
        checkArgument(
                connector == null || zone == null, "connector=%s and zone=%s exclude each other", connector, zone);
        site = site == null ? region : site;
        region = null;
        role = requireNonNullElse(role, Role.ALL);
    }

    /** Selects the center, all nodes, or the nodes that an earlier step saved as {@code name}. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static ServerSelector ofName(String name) {
        return switch (name) {
            case ClusterConfig.CENTER -> new ServerSelector(null, name, null, null, Role.ALL, null, null, null);
            case "all" -> new ServerSelector(null, null, null, null, Role.ALL, null, null, null);
            default -> new ServerSelector(null, null, null, null, Role.ALL, null, name, null);
        };
    }

    /** Returns the sites that {@link #site} and {@link #cell} allow. */
    public List<String> listSites(ClusterConfig config) {
        return (site == null ? config.getSiteNames() : config.resolveSites(List.of(site)))
                .stream().filter(name -> cell == null || cell.equals(name)).toList();
    }
}
