package io.gridshed.registry.device;

import com.google.common.collect.ImmutableSortedMap;
import io.gridshed.proto.cell.StoredEarlierConnectors;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The connectors that devices had before their {@link DeviceField#FORMER_CONNECTOR}, each with its {@link
 * DeviceField#CONNECTOR_CHANGE_SECONDS} in milliseconds. Only a device with three different connectors has an entry. One thread writes,
 * and any thread reads.
 */
public final class EarlierConnectors {
    private final Map<Integer, Map<String, Long>> changeMillisByDevice = new ConcurrentHashMap<>();

    EarlierConnectors() {}

    /** Returns an immutable map by connector name. */
    public Map<String, Long> getChangeMillis(int deviceIndex) {
        return changeMillisByDevice.isEmpty() ? Map.of() : changeMillisByDevice.getOrDefault(deviceIndex, Map.of());
    }

    public void setChangeMillis(int deviceIndex, Map<String, Long> changeMillis) {
        changeMillisByDevice.compute(
                deviceIndex, (_, _) -> changeMillis.isEmpty() ? null : ImmutableSortedMap.copyOf(changeMillis));
    }

    public void restoreConnectors(StoredEarlierConnectors stored) {
        setChangeMillis(stored.getDeviceIndex(), stored.getChangeMillisMap());
    }

    /** Later writes do not affect the stream. */
    Stream<StoredEarlierConnectors> captureConnectors() {
        return ImmutableSortedMap.copyOf(changeMillisByDevice).entrySet().stream()
                .map(entry -> StoredEarlierConnectors.newBuilder()
                        .setDeviceIndex(entry.getKey())
                        .putAllChangeMillis(entry.getValue())
                        .build());
    }
}
