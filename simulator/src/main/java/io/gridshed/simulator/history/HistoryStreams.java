package io.gridshed.simulator.history;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Opens history files, through gzip if the name ends in {@code .gz}. */
final class HistoryStreams {
    private static final int BUFFER_BYTES = 1 << 16;

    private HistoryStreams() {}

    /** Creates {@code file}, which must not exist: a history is never overwritten. */
    static OutputStream createFile(Path file) throws IOException {
        OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
        return new BufferedOutputStream(isCompressed(file) ? new FastGzipStream(output) : output, BUFFER_BYTES);
    }

    static InputStream openFile(Path file) throws IOException {
        InputStream input = Files.newInputStream(file);
        return isCompressed(file) ? new GZIPInputStream(input, BUFFER_BYTES) : input;
    }

    private static boolean isCompressed(Path file) {
        return file.toString().endsWith(".gz");
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(OutputStream output) throws IOException {
            super(output, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
