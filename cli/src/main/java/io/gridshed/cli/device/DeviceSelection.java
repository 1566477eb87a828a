package io.gridshed.cli.device;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.ExemptionColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The devices that a command acts on, as a picocli mixin. */
final class DeviceSelection {
    @Parameters(paramLabel = "DEVICE_ID", arity = "0..*")
    private List<String> deviceIds = new ArrayList<>();

    @Option(
            names = "--device-file",
            paramLabel = "FILE",
            description = "Also the devices in the device_id column of this CSV file.")
    private @Nullable Path file;

    boolean hasOnlyFile() {
        return deviceIds.isEmpty() && file != null;
    }

    /** Returns the file if it is more than a list of devices: it names homes instead, or has reasons or ends. */
    Optional<Path> findMedicalList() throws IOException {
        if (file == null || !Files.isRegularFile(file)) {
            return Optional.empty();
        }
        try (CsvReader reader = CsvReader.openReader(file, ExemptionColumns.REQUIRED_COLUMNS)) {
            ExemptionColumns columns = ExemptionColumns.findColumns(reader);
            boolean isMedicalList = !columns.deviceId().isPresent()
                    || columns.reason().isPresent()
                    || columns.until().isPresent();
            return isMedicalList ? Optional.of(file) : Optional.empty();
        }
    }

    List<String> readDeviceIds() throws IOException {
        List<String> allIds = new ArrayList<>(deviceIds);
        if (file != null) {
            try (CsvReader reader = CsvReader.openReader(file, List.of("device_id"))) {
                CsvReader.Column deviceId = reader.getColumn("device_id");
                while (reader.nextRow()) {
                    if (allIds.size() >= Checks.MAX_ID_COUNT) {
                        throw reader.createError(
                                "one command takes at most " + Checks.MAX_ID_COUNT + " devices; split the file");
                    }
                    allIds.add(deviceId.getText());
                }
            }
            Checks.checkInput(allIds.size() > deviceIds.size(), file + ": no device follows the header");
        }
        return allIds;
    }
}
