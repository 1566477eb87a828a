package io.gridshed.cli.common;

import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.DateFormat;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to read a CSV file, as a picocli mixin. */
public final class FileOptions {
    /** The server's limit of 8 KiB covers the request line and all headers. */
    private static final int MAX_TARGET_LENGTH = 6000;

    @Option(
            names = "--mapping",
            paramLabel = "FILE",
            description = "YAML that declares the file's columns, values, units and identifiers.")
    private @Nullable Path mappingFile;

    @Option(
            names = "--expected-row-count",
            paramLabel = "N",
            description = "Refuse a file with another number of rows.")
    private @Nullable Long expectedRowCount;

    @Option(
            names = "--date-format",
            paramLabel = "FORMAT",
            description = "MM/DD/YYYY or DD/MM/YYYY: the order of the file's dates, if they end with the year.")
    private @Nullable String dateFormat;

    public CsvReader openReader(Path file, List<String> requiredColumns, @Nullable ZoneId timeZone) throws IOException {
        ColumnMapping mapping =
                readMapping().withTimeFormat(timeZone, dateFormat == null ? null : DateFormat.parseFormat(dateFormat));
        return CsvReader.openReader(
                CsvReader.openFile(file), file.toString(), requiredColumns, mapping, expectedRowCount);
    }

    public ApiRequest createUpload(String path, Path file, String idempotencyKey) {
        ApiRequest request = ApiRequest.createRequest("POST", path)
                .withQuery("file_name", file.getFileName())
                .withQuery("mapping", mappingFile == null ? null : Mappers.JSON.valueToTree(readMapping()))
                .withQuery("expected_row_count", expectedRowCount)
                .withQuery("date_format", dateFormat)
                .withIdempotencyKey(idempotencyKey)
                .withFile(MediaTypes.CSV, file);
        Checks.checkInput(
                request.target().length() <= MAX_TARGET_LENGTH,
                mappingFile + " is too large for a request; save it with 'mapping set', and pass --mapping-name");
        return request;
    }

    public static Optional<String> describeIgnoredColumns(CsvReader reader) {
        return Optional.of(String.join(", ", reader.getIgnoredColumns()))
                .filter(names -> !names.isEmpty())
                .map("Ignored columns: "::concat);
    }

    private ColumnMapping readMapping() {
        return mappingFile == null ? ColumnMapping.EMPTY : Mappers.readYamlFile(mappingFile, ColumnMapping.class);
    }
}
