package io.gridshed.simulator.fleet.step;

import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.random.RandomStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves selectors to sets of device numbers. A fraction is a probability per device, drawn from the step's seed, so
 * that shards agree without communicating. Thread-safe.
 */
public final class DeviceSelections {
    private final Population population;
    private final BitSet shardDevices;
    private final Function<String, BitSet> curtailedDevicesFinder;
    private final Map<String, BitSet> savedSelections = new HashMap<>();
    private final Map<Integer, String> movedRegions = new HashMap<>();

    /**
     * @param shardDevices the devices to select from, permanently offline ones included
     * @param curtailedDevicesFinder returns the devices that an event curtails now
     */
    public DeviceSelections(
            Population population, BitSet shardDevices, Function<String, BitSet> curtailedDevicesFinder) {
        this.population = population;
        this.shardDevices = shardDevices;
        this.curtailedDevicesFinder = curtailedDevicesFinder;
    }

    /** The caller must not modify the result. */
    public synchronized BitSet selectDevices(DeviceSelector selector, long stepSeed, @Nullable String saveAs) {
        BitSet selection = (BitSet) shardDevices.clone();
        if (selector.subsetOf() != null) {
            BitSet saved = savedSelections.get(selector.subsetOf());
            if (saved == null) {
                throw new IllegalArgumentException("devices=" + selector.subsetOf() + " is no earlier step's save_as");
            }
            selection.and(saved);
        }
        if (selector.curtailedBy() != null) {
            selection.and(curtailedDevicesFinder.apply(selector.curtailedBy()));
        }
        if (selector.region() != null) {
            retainDevices(selection, device -> getRegion(device).equals(selector.region()));
        }
        if (selector.feeder() != null) {
            retainDevices(
                    selection, device -> population.getFeeder(device).feederId().equals(selector.feeder()));
        }
        if (selector.deviceType() != null) {
            retainDevices(selection, device -> population.getType(device) == selector.deviceType());
        }
        double probability = selector.fleetFraction() != null
                ? selector.fleetFraction() * shardDevices.cardinality() / selection.cardinality()
                : selector.fraction() == null ? 1 : selector.fraction();
        retainDevices(selection, device -> RandomStream.drawUniform(stepSeed, device, "selection") < probability);
        if (saveAs != null) {
            savedSelections.put(saveAs, selection);
        }
        return selection;
    }

    public synchronized void recordMove(List<String> deviceIds, String destinationRegion) {
        deviceIds.forEach(deviceId -> movedRegions.put(population.findDevice(deviceId), destinationRegion));
    }

    private String getRegion(int device) {
        String region = population.getRegion(device);
        return movedRegions.isEmpty() ? region : movedRegions.getOrDefault(device, region);
    }

    private static void retainDevices(BitSet selection, IntPredicate filter) {
        IntStream.iterate(selection.nextSetBit(0), device -> device >= 0, device -> selection.nextSetBit(device + 1))
                .filter(filter.negate())
                .forEach(selection::clear);
    }
}
