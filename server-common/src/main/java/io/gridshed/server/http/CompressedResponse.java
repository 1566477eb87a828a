package io.gridshed.server.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.QuotedQualityCSV;
import org.jspecify.annotations.Nullable;

/**
 * A response body in gzip. The first write commits the response, so an earlier failure still becomes an uncompressed problem, and
 * a later one aborts the response.
 */
final class CompressedResponse extends OutputStream {
    private static final String ENCODING = "gzip";
    private static final int BUFFER_BYTES = 1 << 16;

    private final Context exchange;
    private final OutputStream target;
    private @Nullable GZIPOutputStream output;

    CompressedResponse(Context exchange, OutputStream target) {
        this.exchange = exchange;
        this.target = target;
    }

    static boolean isAccepted(Context exchange) {
        var encodings = new QuotedQualityCSV();
        exchange.req()
                .getHeaders(HttpHeader.ACCEPT_ENCODING.asString())
                .asIterator()
                .forEachRemaining(encodings::addValue);
        return encodings.getValues().contains(ENCODING);
    }

    @Override
    public void write(int value) throws IOException {
        openOutput().write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        openOutput().write(bytes, offset, length);
    }

    /** Ends a complete body. */
    void finishBody() throws IOException {
        openOutput().close();
    }

    private OutputStream openOutput() throws IOException {
        if (output == null) {
            exchange.header(HttpHeader.CONTENT_ENCODING.asString(), ENCODING)
                    .res()
                    .flushBuffer();
            output = new FastGzipStream(target);
        }
        return output;
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(OutputStream target) throws IOException {
            super(target, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
