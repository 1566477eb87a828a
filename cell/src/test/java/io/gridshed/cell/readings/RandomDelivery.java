package io.gridshed.cell.readings;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.gridshed.cell.readings.PaymentHistory.Device;
import io.gridshed.centerstate.DeviceDirectory;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.DeviceIdTable;
import io.gridshed.registry.device.DeviceRegistry;
import io.gridshed.registry.device.OwnershipPeriods;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.gridshed.server.readings.proto.ReadingFileReply;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Delivers the readings of a history at random times, in random order and batches, as uploads to any region or as imports. */
record RandomDelivery(PaymentHistory history, Random random) {
    void deliverSomeReadings() {
        for (int count = random.nextInt(4); count > 0; count--) {
            Device device = chooseItem(history.devices);
            if (device.rowIntervalCount == 1) {
                deliverBatch(device);
            }
        }
        chooseItem(history.cluster.cells).deliverTo(chooseItem(history.cluster.cells));
    }

    /** Every device must be enrolled. */
    void deliverAllReadings() {
        for (Device device : history.devices) {
            createRows(device);
            Collections.shuffle(device.unsentRows, random);
            while (!device.unsentReadings.isEmpty() || !device.unsentRows.isEmpty()) {
                deliverBatch(device);
                for (int count = random.nextInt(10); count > 0 && !device.unsentRows.isEmpty(); count--) {
                    importRow(device, device.unsentRows.removeLast());
                }
            }
        }
        history.cluster.cells.forEach(sender -> history.cluster.cells.forEach(sender::deliverTo));
    }

    /** Returns the readings that the cell takes, by the gateway's rule. */
    static List<Reading> uploadReadings(InMemoryCell cell, Device device, List<Reading> readings) {
        DeviceRegistry registry = cell.getState().getRegistry();
        int deviceIndex = registry.findDeviceIndex(device.deviceId);
        if (deviceIndex == DeviceIdTable.NOT_FOUND) {
            return List.of();
        }
        List<Reading> accepted = readings.stream()
                .filter(reading -> reading.intervalStartMillis() < registry.getOwnershipEndMillis(deviceIndex))
                .toList();
        encodeChunks(accepted)
                .forEach(chunk -> cell.sink
                        .submitBatch(TestBatches.createBatch(deviceIndex, chunk), ReadingSink.Priority.BACKLOG)
                        .join());
        return accepted;
    }

    private void deliverBatch(Device device) {
        List<Reading> unsent = device.unsentReadings;
        if (unsent.isEmpty()) {
            return;
        }
        int firstIndex = random.nextBoolean() ? 0 : random.nextInt(unsent.size());
        List<Reading> batch = List.copyOf(
                unsent.subList(firstIndex, Math.min(unsent.size(), firstIndex + (1 << random.nextInt(10)))));
        List<Reading> withoutStatus = Lists.transform(
                batch,
                reading -> new Reading(
                        reading.intervalStartMillis(), reading.energyWattHours(), 0, new SequenceNumber(0, 0)));
        List<Reading> accepted = switch (random.nextInt(3)) {
            case 0 -> importReadings(device, withoutStatus);
            case 1 -> uploadReadings(chooseItem(history.cluster.cells), device, withoutStatus);
            default -> uploadReadings(chooseItem(history.cluster.cells), device, batch);
        };
        // After a lost acknowledgement, the readings are sent again.
        if (random.nextInt(5) > 0) {
            Set<Long> acceptedStarts = Set.copyOf(Lists.transform(accepted, Reading::intervalStartMillis));
            unsent.removeIf(reading -> acceptedStarts.contains(reading.intervalStartMillis()));
        }
    }

    /** Sends the readings of one storage partition to their owners in the center's list, and returns them. */
    private List<Reading> importReadings(Device device, List<Reading> readings) {
        OwnershipPeriods periods = getOwnershipPeriods(device);
        List<Reading> owned = readings.stream()
                .filter(reading -> reading.intervalStartMillis() < periods.getEndMillis()
                        && getPartition(reading) == getPartition(readings.getFirst()))
                .toList();
        Multimaps.index(
                        owned,
                        reading ->
                                periods.findOwner(reading.intervalStartMillis()).orElseThrow())
                .asMap()
                .forEach((region, rows) -> {
                    ReadingFileBatch.Builder batch =
                            ReadingFileBatch.newBuilder().setRegion(region);
                    encodeChunks(List.copyOf(rows))
                            .forEach(chunk -> batch.addRunsBuilder()
                                    .setDeviceId(device.deviceId)
                                    .setChunk(ByteString.copyFrom(chunk.getEncoded())));
                    ReadingFileReply reply =
                            history.cluster.getCell(region).files.storeBatch(batch.build());
                    assertThat(reply.getCountedCount() + reply.getRepeatedCount())
                            .isEqualTo(rows.size());
                });
        return owned;
    }

    /** Sums the readings into rows that have one owner. In turn, a row replaces all, one or none of its readings. */
    private void createRows(Device device) {
        int intervalCount = device.rowIntervalCount;
        Multimaps.asMap(Multimaps.index(
                        device.unsentReadings,
                        reading -> InMemoryCluster.GRID.getInterval(reading.intervalStartMillis()) / intervalCount))
                .forEach((rowNumber, readings) -> {
                    long startMillis = readings.getFirst().intervalStartMillis();
                    if (intervalCount > 1
                            && readings.size() == intervalCount
                            && getOwnershipPeriods(device).getNextChangeMillis(startMillis)
                                    > readings.getLast().intervalStartMillis()) {
                        int wattHours = readings.stream()
                                .mapToInt(Reading::energyWattHours)
                                .sum();
                        device.unsentRows.add(new FileRow(
                                device.deviceId, startMillis, intervalCount, wattHours, /* isEstimate= */ false));
                        int replacedCount = List.of(intervalCount, 1, 0).get((int) (rowNumber % 3));
                        device.unsentReadings.removeAll(Set.copyOf(readings.subList(0, replacedCount)));
                    }
                });
    }

    private void importRow(Device device, FileRow row) {
        String region = getOwnershipPeriods(device).findOwner(row.startMillis()).orElseThrow();
        ReadingFileReply reply = history.cluster
                .getCell(region)
                .files
                .storeBatch(row.createBatch(region).build());
        assertThat(reply.getCountedCount() + reply.getRepeatedCount())
                .as("%s", reply)
                .isOne();
    }

    private OwnershipPeriods getOwnershipPeriods(Device device) {
        DeviceDirectory directory = history.cluster.center.getDirectory();
        return directory.getOwnershipPeriods(directory.findDeviceIndex(device.deviceId));
    }

    private static long getPartition(Reading reading) {
        return InMemoryCluster.GRID.getPartition(InMemoryCluster.GRID.getInterval(reading.intervalStartMillis()));
    }

    private static List<ReadingChunk> encodeChunks(List<Reading> readings) {
        return ReadingChunk.encodeAll(InMemoryCluster.GRID.getIntervalSeconds(), readings);
    }

    private <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
