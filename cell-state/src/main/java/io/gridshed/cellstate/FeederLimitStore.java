package io.gridshed.cellstate;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.gridshed.proto.cell.FeederLimits;
import io.gridshed.proto.cell.SnapshotPart;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The rebound limit of each feeder that has one, in watts. One thread writes; any thread reads. */
public final class FeederLimitStore {
    private static final int PART_SIZE = 5000;

    private volatile ImmutableSortedMap<String, Long> limits = ImmutableSortedMap.of();

    public ImmutableSortedMap<String, Long> getLimits() {
        return limits;
    }

    public void putLimits(FeederLimits changes) {
        var merged = new TreeMap<String, Long>(limits);
        merged.putAll(changes.getMaxReboundWattsMap());
        merged.values().removeIf(watts -> watts <= 0);
        limits = ImmutableSortedMap.copyOfSorted(merged);
    }

    /** Divides {@code limits} into messages of bounded size. */
    public static List<FeederLimits> splitLimits(Map<String, Long> limits) {
        return Streams.stream(Iterables.partition(limits.entrySet(), PART_SIZE))
                .map(part -> FeederLimits.newBuilder()
                        .putAllMaxReboundWatts(ImmutableMap.copyOf(part))
                        .build())
                .toList();
    }

    Stream<SnapshotPart> captureParts() {
        return splitLimits(limits).stream()
                .map(part -> SnapshotPart.newBuilder().setFeederLimits(part).build());
    }
}
