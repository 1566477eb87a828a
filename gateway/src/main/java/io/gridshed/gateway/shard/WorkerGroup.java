package io.gridshed.gateway.shard;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The workers of one port, among which {@code layout} divides the devices. Thread-safe. */
public record WorkerGroup<T extends Worker>(ShardLayout layout, List<T> workers) {
    static <T extends Worker> WorkerGroup<T> createGroup(
            ShardLayout layout, int recordWordCount, Function<DeviceSlots, T> workerFactory) {

        return new WorkerGroup<>(
                layout,
                IntStream.range(0, layout.shardCount())
                        .mapToObj(index -> workerFactory.apply(new DeviceSlots(layout, index, recordWordCount)))
                        .toList());
    }

    /** Returns the only worker that may serve the device. */
    public T getOwner(int deviceIndex) {
        return workers.get(layout.getShardIndex(deviceIndex));
    }
}
