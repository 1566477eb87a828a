package io.gridshed.client.readings;

import io.gridshed.client.csv.DateFormat;
import io.gridshed.client.http.MediaTypes;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.OperatorClient;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends readings files to the center. Each call blocks and returns the last report. */
public record ReadingsClient(OperatorClient client, Consumer<ReadingFileReport> progressListener) {
    public static final String IMPORT_PATH = "/v1/readings";
    public static final String CORRECTION_PATH = "/v1/reading-corrections";

    /**
     * A readings file and how to read it.
     *
     * @param timeZone of times without a UTC offset; null requires an offset
     * @param isDryRun whether to check the file and change nothing
     */
    public record Upload(
            Path file, @Nullable ZoneId timeZone, @Nullable DateFormat dateFormat, boolean isDryRun) {}

    public ReadingFileReport importReadings(Upload upload) {
        return sendFile(
                ApiRequest.createRequest("POST", IMPORT_PATH)
                        .withIdempotencyKey(UUID.randomUUID().toString()),
                upload);
    }

    public ReadingFileReport correctReadings(Upload upload, String reason, String idempotencyKey) {
        return sendFile(
                ApiRequest.createRequest("POST", CORRECTION_PATH)
                        .withQuery("reason", reason)
                        .withIdempotencyKey(idempotencyKey),
                upload);
    }

    private ReadingFileReport sendFile(ApiRequest target, Upload upload) {
        ApiRequest request = target.withQuery("file_name", upload.file().getFileName())
                .withQuery("time_zone", upload.timeZone())
                .withQuery("date_format", upload.dateFormat())
                .withQuery("dry_run", upload.isDryRun())
                .withFile(MediaTypes.CSV, upload.file());
        return client.sendUpload(request, ReadingFileReport.class, progressListener);
    }
}
