package io.gridshed.simulator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A history with each device in a partition of its own. */
public record SplitHistory(HistorySource whole, Predicate<String> isIncluded) implements HistorySource {
    public SplitHistory(HistorySource whole) {
        this(whole, _ -> true);
    }

    @Override
    public List<HistorySource> listPartitions() {
        List<HistorySource> partitions = new ArrayList<>();
        whole.forEachRow(HistoryTables.DEVICES, row -> partitions.add(new SplitHistory(whole, row.deviceId()::equals)));
        return partitions;
    }

    @Override
    public RunRecord readRun() {
        return whole.readRun();
    }

    @Override
    public <T> void forEachRecord(HistoryFile<T> file, Consumer<T> consumer) {
        whole.forEachRecord(file, record -> {
            if (record instanceof RoundRecord round) {
                consumer.accept(file.recordType()
                        .cast(round.withDevices(
                                round.addedDeviceIds().stream()
                                        .filter(isIncluded)
                                        .toList(),
                                round.releasedDeviceIds().stream()
                                        .filter(isIncluded)
                                        .toList())));
            } else if (!(record instanceof ResultRowRecord row) || isIncluded.test(row.deviceId())) {
                consumer.accept(record);
            }
        });
    }

    @Override
    public <T> void forEachRow(HistoryTable<T> table, Consumer<T> consumer) {
        whole.forEachRow(table, row -> {
            if (isIncluded.test(getDeviceId(row))) {
                consumer.accept(row);
            }
        });
    }

    static String getDeviceId(Object row) {
        return switch (row) {
            case DeviceRow device -> device.deviceId();
            case DeviceLogRow logRow -> logRow.deviceId();
            case AcknowledgedReadingsRow readings -> readings.deviceId();
            case ResultRowRecord resultRow -> resultRow.deviceId();
            default -> ((ReconnectRow) row).deviceId();
        };
    }
}
