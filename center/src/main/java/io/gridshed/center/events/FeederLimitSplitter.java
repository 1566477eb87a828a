package io.gridshed.center.events;

import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.CenterState;
import io.gridshed.proto.cell.FeederFractions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Divides the limit of a feeder that has devices in several regions as those devices are divided. Thread-safe. */
public final class FeederLimitSplitter {
    /** Every revision of an event has the fractions. */
    private static final int MAX_LISTED_COUNT = 500;

    /** @param outboxSequence rises with every change of a device or a limit */
    private record Split(long outboxSequence, Map<String, FeederFractions> fractionsByRegion) {}

    private final CenterReplica replica;
    private volatile Split lastSplit = new Split(-1, Map.of());

    public FeederLimitSplitter(CenterReplica replica) {
        this.replica = replica;
    }

    /** Returns the fractions by region. It scans the directory if a feeder has a limit, and the registry has changed. */
    public Map<String, FeederFractions> getFractions() {
        long sequence = replica.readState(state -> state.getOutbox().getLastSequence());
        Split split = lastSplit;
        if (split.outboxSequence() != sequence) {
            split = new Split(sequence, computeFractions());
            lastSplit = split;
        }
        return split.fractionsByRegion();
    }

    private Map<String, FeederFractions> computeFractions() {
        Set<String> feeders =
                replica.readState(state -> state.getPolicies().getFeederLimits().keySet());
        if (feeders.isEmpty()) {
            return Map.of();
        }
        Map<String, Map<String, Double>> fractionsByRegion = new TreeMap<>();
        replica.readState(CenterState::getDirectory).countFeederDevices(feeders).forEach((feeder, regions) -> {
            if (regions.elementSet().size() > 1) {
                regions.forEachEntry((region, count) -> fractionsByRegion
                        .computeIfAbsent(region, _ -> new TreeMap<>())
                        .put(feeder, (double) count / regions.size()));
            }
        });
        return Map.copyOf(Maps.transformValues(fractionsByRegion, FeederLimitSplitter::listSmallest));
    }

    /** The smallest fraction that is not listed stands for all other feeders, so that none gets more than its part. */
    private static FeederFractions listSmallest(Map<String, Double> fractions) {
        List<Map.Entry<String, Double>> sorted = fractions.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList();
        FeederFractions.Builder listed = FeederFractions.newBuilder();
        sorted.stream().limit(MAX_LISTED_COUNT).forEach(entry -> listed.putFractions(entry.getKey(), entry.getValue()));
        if (sorted.size() > MAX_LISTED_COUNT) {
            listed.putFractions("", sorted.get(MAX_LISTED_COUNT).getValue());
        }
        return listed.build();
    }
}
