package io.gridshed.archive;

import io.gridshed.archive.proto.ArchivedChunk;
import io.gridshed.archive.proto.ArchivedSnapshot;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A chunk's name starts with the sequence of the snapshot that was the newest at its upload. Garbage collection after a
 * snapshot deletes only chunks with a lower one, and so none that a running upload can still commit.
 */
final class ChunkNames {
    private static final Pattern NAME = Pattern.compile("\\d{1,18}-\\p{XDigit}{64}");

    private ChunkNames() {}

    static String formatName(long snapshotSequence, String contentHash) {
        return snapshotSequence + "-" + contentHash;
    }

    static boolean isChunkName(String name) {
        return NAME.matcher(name).matches();
    }

    static long getSnapshotSequence(String name) {
        return Long.parseLong(name.substring(0, name.indexOf('-')));
    }

    static String getContentHash(String name) {
        return name.substring(name.indexOf('-') + 1);
    }

    static Stream<String> streamNames(ArchivedSnapshot snapshot) {
        return snapshot.getFilesList().stream()
                .flatMap(file -> file.getChunksList().stream())
                .map(ArchivedChunk::getName);
    }
}
