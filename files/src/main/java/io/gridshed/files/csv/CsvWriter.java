package io.gridshed.files.csv;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/**
 * Writes RFC 4180 CSV in UTF-8. Text that a spreadsheet would evaluate as a formula gets a leading apostrophe, which
 * {@link CsvReader} removes again. Not thread-safe.
 */
public final class CsvWriter implements Closeable {
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .build();

    private final JsonGenerator generator;
    private boolean isRowOpen;

    /** Writes the header. {@link #close} flushes {@code output} and leaves it open. */
    public CsvWriter(OutputStream output, List<String> columns) throws IOException {
        this(output);
        for (String column : columns) {
            addText(column);
        }
        endRow();
    }

    /** Writes rows that continue a table, without a header. */
    public CsvWriter(OutputStream output) throws IOException {
        generator = FACTORY.createGenerator(output).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
    }

    public CsvWriter addText(String text) throws IOException {
        openRow().writeString(needsApostrophe(text) ? "'" + text : text);
        return this;
    }

    public CsvWriter addNumber(long value) throws IOException {
        openRow().writeNumber(value);
        return this;
    }

    public CsvWriter addNumber(double value) throws IOException {
        openRow().writeNumber(value);
        return this;
    }

    public void endRow() throws IOException {
        openRow().writeEndArray();
        isRowOpen = false;
    }

    @Override
    public void close() throws IOException {
        generator.close();
    }

    /** Returns whether {@code text}, after any apostrophes, starts with a character that starts a formula. */
    static boolean needsApostrophe(String text) {
        int index = 0;
        while (index < text.length() && text.charAt(index) == '\'') {
            index++;
        }
        return index < text.length() && "=+-@\t\r".indexOf(text.charAt(index)) >= 0;
    }

    private JsonGenerator openRow() throws IOException {
        if (!isRowOpen) {
            generator.writeStartArray();
            isRowOpen = true;
        }
        return generator;
    }
}
