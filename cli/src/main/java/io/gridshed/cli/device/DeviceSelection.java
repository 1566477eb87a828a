package io.gridshed.cli.device;

import io.gridshed.client.csv.CsvReader;
import io.gridshed.client.operator.Checks;
import io.gridshed.client.operator.ExemptionColumns;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
            description =
                    "Also the devices in the device_id column of this CSV file. An exemption or opt-out also covers the homes in its home_id column.")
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

    /** Adds the named devices, and the devices and homes of the file, which it reads as a medical list. */
    void addRestrictedIds(
            OperatorClient client, ExemptionKind kind, List<String> allDeviceIds, List<String> homeIds, PrintWriter err)
            throws IOException {
        allDeviceIds.addAll(deviceIds);
        if (file == null) {
            return;
        }
        try (CsvReader reader = CsvReader.openReader(file, ExemptionColumns.REQUIRED_COLUMNS)) {
            ExemptionColumns columns = ExemptionColumns.findColumns(reader);
            if (kind == ExemptionKind.EXEMPTION) {
                ExemptionColumns.checkPremiseColumn(reader);
            }
            var accounts = new AccountColumnCheck(reader, columns);
            Set<String> fileDeviceIds = new LinkedHashSet<>();
            Set<String> fileHomeIds = new LinkedHashSet<>();
            while (reader.nextRow()) {
                columns.checkRow(reader);
                accounts.addRow();
                if (!columns.deviceId().isEmpty()) {
                    fileDeviceIds.add(columns.deviceId().getText());
                }
                if (!columns.homeId().isEmpty()) {
                    fileHomeIds.add(columns.homeId().getText());
                }
                if (Math.max(fileDeviceIds.size(), fileHomeIds.size()) > Checks.MAX_ID_COUNT) {
                    throw reader.createError("one command takes at most " + Checks.MAX_ID_COUNT
                            + " devices and as many homes; split the file");
                }
            }
            Checks.checkInput(
                    fileDeviceIds.size() + fileHomeIds.size() > 0, file + ": no home or device follows the header");
            if (kind == ExemptionKind.EXEMPTION) {
                accounts.checkValues(client);
            }
            if (columns.reason().isPresent() || columns.until().isPresent()) {
                err.println(file + ": the reasons and ends of the rows are ignored; --reason and --until apply to all");
            }
            allDeviceIds.addAll(fileDeviceIds);
            homeIds.addAll(fileHomeIds);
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
