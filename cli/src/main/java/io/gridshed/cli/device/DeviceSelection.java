package io.gridshed.cli.device;

import com.google.common.base.CharMatcher;
import io.gridshed.cli.common.FileOptions;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.files.csv.AmbiguousRowCheck;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.KnownColumns;
import io.gridshed.files.csv.ValueFormats;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The devices that a command acts on, as a picocli mixin. */
final class DeviceSelection {
    private static final List<String> LIST_COLUMNS = List.of("home_id or device_id");
    private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');

    @Mixin
    FileOptions options = new FileOptions();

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
        try (CsvReader reader = options.openReader(file, LIST_COLUMNS, null)) {
            boolean isMedicalList = !reader.getColumn("device_id").isPresent() || hasReasonOrEnd(reader);
            return isMedicalList ? Optional.of(file) : Optional.empty();
        }
    }

    /** Adds the named devices, and the devices and homes of the file, which it reads as a medical list. */
    void addRestrictedIds(ExemptionKind kind, List<String> allDeviceIds, List<String> homeIds, PrintWriter err)
            throws IOException {
        allDeviceIds.addAll(deviceIds);
        if (file == null) {
            return;
        }
        try (CsvReader reader = options.openReader(file, LIST_COLUMNS, null)) {
            Column deviceId = reader.getColumn("device_id");
            Column homeId = reader.getColumn("home_id");
            if (kind == ExemptionKind.EXEMPTION) {
                reader.checkSimilarNames();
            }
            boolean hasReasonOrEnd = hasReasonOrEnd(reader);
            List<Column> idColumns = List.of(deviceId, homeId);
            List<Column> otherColumns = reader.listUndeclaredColumns();
            var ambiguousRows =
                    new AmbiguousRowCheck(reader, idColumns, reader.getColumn("until"), List.of(), _ -> false);
            Set<String> fileDeviceIds = new LinkedHashSet<>();
            Set<String> fileHomeIds = new LinkedHashSet<>();
            while (reader.nextRow()) {
                if (deviceId.isEmpty() && homeId.isEmpty()) {
                    throw reader.createError(
                            "the row has neither a home_id nor a device_id; add one, or remove the row");
                }
                otherColumns.forEach(column -> checkOtherColumn(column, idColumns));
                ambiguousRows.addRow();
                if (!deviceId.isEmpty()) {
                    fileDeviceIds.add(deviceId.getText());
                }
                if (!homeId.isEmpty()) {
                    fileHomeIds.add(homeId.getText());
                }
                if (Math.max(fileDeviceIds.size(), fileHomeIds.size()) > Checks.MAX_ID_COUNT) {
                    throw reader.createError("one command takes at most " + Checks.MAX_ID_COUNT
                            + " devices and as many homes; split the file");
                }
            }
            Checks.checkInput(
                    fileDeviceIds.size() + fileHomeIds.size() > 0, file + ": no home or device follows the header");
            ambiguousRows.checkRows(_ -> Optional.of(Instant.MAX), Instant.EPOCH);
            if (hasReasonOrEnd) {
                err.println(file + ": the reasons and ends of the rows are ignored; --reason and --until apply to all");
            }
            FileOptions.describeIgnoredColumns(reader).ifPresent(err::println);
            allDeviceIds.addAll(fileDeviceIds);
            homeIds.addAll(fileHomeIds);
        }
    }

    /** The CLI has no registry, so it knows a further identifier by its column's name, or as one that differs only in its digits. */
    private static void checkOtherColumn(Column column, List<Column> idColumns) {
        String value = column.getRawText();
        if (value.isEmpty()
                || idColumns.stream().anyMatch(ids -> ids.getRawText().equals(value))) {
            return;
        }
        for (Column ids : idColumns) {
            boolean isNumberedCopy = ids.isPresent()
                    && DIGITS.trimTrailingFrom(KnownColumns.removeFlagAffixes(column.getName()))
                            .equals(KnownColumns.removeFlagAffixes(ids.getMeaning()));
            if (isNumberedCopy
                    || (!ValueFormats.isNumber(value)
                            && DIGITS.collapseFrom(value, '9').equals(DIGITS.collapseFrom(ids.getRawText(), '9')))) {
                throw column.createError(
                        "may be another %s, which this row does not cover. Give it a row of its own. If the column has no such identifiers, pass --mapping with %s"
                                .formatted(
                                        ids.getMeaning(),
                                        ColumnMapping.formatColumn(column.getName(), ColumnMapping.IGNORE)));
            }
        }
    }

    List<String> readDeviceIds() throws IOException {
        List<String> allIds = new ArrayList<>(deviceIds);
        if (file != null) {
            try (CsvReader reader = options.openReader(file, List.of("device_id"), null)) {
                Column deviceId = reader.getColumn("device_id");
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

    private static boolean hasReasonOrEnd(CsvReader reader) {
        return reader.listColumns("reason").size() + reader.listColumns("until").size() > 0;
    }
}
