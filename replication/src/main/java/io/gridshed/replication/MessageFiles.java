package io.gridshed.replication;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files of length-delimited messages of which snapshots consist. */
public final class MessageFiles {
    private static final int BUFFER_BYTES = 1 << 20;

    private MessageFiles() {}

    public static void writeMessages(Path file, Stream<? extends MessageLite> messages) throws IOException {
        try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES)) {
            // Stream.iterator() would buffer a whole column behind flatMap.
            messages.forEachOrdered(message -> writeMessage(message, output));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** @param reader may throw {@link IllegalArgumentException} if the messages are incomplete */
    public static <M extends MessageLite> void readMessages(Path file, Parser<M> parser, Consumer<Iterator<M>> reader)
            throws IOException {
        try (InputStream stream = Files.newInputStream(file)) {
            CodedInputStream input = CodedInputStream.newInstance(stream, BUFFER_BYTES);
            reader.accept(new AbstractIterator<>() {
                @Override
                protected @Nullable M computeNext() {
                    try {
                        // The size limit of 2 GiB then applies to each message instead of the file.
                        input.resetSizeCounter();
                        return input.isAtEnd()
                                ? endOfData()
                                : input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            });
        } catch (UncheckedIOException | IllegalArgumentException e) {
            throw new IOException("Cannot restore file=" + file + ": " + e.getMessage(), e);
        }
    }

    private static void writeMessage(MessageLite message, OutputStream output) {
        try {
            message.writeDelimitedTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
