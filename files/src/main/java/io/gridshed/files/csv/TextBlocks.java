package io.gridshed.files.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;

/** Reads a text in blocks of whole lines. It knows nothing of CSV. */
final class TextBlocks {
    private final BufferedReader input;
    private final int blockChars;
    private char[] buffer = new char[1 << 12];
    private int length;
    private long nextLineNumber;
    private boolean hasEnded;
    private boolean isTruncated;

    TextBlocks(BufferedReader input, long firstLineNumber, int blockChars) {
        this.input = input;
        this.blockChars = blockChars;
        nextLineNumber = firstLineNumber;
    }

    boolean hasMoreText() {
        return !hasEnded && !isTruncated;
    }

    /** Returns whether the last block ends within a line that is longer than any record may be. */
    boolean isTruncated() {
        return isTruncated;
    }

    /** Returns {@code blockChars} characters and the rest of their last line. */
    TextBlock readBlock() throws IOException {
        length = 0;
        while (hasMoreText() && (length < blockChars || !endsWithLineBreak())) {
            if (length == buffer.length) {
                buffer = Arrays.copyOf(buffer, 2 * length);
            }
            int charCount =
                    input.read(buffer, length, Math.clamp((long) blockChars - length, 1, buffer.length - length));
            hasEnded = charCount < 0;
            length += Math.max(0, charCount);
            isTruncated = length > blockChars + 2 * CsvRecords.MAX_RECORD_CHARS;
        }
        var block = new TextBlock(new String(buffer, 0, length), nextLineNumber);
        nextLineNumber += countLineBreaks();
        return block;
    }

    private boolean endsWithLineBreak() throws IOException {
        if (buffer[length - 1] != '\r') {
            return buffer[length - 1] == '\n';
        }
        input.mark(1);
        boolean isComplete = input.read() != '\n';
        input.reset();
        return isComplete;
    }

    private int countLineBreaks() {
        int lineBreakCount = 0;
        for (int index = 0; index < length; index++) {
            char character = buffer[index];
            if (character <= '\r'
                    && (character == '\r' || (character == '\n' && (index == 0 || buffer[index - 1] != '\r')))) {
                lineBreakCount++;
            }
        }
        return lineBreakCount;
    }
}
