package io.gridshed.simulator.history;

import com.google.common.collect.ImmutableBiMap;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvWriter;
import io.gridshed.registry.format.EnumNames;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The format of {@code device-log-*.csv.gz}. */
final class DeviceLogTable extends HistoryTable<DeviceLogRow> {
    private static final int COMMAND_COLUMN_COUNT = 6;
    private static final ImmutableBiMap<DeviceLogKind, String> KIND_NAMES = Arrays.stream(DeviceLogKind.values())
            .collect(ImmutableBiMap.toImmutableBiMap(kind -> kind, EnumNames::formatConstant));

    DeviceLogTable() {
        super(
                BinaryTable.DEVICE_LOG,
                "device-log",
                ".csv.gz",
                "time_us,device_id,kind,epoch,index,event_id,action,expires_at_us,content_hash,request_sent_us",
                "lag_us",
                "release_hash");
    }

    @Override
    DeviceLogRow decodeRow(BlockDecoder decoder) {
        return decoder.readLogRow();
    }

    @Override
    void writeCells(DeviceLogRow row, CsvWriter writer) throws IOException {
        writer.addNumber(row.timeMicros())
                .addText(row.deviceId())
                .addText(Objects.requireNonNull(KIND_NAMES.get(row.kind())));
        LoggedCommand command = row.command();
        if (command == null) {
            for (int column = 0; column < COMMAND_COLUMN_COUNT; column++) {
                writer.addText("");
            }
        } else {
            writer.addNumber(command.epoch())
                    .addNumber(command.index())
                    .addText(command.eventId())
                    .addText(command.isCurtailment() ? "curtail" : "release");
            HistoryTables.writeOptionalTime(writer, command.expiresAtMicros());
            writer.addText(command.contentHash());
        }
        HistoryTables.writeOptionalTime(writer, row.requestSentMicros());
        HistoryTables.writeOptionalTime(writer, row.lagMicros());
        writer.addText(command == null ? "" : command.releaseHash());
    }

    @Override
    Supplier<DeviceLogRow> createParser(List<Column> cells) {
        return () -> new DeviceLogRow(
                cells.get(0).getLong(),
                cells.get(1).getText(),
                parseKind(cells.get(2)),
                parseCommand(cells),
                HistoryTables.parseOptionalTime(cells.get(9)),
                HistoryTables.parseOptionalTime(cells.get(10)));
    }

    private static DeviceLogKind parseKind(Column cell) {
        DeviceLogKind kind = KIND_NAMES.inverse().get(cell.getText());
        if (kind == null) {
            throw cell.createError("is not one of " + KIND_NAMES.values());
        }
        return kind;
    }

    private static @Nullable LoggedCommand parseCommand(List<Column> cells) {
        if (cells.get(3).isEmpty()) {
            return null;
        }
        boolean isCurtailment = switch (cells.get(6).getText()) {
            case "curtail" -> true;
            case "release" -> false;
            default -> throw cells.get(6).createError("is neither curtail nor release");
        };
        return new LoggedCommand(
                cells.get(3).getLong(),
                cells.get(4).getLong(),
                cells.get(5).getOptionalText(),
                isCurtailment,
                HistoryTables.parseOptionalTime(cells.get(7)),
                cells.get(8).getOptionalText(),
                cells.get(11).getOptionalText());
    }
}
