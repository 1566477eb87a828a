package io.gridshed.registry.format;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;

/** Splits the elements of a repeated field among log entries or RPC messages. */
public final class MessageLists {
    private MessageLists() {}

    /** Returns at least one part. Each has at most {@code maxBytes}, unless its only message is larger. */
    public static <T extends MessageLite> List<List<T>> partitionBySize(List<T> messages, int maxBytes) {
        List<List<T>> parts = new ArrayList<>();
        parts.add(new ArrayList<>());
        long partBytes = 0;
        for (T message : messages) {
            int messageBytes = CodedOutputStream.computeMessageSize(/* fieldNumber= */ 1, message);
            if (partBytes > 0 && partBytes + messageBytes > maxBytes) {
                parts.add(new ArrayList<>());
                partBytes = 0;
            }
            parts.getLast().add(message);
            partBytes += messageBytes;
        }
        return parts;
    }
}
