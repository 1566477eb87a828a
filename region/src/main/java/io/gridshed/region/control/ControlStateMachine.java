package io.gridshed.region.control;

import static io.gridshed.core.format.StoredMessages.parseMessage;

import com.google.common.collect.AbstractIterator;
import io.gridshed.core.region.RegionStateMachine;
import io.gridshed.core.region.proto.ControlEntry;
import io.gridshed.core.region.proto.SnapshotPart;
import io.gridshed.replication.StateMachine;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects a {@link RegionStateMachine} to a replicated log. A snapshot is one file of length-delimited parts. */
public final class ControlStateMachine implements StateMachine {
    private static final String SNAPSHOT_FILE_NAME = "region-state.pb";
    private static final int BUFFER_BYTES = 1 << 16;

    private final RegionStateMachine state;

    public ControlStateMachine(RegionStateMachine state) {
        this.state = state;
    }

    @Override
    public byte[] applyEntry(long index, byte[] entry) {
        ControlEntry parsed = parseMessage(ControlEntry.parser(), entry, "The control log entry at index=" + index);
        return state.applyEntry(index, parsed).toByteArray();
    }

    @Override
    public Snapshot captureSnapshot() {
        Stream<SnapshotPart> parts = state.captureSnapshot();
        return directory -> {
            try (OutputStream output = new BufferedOutputStream(
                    Files.newOutputStream(directory.resolve(SNAPSHOT_FILE_NAME)), BUFFER_BYTES)) {
                // Stream.iterator() would buffer a whole column behind flatMap.
                parts.forEachOrdered(part -> writePart(part, output));
            } catch (UncheckedIOException exception) {
                throw exception.getCause();
            }
        };
    }

    @Override
    public void restoreSnapshot(Path directory) throws IOException {
        Path file = directory.resolve(SNAPSHOT_FILE_NAME);
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            state.restoreSnapshot(readParts(input));
        } catch (UncheckedIOException | IllegalArgumentException exception) {
            throw new IOException("Cannot restore file=" + file + ": " + exception.getMessage(), exception);
        }
    }

    private static void writePart(SnapshotPart part, OutputStream output) {
        try {
            part.writeDelimitedTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Iterator<SnapshotPart> readParts(InputStream input) {
        return new AbstractIterator<>() {
            @Override
            protected @Nullable SnapshotPart computeNext() {
                try {
                    SnapshotPart part = SnapshotPart.parseDelimitedFrom(input);
                    return part == null ? endOfData() : part;
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            }
        };
    }
}
