package io.gridshed.client.operator;

import io.gridshed.files.format.Mappers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** One line of the response to an uploaded file. */
public interface UploadReport {
    /** Returns null in a progress report, and the outcome in the last line. */
    @Nullable
    Outcome outcome();

    /** Sends this report at once, as one line of JSON. */
    default void writeLine(OutputStream output) throws IOException {
        writeLine(this, output);
    }

    static void writeLine(Object report, OutputStream output) throws IOException {
        output.write((Mappers.JSON.writeValueAsString(report) + "\n").getBytes(StandardCharsets.UTF_8));
        output.flush();
    }
}
