package io.gridshed.center.upgrade;

import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.reconciliation.CellLink;
import io.gridshed.center.reconciliation.CellLinks;
import io.gridshed.centerstate.CenterState;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.UpgradeStatus;
import io.gridshed.client.operator.UpgradeStatus.Member;
import io.gridshed.client.operator.UpgradeStatus.Site;
import io.gridshed.client.operator.UpgradeStatus.State;
import io.gridshed.registry.format.ClusterVersion;
import io.gridshed.server.auth.AuditRecorder;
import io.gridshed.server.http.Route;
import io.gridshed.server.node.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the cells' logs, and then the center's, once every member supports the newest version. */
public record UpgradeService(NodeContext context, CenterReplica replica, CellLinks links, AuditRecorder audit) {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeService.class);

    public List<Route> createRoutes() {
        return List.of(
                Route.defineRoute(
                                "GET",
                                UpgradeStatus.PATH,
                                Permission.READ_MONITORING,
                                "Read each member's release and each site's version")
                        .respondWithJson(UpgradeStatus.class, _ -> readStatus(context.config())),
                Route.defineRoute(
                                "POST",
                                UpgradeStatus.FINALIZE_PATH,
                                Permission.ADMINISTER,
                                "Begin to write the newest format, which the previous release cannot read")
                        .respondWithJson(
                                UpgradeStatus.class,
                                request ->
                                        finalizeUpgrade(request.getPrincipal().name())));
    }

    private UpgradeStatus finalizeUpgrade(String principal) {
        // The configuration then has every member that an acknowledged request has added.
        replica.awaitBarrier();
        ClusterConfig config = context.config();
        UpgradeStatus status = readStatus(config);
        if (status.state() == State.FINALIZED) {
            return status;
        }
        List<String> obstacles = listObstacles(status.sites(), status.members());
        if (!obstacles.isEmpty()) {
            throw ProblemType.REFUSED.createException(
                    "The upgrade cannot be finalized yet: " + String.join("; ", obstacles));
        }
        audit.recordAction(principal, "finalize_upgrade", Map.of("cluster_version", ClusterVersion.NEWEST));
        List<String> unconfirmedSites = links.callRegions(
                        listCells(config), link -> link.raiseClusterVersion(ClusterVersion.NEWEST))
                .unreachableRegions();
        if (!unconfirmedSites.isEmpty()) {
            throw ProblemType.OUTCOME_UNKNOWN.createException(
                    "sites=" + unconfirmedSites
                            + " have not confirmed the new version, which other sites may have. Repeat the request, and do not install the previous release.");
        }
        replica.raiseClusterVersion(ClusterVersion.NEWEST);
        LOG.info("The upgrade is finalized: cluster_version={}", ClusterVersion.NEWEST);
        return readStatus(config);
    }

    private UpgradeStatus readStatus(ClusterConfig config) {
        var survey = new MemberSurvey(config, context.channels());
        int centerVersion = replica.readCurrentState(CenterState::getClusterVersion);
        var statuses =
                links.callRegions(listCells(config), CellLink::queryStatus).byRegion();
        List<Site> sites = new ArrayList<>(List.of(new Site(ClusterConfig.CENTER, centerVersion)));
        for (String cell : listCells(config)) {
            sites.add(new Site(
                    cell,
                    Optional.ofNullable(statuses.get(cell))
                            .map(status -> Math.max(status.getClusterVersion(), ClusterVersion.PREVIOUS))
                            .orElse(null)));
        }
        List<Member> members = survey.awaitMembers();
        return new UpgradeStatus(
                selectState(centerVersion, sites, members), centerVersion, ClusterVersion.NEWEST, sites, members);
    }

    private static List<String> listCells(ClusterConfig config) {
        return config.getSiteNames().stream()
                .filter(site -> !site.equals(ClusterConfig.CENTER))
                .toList();
    }

    private static State selectState(int centerVersion, List<Site> sites, List<Member> members) {
        if (centerVersion == ClusterVersion.NEWEST) {
            return State.FINALIZED;
        }
        if (sites.stream().anyMatch(site -> Objects.equals(site.clusterVersion(), ClusterVersion.NEWEST))) {
            return State.PARTLY_FINALIZED;
        }
        return listObstacles(sites, members).isEmpty() ? State.READY_TO_FINALIZE : State.NOT_READY;
    }

    private static List<String> listObstacles(List<Site> sites, List<Member> members) {
        List<String> obstacles = new ArrayList<>();
        addObstacle(
                obstacles,
                "members=%s run an earlier release",
                members.stream()
                        .filter(member -> member.maxClusterVersion() != null
                                && member.maxClusterVersion() < ClusterVersion.NEWEST)
                        .map(Member::id));
        addObstacle(
                obstacles,
                "members=%s do not answer, so their release is unknown",
                members.stream()
                        .filter(member -> member.maxClusterVersion() == null)
                        .map(Member::id));
        addObstacle(
                obstacles,
                "sites=%s are cut off or have no quorum",
                sites.stream().filter(site -> site.clusterVersion() == null).map(Site::name));
        return obstacles;
    }

    private static void addObstacle(List<String> obstacles, String template, Stream<String> names) {
        List<String> listed = names.toList();
        if (!listed.isEmpty()) {
            obstacles.add(template.replace("%s", listed.toString()));
        }
    }
}
