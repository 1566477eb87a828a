package io.gridshed.simulator.runner;

import com.google.common.io.Closer;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.fleet.FleetPartitions;
import io.gridshed.simulator.fleet.population.Population;
import io.gridshed.simulator.history.BlockFileWriter;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.HistoryWriter;
import io.gridshed.simulator.history.PartitionWriter;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.RoundRecord;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes the rounds and the results' rows, each device's into its partition. Thread-safe. */
final class ServerRowWriter implements Closeable {
    private final HistoryWriter history;
    private final Population population;
    private final FleetPartitions partitions;
    private final List<BlockFileWriter> filesByShard = new ArrayList<>();
    private final Closer closer = Closer.create();
    private int roundCount;

    ServerRowWriter(HistoryWriter history, Population population, int shardCount) throws IOException {
        this.history = history;
        this.population = population;
        partitions = new FleetPartitions(population, shardCount);
        for (int index = 0; index < shardCount; index++) {
            filesByShard.add(closer.register(history.createServerRows(index)));
        }
    }

    /** Only one process of a run may call this. */
    synchronized void addRound(RoundRecord round) {
        history.appendRecord(HistoryFile.ROUND_SUMMARIES, round.withDevices(List.of(), List.of()));
        round.addedDeviceIds().forEach(deviceId -> addRoundDevice(findDevice(deviceId), /* isAdded= */ true));
        round.releasedDeviceIds().forEach(deviceId -> addRoundDevice(findDevice(deviceId), /* isAdded= */ false));
        roundCount++;
    }

    synchronized void addResultRows(List<ResultRowRecord> rows) {
        rows.forEach(row -> getPartition(findDevice(row.deviceId())).addResultRow(row));
    }

    @Override
    public synchronized void close() throws IOException {
        closer.close();
    }

    private void addRoundDevice(int device, boolean isAdded) {
        getPartition(device).addRoundDevice(roundCount, device, isAdded);
    }

    private PartitionWriter getPartition(int device) {
        return filesByShard.get(partitions.getShardIndex(device)).getPartition(partitions.getPartition(device));
    }

    private int findDevice(String deviceId) {
        int device = population.findDevice(deviceId);
        if (device < 0) {
            throw new InvalidInputException(
                    "A round or a result names device_id=" + deviceId + ", which is not in the scenario's fleet");
        }
        return device;
    }
}
