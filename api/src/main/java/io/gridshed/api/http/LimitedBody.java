package io.gridshed.api.http;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** A request body that fails as soon as it is known to exceed its limit. */
final class LimitedBody extends FilterInputStream {
    private final long maxBytes;
    private long byteCount;

    /** @param contentLength the declared length, or -1 for a chunked body */
    LimitedBody(InputStream body, long contentLength, long maxBytes) {
        super(body);
        this.maxBytes = maxBytes;
        checkSize(contentLength, maxBytes);
    }

    @Override
    public int read() throws IOException {
        int value = super.read();
        if (value >= 0) {
            checkSize(++byteCount, maxBytes);
        }
        return value;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount = super.read(buffer, offset, length);
        byteCount += Math.max(readCount, 0);
        checkSize(byteCount, maxBytes);
        return readCount;
    }

    private static void checkSize(long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw ProblemType.REQUEST_TOO_LARGE.createException(
                    "The request body exceeds the limit of " + maxBytes + " bytes");
        }
    }
}
