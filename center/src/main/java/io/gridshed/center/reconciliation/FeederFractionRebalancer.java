package io.gridshed.center.reconciliation;

import static io.gridshed.cellstate.ReturnLimitShares.getFeederFraction;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.gridshed.center.events.FeederLimitSplitter;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.EventTable;
import io.gridshed.proto.cell.FeederFractions;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.RebalanceShares;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides the feeders' limits anew for the events that were created before a limit was imported, or a feeder's devices moved. One
 * pass lowers the fractions that fall, and a later one raises the others, once every region has confirmed.
 */
final class FeederFractionRebalancer {
    /** A fraction that is within this ratio of its due needs no revision. */
    private static final double TOLERANCE_RATIO = 1.02;

    private final CenterReplica replica;
    private final FeederLimitSplitter splitter;

    FeederFractionRebalancer(CenterReplica replica) {
        this.replica = replica;
        splitter = new FeederLimitSplitter(replica);
    }

    void rebalanceFractions() {
        for (EventRecord event : RampShareRebalancer.listRevisableEvents(replica)) {
            Map<String, FeederFractions> held = event.getFeederFractionsMap();
            Map<String, FeederFractions> due = splitter.getFractions();
            if (hasHigherFraction(held, due)) {
                reviseFractions(event, selectLowerFractions(held, due));
            } else if (hasHigherFraction(due, held)
                    && event.getSharesMap().values().stream().noneMatch(EventTable::isUndelivered)) {
                reviseFractions(event, due);
            }
        }
    }

    private void reviseFractions(EventRecord event, Map<String, FeederFractions> fractions) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId(event.getEventId())
                        .setBaseRevision(event.getRevision())
                        .setReplacesFeederFractions(true)
                        .putAllFeederFractions(fractions)));
    }

    private static boolean hasHigherFraction(Map<String, FeederFractions> first, Map<String, FeederFractions> second) {
        return second.keySet().stream()
                .anyMatch(region -> listFeeders(first, second, region).stream()
                        .anyMatch(feeder -> getFraction(first, region, feeder)
                                > TOLERANCE_RATIO * getFraction(second, region, feeder)));
    }

    private static Map<String, FeederFractions> selectLowerFractions(
            Map<String, FeederFractions> first, Map<String, FeederFractions> second) {
        return new TreeMap<>(Maps.asMap(
                Sets.union(first.keySet(), second.keySet()),
                region -> FeederFractions.newBuilder()
                        .putAllFractions(Maps.asMap(
                                listFeeders(first, second, region),
                                feeder -> Math.min(
                                        getFraction(first, region, feeder), getFraction(second, region, feeder))))
                        .build()));
    }

    private static Set<String> listFeeders(
            Map<String, FeederFractions> first, Map<String, FeederFractions> second, String region) {
        return Sets.union(
                getFractions(first, region).getFractionsMap().keySet(),
                getFractions(second, region).getFractionsMap().keySet());
    }

    private static double getFraction(Map<String, FeederFractions> byRegion, String region, String feeder) {
        return getFeederFraction(getFractions(byRegion, region), feeder);
    }

    private static FeederFractions getFractions(Map<String, FeederFractions> byRegion, String region) {
        return byRegion.getOrDefault(region, FeederFractions.getDefaultInstance());
    }
}
