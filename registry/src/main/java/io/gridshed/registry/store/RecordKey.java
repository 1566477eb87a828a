package io.gridshed.registry.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;

/** A key within a {@link RecordTable}: numbers, and at most one text. Keys sort by their components. */
public record RecordKey(byte[] bytes) {
    public static final RecordKey MIN = new RecordKey(new byte[0]);
    /** Exceeds every text, and every key whose first number is below {@link Long#MAX_VALUE}. */
    public static final RecordKey MAX = fromNumbers(Long.MAX_VALUE);

    public static RecordKey fromNumbers(long... numbers) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * numbers.length);
        for (long number : numbers) {
            bytes.putLong(number ^ Long.MIN_VALUE);
        }
        return new RecordKey(bytes.array());
    }

    public static RecordKey fromText(String text) {
        return new RecordKey(text.getBytes(UTF_8));
    }

    public RecordKey appendText(String text) {
        return new RecordKey(Bytes.concat(bytes, text.getBytes(UTF_8)));
    }

    public RecordKey appendNumbers(long... numbers) {
        return new RecordKey(Bytes.concat(bytes, fromNumbers(numbers).bytes));
    }

    /** Returns the lowest key above this one. */
    public RecordKey getSuccessor() {
        return appendText("\0");
    }
}
