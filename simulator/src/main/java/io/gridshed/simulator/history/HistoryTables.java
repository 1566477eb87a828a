package io.gridshed.simulator.history;

import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvWriter;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** The tables of the history. One device's rows of a table are in one file. */
public final class HistoryTables {
    public static final HistoryTable<DeviceRow> DEVICES = new DeviceTable();
    /** One device's rows are in time order. */
    public static final HistoryTable<DeviceLogRow> DEVICE_LOG = new DeviceLogTable();

    public static final HistoryTable<AcknowledgedReadingsRow> ACKNOWLEDGED_READINGS = new AcknowledgedReadingsTable();
    public static final HistoryTable<ReconnectRow> RECONNECTS =
            new ReconnectTable(BinaryTable.RECONNECTS, "reconnects");
    /** The ends of random outages, with a {@code step_us} of 0. */
    public static final HistoryTable<ReconnectRow> OUTAGE_RETURNS =
            new ReconnectTable(BinaryTable.OUTAGE_RETURNS, "outage-returns");

    private HistoryTables() {}

    /** Writes 0, which stands for no time, as an empty cell. */
    static void writeOptionalTime(CsvWriter writer, long micros) throws IOException {
        if (micros == 0) {
            writer.addText("");
        } else {
            writer.addNumber(micros);
        }
    }

    static long parseOptionalTime(Column cell) {
        return cell.isEmpty() ? 0 : cell.getLong();
    }

    private static final class DeviceTable extends HistoryTable<DeviceRow> {
        DeviceTable() {
            super(
                    BinaryTable.DEVICES,
                    "devices",
                    ".csv",
                    "device_id,region,feeder,device_type,is_exempt,is_opted_out",
                    "link_class",
                    "substation",
                    "transport",
                    "vendor_cloud",
                    "cell");
        }

        @Override
        DeviceRow decodeRow(BlockDecoder decoder) {
            return decoder.readDevice();
        }

        @Override
        void writeCells(DeviceRow row, CsvWriter writer) throws IOException {
            writer.addText(row.deviceId())
                    .addText(row.region())
                    .addText(row.feeder())
                    .addText(row.deviceType())
                    .addText(Boolean.toString(row.isExempt()))
                    .addText(Boolean.toString(row.isOptedOut()))
                    .addText(row.linkClass())
                    .addText(row.substation())
                    .addText(row.transport())
                    .addText(row.vendorCloud())
                    .addText(row.cell());
        }

        @Override
        Supplier<DeviceRow> createParser(List<Column> cells) {
            return () -> new DeviceRow(
                    cells.get(0).getText(),
                    cells.get(1).getText(),
                    cells.get(2).getOptionalText(),
                    cells.get(3).getText(),
                    parseBoolean(cells.get(4)),
                    parseBoolean(cells.get(5)),
                    cells.get(6).getOptionalText(),
                    cells.get(7).getOptionalText(),
                    cells.get(8).getOptionalText(),
                    cells.get(9).getOptionalText(),
                    cells.get(10).getOptionalText());
        }

        private static boolean parseBoolean(Column cell) {
            return switch (cell.getText().toLowerCase(Locale.ROOT)) {
                case "true", "1" -> true;
                case "false", "0" -> false;
                default -> throw cell.createError("is neither true nor false");
            };
        }
    }

    private static final class AcknowledgedReadingsTable extends HistoryTable<AcknowledgedReadingsRow> {
        AcknowledgedReadingsTable() {
            super(
                    BinaryTable.ACKNOWLEDGED_READINGS,
                    "acknowledged-readings",
                    ".csv.gz",
                    "time_us,device_id,first_interval_start_epoch_s,interval_s,reading_count,energy_wh");
        }

        @Override
        AcknowledgedReadingsRow decodeRow(BlockDecoder decoder) {
            return decoder.readAcknowledgedReadings();
        }

        @Override
        void writeCells(AcknowledgedReadingsRow row, CsvWriter writer) throws IOException {
            writer.addNumber(row.timeMicros())
                    .addText(row.deviceId())
                    .addNumber(row.firstIntervalStartSeconds())
                    .addNumber(row.intervalSeconds())
                    .addNumber(row.readingCount())
                    .addNumber(row.energyWattHours());
        }

        @Override
        Supplier<AcknowledgedReadingsRow> createParser(List<Column> cells) {
            return () -> new AcknowledgedReadingsRow(
                    cells.get(0).getLong(),
                    cells.get(1).getText(),
                    cells.get(2).getLong(),
                    Math.toIntExact(cells.get(3).getLong()),
                    Math.toIntExact(cells.get(4).getLong()),
                    cells.get(5).getLong());
        }
    }

    private static final class ReconnectTable extends HistoryTable<ReconnectRow> {
        ReconnectTable(BinaryTable binaryTable, String baseName) {
            super(
                    binaryTable,
                    baseName,
                    ".csv.gz",
                    "device_id,step_us,link_up_us,current_state_us,backlog_reading_count,drained_us",
                    "first_contact_us");
        }

        @Override
        ReconnectRow decodeRow(BlockDecoder decoder) {
            return decoder.readReconnect();
        }

        @Override
        void writeCells(ReconnectRow row, CsvWriter writer) throws IOException {
            writer.addText(row.deviceId()).addNumber(row.stepMicros()).addNumber(row.linkUpMicros());
            writeOptionalTime(writer, row.currentStateMicros());
            writer.addNumber(row.backlogReadingCount());
            writeOptionalTime(writer, row.drainedMicros());
            writeOptionalTime(writer, row.firstContactMicros());
        }

        @Override
        Supplier<ReconnectRow> createParser(List<Column> cells) {
            return () -> new ReconnectRow(
                    cells.get(0).getText(),
                    cells.get(1).getLong(),
                    cells.get(2).getLong(),
                    parseOptionalTime(cells.get(3)),
                    Math.toIntExact(cells.get(4).getLong()),
                    parseOptionalTime(cells.get(5)),
                    parseOptionalTime(cells.get(6)));
        }
    }
}
