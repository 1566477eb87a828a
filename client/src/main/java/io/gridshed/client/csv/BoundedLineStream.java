package io.gridshed.client.csv;

import io.gridshed.client.format.InvalidInputException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Refuses a line above {@link #MAX_LINE_BYTES}, so that a file without line breaks cannot exhaust the heap. */
final class BoundedLineStream extends FilterInputStream {
    static final int MAX_LINE_BYTES = 1 << 20;

    private final String sourceName;
    private long currentLineBytes;

    BoundedLineStream(InputStream input, String sourceName) {
        super(input);
        this.sourceName = sourceName;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int byteCount = super.read(buffer, offset, length);
        for (int index = offset + byteCount - 1; index >= offset; index--) {
            if (buffer[index] == '\n' || buffer[index] == '\r') {
                currentLineBytes = offset + byteCount - 1L - index;
                return byteCount;
            }
        }
        currentLineBytes += Math.max(byteCount, 0);
        if (currentLineBytes > MAX_LINE_BYTES) {
            throw new InvalidInputException("%s: a line is longer than %d bytes".formatted(sourceName, MAX_LINE_BYTES));
        }
        return byteCount;
    }
}
