package io.gridshed.center.events;

import com.google.common.collect.Maps;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.proto.cell.FeederFractions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides the limit of a feeder that has devices in several regions as those devices are divided. Thread-safe. */
public final class FeederLimitSplitter {
    /** Every revision of an event has the fractions. */
    private static final int MAX_LISTED_COUNT = 500;

    /** What the fractions depend on. A restored snapshot has another directory. */
    private record Inputs(DeviceDirectory directory, long layoutVersion, Set<String> feeders) {}

    private record Split(Inputs inputs, Map<String, FeederFractions> fractionsByRegion) {}

    private final CenterReplica replica;
    private volatile @Nullable Split lastSplit;

    public FeederLimitSplitter(CenterReplica replica) {
        this.replica = replica;
    }

    /** Returns the fractions by region. It scans the directory if a feeder has a limit, and a device has been added or moved. */
    public Map<String, FeederFractions> getFractions() {
        Inputs inputs = replica.readState(state -> new Inputs(
                state.getDirectory(),
                state.getDirectory().getLayoutVersion(),
                state.getPolicies().getFeederLimits().keySet()));
        Split split = lastSplit;
        if (split == null || !split.inputs().equals(inputs)) {
            split = new Split(inputs, computeFractions(inputs));
            lastSplit = split;
        }
        return split.fractionsByRegion();
    }

    private static Map<String, FeederFractions> computeFractions(Inputs inputs) {
        if (inputs.feeders().isEmpty()) {
            return Map.of();
        }
        Map<String, Map<String, Double>> fractionsByRegion = new TreeMap<>();
        inputs.directory()
                .countDividedFeederDevices(inputs.feeders())
                .forEach((feeder, regions) -> regions.forEachEntry((region, count) -> fractionsByRegion
                        .computeIfAbsent(region, _ -> new TreeMap<>())
                        .put(feeder, (double) count / regions.size())));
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
