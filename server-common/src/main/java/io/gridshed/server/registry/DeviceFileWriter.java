package io.gridshed.server.registry;

import io.gridshed.files.csv.CsvWriter;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.protocol.message.MeteringKind;
import io.gridshed.server.registry.RegistryReader.EnrolledDevice;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;

/** Writes devices as a device file whose import changes nothing. A default is an empty value. */
public final class DeviceFileWriter {
    private static final List<String> COLUMNS = List.of(
            "device_id",
            "region",
            "device_type",
            "rated_kw",
            "home_id",
            "substation",
            "feeder",
            "program",
            "comfort_min",
            "comfort_max",
            "metering",
            "refresh_s",
            "meter_min_kw",
            "meter_max_kw",
            "connector",
            "vendor_group");

    private DeviceFileWriter() {}

    public static void writeDevices(Stream<EnrolledDevice> devices, OutputStream output) throws IOException {
        var writer = new CsvWriter(output, COLUMNS);
        for (var iterator = devices.iterator(); iterator.hasNext(); ) {
            EnrolledDevice device = iterator.next();
            DeviceRecord record = device.record();
            writer.addText(record.getDeviceId())
                    .addText(device.region())
                    .addText(DeviceType.ALL.get(record.getDeviceType()).getExternalName())
                    .addNumber(record.getRatedWatts() / 1e3)
                    .addText(record.getHomeId())
                    .addText(record.getSubstation())
                    .addText(record.getFeeder())
                    .addText(record.getProgram());
            addUnlessZero(writer, record.getComfortMinimumTenths() / 10.0);
            addUnlessZero(writer, record.getComfortMaximumTenths() / 10.0);
            writer.addText(MeteringKind.ALL.get(record.getMeteringKind()).getExternalName())
                    .addNumber(record.getRefreshSeconds());
            addUnlessZero(writer, record.getMeterExportLimitWatts() / -1e3);
            addUnlessZero(writer, record.getMeterImportLimitWatts() / 1e3);
            writer.addText(record.getConnector())
                    .addText(record.getVendorGroup())
                    .endRow();
        }
        writer.close();
    }

    private static void addUnlessZero(CsvWriter writer, double value) throws IOException {
        if (value == 0) {
            writer.addText("");
        } else {
            writer.addNumber(value);
        }
    }
}
