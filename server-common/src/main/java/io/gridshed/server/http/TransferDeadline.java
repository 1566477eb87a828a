package io.gridshed.server.http;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Bounds how long one request waits for its client, so that a silent or trickling client cannot hold a permit or memory.
 * Time in a read or write spends a credit, and transferred bytes restore it. Time in the handler costs nothing.
 */
final class TransferDeadline {
    static final Duration MAX_CREDIT = Duration.ofSeconds(60);

    private static final Duration DELAYED_CREDIT = MAX_CREDIT.minusSeconds(5);
    private static final int MIN_BYTES_PER_SECOND = 4 << 10;
    private static final int MAX_WRITE_BYTES = 32 << 10;

    @FunctionalInterface
    private interface Transfer {
        /** Returns the number of bytes, or -1 at the end of the input. */
        int transferBytes() throws IOException;
    }

    private final LongSupplier monotonicNanos;
    private long creditNanos = MAX_CREDIT.toNanos();
    private volatile long deadlineNanos;
    private volatile boolean isWaiting;

    TransferDeadline(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    /** Any thread may call this. The caller then closes the connection, which fails the transfer. */
    boolean isExpired() {
        return isWaiting && monotonicNanos.getAsLong() - deadlineNanos >= 0;
    }

    /** Returns whether a transfer is waiting, and has less credit left than one with full credit has after 5 s. */
    boolean isDelayed() {
        return isWaiting && deadlineNanos - monotonicNanos.getAsLong() < DELAYED_CREDIT.toNanos();
    }

    InputStream wrapInput(InputStream input) {
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                return runTransfer(() -> in.read(buffer, offset, length));
            }
        };
    }

    OutputStream wrapOutput(OutputStream output) {
        return new FilterOutputStream(output) {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int position = offset; position < offset + length; position += MAX_WRITE_BYTES) {
                    int partOffset = position;
                    int partLength = Math.min(MAX_WRITE_BYTES, offset + length - position);
                    runTransfer(() -> {
                        out.write(bytes, partOffset, partLength);
                        return partLength;
                    });
                }
            }

            @Override
            public void flush() throws IOException {
                runTransfer(() -> {
                    out.flush();
                    return 0;
                });
            }
        };
    }

    private int runTransfer(Transfer transfer) throws IOException {
        deadlineNanos = monotonicNanos.getAsLong() + creditNanos;
        isWaiting = true;
        try {
            int byteCount = transfer.transferBytes();
            long earnedNanos = Math.max(byteCount, 0) * Duration.ofSeconds(1).toNanos() / MIN_BYTES_PER_SECOND;
            creditNanos = Math.min(deadlineNanos - monotonicNanos.getAsLong() + earnedNanos, MAX_CREDIT.toNanos());
            return byteCount;
        } finally {
            isWaiting = false;
        }
    }
}
