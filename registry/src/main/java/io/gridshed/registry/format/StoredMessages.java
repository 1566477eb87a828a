package io.gridshed.registry.format;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses the log entries, results and snapshots that Gridshed itself wrote. */
public final class StoredMessages {
    private StoredMessages() {}

    /**
     * @param description names the message in an error, such as {@code "The center entry at index=7"}
     * @throws IllegalStateException if {@code bytes} is malformed, which violates an invariant
     */
    public static <M> M parseMessage(Parser<M> parser, byte[] bytes, String description) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(description + " is malformed (byteCount=" + bytes.length + ")", e);
        }
    }
}
