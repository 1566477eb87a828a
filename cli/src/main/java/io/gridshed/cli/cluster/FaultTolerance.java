package io.gridshed.cli.cluster;

import io.gridshed.client.config.NodeConfig;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The further failures that a site survives.
 *
 * @param spareVoterCount the available voters beyond a majority; negative without a majority
 * @param survivesZoneLoss whether a majority remains after the loss of any one zone
 * @param survivesRestartAfterZoneLoss whether a voter can then restart without waiting for a lost one
 */
record FaultTolerance(
        int voterCount,
        int availableVoterCount,
        int spareVoterCount,
        int zoneCount,
        boolean survivesZoneLoss,
        boolean survivesRestartAfterZoneLoss) {

    static FaultTolerance computeTolerance(List<NodeConfig> voters, Predicate<NodeConfig> isAvailable) {
        List<NodeConfig> availableVoters = voters.stream().filter(isAvailable).toList();
        List<String> zones = voters.stream()
                .map(NodeConfig::zone)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        long survivorCount = zones.stream()
                .mapToLong(zone -> availableVoters.stream()
                        .filter(voter -> !zone.equals(voter.zone()))
                        .count())
                .min()
                .orElse(0);
        int majorityCount = voters.size() / 2 + 1;
        boolean survivesZoneLoss = survivorCount >= majorityCount;
        // RestartRule waits while the restarting voter and the lost ones form a majority.
        boolean allowsRestart = voters.size() - survivorCount + 1 < majorityCount;
        return new FaultTolerance(
                voters.size(),
                availableVoters.size(),
                availableVoters.size() - majorityCount,
                zones.size(),
                survivesZoneLoss,
                survivesZoneLoss && allowsRestart);
    }

    String formatSummary(String site) {
        String voters = (availableVoterCount == voterCount ? "" : availableVoterCount + " of ")
                + formatCount(voterCount, "voter");
        String zones = zoneCount == 0 ? "without zones" : "in " + formatCount(zoneCount, "zone");
        return "%s: %s %s. %s.".formatted(site, voters, zones, describeSurvivedFailures());
    }

    private String describeSurvivedFailures() {
        if (spareVoterCount <= 0) {
            return spareVoterCount < 0 ? "That is no majority" : "The loss of one stops the site";
        }
        String voterLoss = "It survives the loss of " + formatCount(spareVoterCount, "voter");
        if (!survivesZoneLoss) {
            return zoneCount == 0 ? voterLoss : voterLoss + ", but not of its largest zone";
        }
        return voterLoss + " or of any zone, " + (survivesRestartAfterZoneLoss ? "and a" : "but no")
                + " restart while that zone is down";
    }

    private static String formatCount(int count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
