package io.gridshed.server.http;

import io.gridshed.client.http.ProblemType;
import io.gridshed.files.format.InvalidInputException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** A request body that fails as soon as it is known to exceed its limit. A failed read is the client's error too. */
final class LimitedBody extends FilterInputStream {
    private final long maxBytes;
    private final Runnable endCheck;
    private long byteCount;
    private boolean hasPassedEndCheck;

    /**
     * @param contentLength the declared length, or -1 for a chunked body
     * @param endCheck runs before a read reports the end of the body, and may throw
     */
    LimitedBody(InputStream body, long contentLength, long maxBytes, Runnable endCheck) {
        super(body);
        this.endCheck = endCheck;
        this.maxBytes = maxBytes;
        checkSize(contentLength, maxBytes);
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int readCount;
        try {
            readCount = super.read(buffer, offset, length);
        } catch (IOException e) {
            throw new InvalidInputException("The request body ended after " + byteCount + " bytes: " + e, e);
        }
        byteCount += Math.max(readCount, 0);
        checkSize(byteCount, maxBytes);
        if (readCount < 0 && !hasPassedEndCheck) {
            endCheck.run();
            hasPassedEndCheck = true;
        }
        return readCount;
    }

    private static void checkSize(long byteCount, long maxBytes) {
        if (byteCount > maxBytes) {
            throw ProblemType.REQUEST_TOO_LARGE.createException(
                    "The request body exceeds the limit of " + maxBytes + " bytes");
        }
    }
}
