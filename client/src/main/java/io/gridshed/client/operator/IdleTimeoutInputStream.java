package io.gridshed.client.operator;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A response body whose reads fail after a time without data. {@code HttpClient}'s own timeout ends with the headers,
 * and a node that loses power sends no reset.
 */
final class IdleTimeoutInputStream extends InputStream {
    private final InputStream body;
    private final Duration timeout;

    IdleTimeoutInputStream(InputStream body, Duration timeout) {
        this.body = body;
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        byte[] buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        var completion = new CompletableFuture<Boolean>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = completion.exceptionally(_ -> abortRead());
        try {
            return body.read(buffer, offset, length);
        } catch (IOException e) {
            throw completion.isDone() ? new HttpTimeoutException("The node sent no data for timeout=" + timeout) : e;
        } finally {
            completion.complete(true);
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }

    /** Closing the body makes a blocked read throw. */
    private boolean abortRead() {
        try {
            body.close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
