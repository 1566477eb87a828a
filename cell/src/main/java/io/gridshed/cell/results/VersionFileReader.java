package io.gridshed.cell.results;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.gridshed.proto.results.StoredVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a version's parts from a result snapshot of format version 1, which has one file per version. */
final class VersionFileReader {
    private VersionFileReader() {}

    static List<ByteString> readParts(Path snapshotDirectory, StoredVersion stored) throws IOException {
        ByteString content = UnsafeByteOperations.unsafeWrap(Files.readAllBytes(
                snapshotDirectory.resolve(stored.getPublication().getAttemptId() + ".parts")));
        List<ByteString> parts = new ArrayList<>();
        int startOffset = 0;
        for (long endOffset : stored.getPartEndOffsetsList()) {
            parts.add(content.substring(startOffset, Math.toIntExact(endOffset)));
            startOffset = Math.toIntExact(endOffset);
        }
        return parts;
    }
}
