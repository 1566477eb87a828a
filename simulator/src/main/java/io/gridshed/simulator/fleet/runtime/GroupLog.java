package io.gridshed.simulator.fleet.runtime;

import io.gridshed.protocol.message.DesiredState;
import io.gridshed.simulator.fleet.FleetOptions;
import io.gridshed.simulator.fleet.FleetPartitions;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.BlockFileWriter;
import io.gridshed.simulator.history.PartitionWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The history file of one device group. */
final class GroupLog implements Closeable {
    final LoggedStateCache states = new LoggedStateCache();

    /** When the latest cancel, amend or exemption was sent. */
    long operatorChangeMicros;

    /** Null unless something observes the applied states. */
    @Nullable
    BiConsumer<String, DesiredState> stateListener;

    private final Population population;
    private final FleetPartitions partitions;
    private final BlockFileWriter file;

    GroupLog(FleetOptions options, int fileNumber) throws IOException {
        population = options.population();
        partitions = options.createPartitions();
        file = options.history().createDeviceRows(fileNumber);
    }

    /** Lists {@code device} in the history, and returns the writer of its rows. */
    PartitionWriter addDevice(int device, String cell) {
        PartitionWriter rows = file.getPartition(partitions.getPartition(device));
        rows.addDevice(population.toHistoryRow(device, cell));
        return rows;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
