package io.gridshed.center.imports;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import io.gridshed.center.requests.Caller;
import io.gridshed.client.auth.Permission;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.files.csv.ColumnMapping;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.DateFormat;
import io.gridshed.files.format.Checks;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.server.http.Request;
import io.gridshed.server.http.Route;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A CSV file in a request's body, with the options that every import has. */
public final class FileUpload {
    private final Options options;
    private final HashingInputStream body;
    private final BufferedInputStream bufferedBody;
    private boolean isOpened;
    private @Nullable String fileHash;

    /** @param arguments the query parameters that change the file's meaning, each as NAME=VALUE */
    public record Options(
            Caller caller,
            String fileName,
            boolean isDryRun,
            ColumnMapping mapping,
            @Nullable Long expectedRowCount,
            List<String> arguments) {}

    public FileUpload(Options options, InputStream body) {
        this.options = options;
        this.body = new HashingInputStream(Hashing.sha256(), body);
        bufferedBody = new BufferedInputStream(this.body);
    }

    public static Route.Builder defineRoute(String path, Permission permission, String summary, long maxFileBytes) {
        return Route.defineRoute("POST", path, permission, summary)
                .acceptStream(MediaTypes.CSV, maxFileBytes)
                .addQueryParameter("dry_run", "If true, check the file and change nothing.")
                .addQueryParameter("file_name", "The name that errors and the audit log use.")
                .addQueryParameter("mapping", "A column mapping, in JSON or YAML.")
                .addQueryParameter("mapping_name", "A saved column mapping.")
                .addQueryParameter("expected_row_count", "Refuse a file with another number of rows.")
                .addQueryParameter("time_zone", "The time zone of times without a UTC offset.")
                .addQueryParameter("date_format", "MM/DD/YYYY or DD/MM/YYYY, for dates that end with the year.");
    }

    public static FileUpload fromRequest(Request request, MappingService mappings) {
        return fromRequest(request, mappings, /* meterId= */ null);
    }

    /** @param meterId the meter of a file that names none */
    public static FileUpload fromRequest(Request request, MappingService mappings, @Nullable String meterId) {
        Optional<ColumnMapping> inline = request.findQueryParameter("mapping").map(MappingService::parseMapping);
        Optional<ColumnMapping> saved =
                request.findQueryParameter("mapping_name").map(mappings::getMapping);
        Checks.checkInput(inline.isEmpty() || saved.isEmpty(), "Give either mapping or mapping_name");
        ColumnMapping mapping = inline.or(() -> saved)
                .orElse(ColumnMapping.EMPTY)
                .withTimeFormat(
                        request.findQueryParameter("time_zone")
                                .map(FileUpload::parseTimeZone)
                                .orElse(null),
                        request.findQueryParameter("date_format")
                                .map(DateFormat::parseFormat)
                                .orElse(null));
        List<String> arguments = Stream.of("time_zone", "date_format", "mapping", "mapping_name")
                .flatMap(name -> request.findQueryParameter(name).map(value -> name + "=" + value).stream())
                .toList();
        var options = new Options(
                Caller.fromRequest(request),
                request.findQueryParameter("file_name").orElse("request body"),
                request.getBooleanQueryParameter("dry_run"),
                meterId == null ? mapping : mapping.withConstant("meter_id", meterId),
                request.findIntegerQueryParameter("expected_row_count", 1, Long.MAX_VALUE)
                        .orElse(null),
                Stream.concat(arguments.stream(), Stream.ofNullable(meterId).map("meter_id="::concat))
                        .toList());
        return new FileUpload(options, request.openBody());
    }

    public Options getOptions() {
        return options;
    }

    public BufferedInputStream openBody() {
        isOpened = true;
        return bufferedBody;
    }

    public CsvReader openReader(List<String> requiredColumns) throws IOException {
        return CsvReader.openReader(
                openBody(), options.fileName, requiredColumns, options.mapping, options.expectedRowCount);
    }

    /** Returns the file's SHA-256. Call it instead of {@link #openReader}, or after the last row. */
    public String computeFileHash() throws IOException {
        if (fileHash == null) {
            if (!isOpened) {
                ByteStreams.exhaust(body);
            }
            fileHash = body.hash().toString();
        }
        return fileHash;
    }

    private static ZoneId parseTimeZone(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException e) {
            throw new InvalidInputException("time_zone='" + name + "' is not a zone such as America/Chicago");
        }
    }
}
