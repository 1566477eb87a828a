package io.gridshed.cell.readings;

import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.server.readings.proto.ReadingFileBatch;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;

/** Consecutive rows of a readings file, with the index of their device. */
record FileRun(String fileName, ReadingFileBatch.Run rows, int deviceIndex, ReadingChunk chunk) {
    int getReadingsPerRow() {
        return Math.max(1, rows.getReadingsPerRow());
    }

    long getStartMillis(int readingOffset) {
        return chunk.getFirstIntervalStartMillis() + readingOffset * 1000L * chunk.getIntervalSeconds();
    }

    /** Prefixes {@code problem} with the file and the line of a reading. */
    String describeProblem(int readingOffset, String problem) {
        return "%s, line %d: %s"
                .formatted(fileName, rows.getFirstLine() + readingOffset / getReadingsPerRow(), problem);
    }

    /** Creates the error that refuses the whole file. */
    StatusRuntimeException createError(int readingOffset, String defect) {
        return Status.INVALID_ARGUMENT
                .withDescription(describeProblem(readingOffset, defect))
                .asRuntimeException();
    }
}
