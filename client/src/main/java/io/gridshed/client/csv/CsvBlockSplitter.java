package io.gridshed.client.csv;

import io.gridshed.client.format.InvalidInputException;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.Optional;

/** Cuts CSV text into blocks of whole rows. It follows only quotes and line breaks, so it is much faster than a parser. */
final class CsvBlockSplitter {
    private static final int MAX_ROW_CHARS = 2 * BoundedLineStream.MAX_LINE_BYTES;

    private final Reader input;
    private final String sourceName;
    private final char separator;
    private final int blockChars;
    private char[] remainder = {};
    private long lineCount;
    private boolean isAtEnd;

    /** The first {@code length} characters of {@code text}, which follow {@code precedingLineCount} lines of the file. */
    @SuppressWarnings("ArrayRecordComponent")
    record Block(char[] text, int length, long precedingLineCount) {}

    CsvBlockSplitter(Reader input, String sourceName, CsvHeader header, int blockChars) {
        this.input = input;
        this.sourceName = sourceName;
        this.blockChars = blockChars;
        separator = header.separator();
        lineCount = header.lastLineNumber();
    }

    Optional<Block> readBlock() throws IOException {
        long precedingLineCount = lineCount;
        while (!isAtEnd) {
            if (remainder.length > MAX_ROW_CHARS) {
                throw new InvalidInputException("%s, line %d: malformed CSV: a quote is not closed within %d characters"
                        .formatted(sourceName, lineCount + 1, MAX_ROW_CHARS));
            }
            char[] text = Arrays.copyOf(remainder, remainder.length + blockChars);
            int length = fillBuffer(text, remainder.length);
            int end = isAtEnd ? length : skipWholeRows(text);
            remainder = Arrays.copyOfRange(text, end, length);
            if (end > 0) {
                return Optional.of(new Block(text, end, precedingLineCount));
            }
        }
        return Optional.empty();
    }

    private int fillBuffer(char[] text, int offset) throws IOException {
        int length = offset;
        while (length < text.length && !isAtEnd) {
            int charCount = input.read(text, length, text.length - length);
            isAtEnd = charCount < 0;
            length += Math.max(charCount, 0);
        }
        return length;
    }

    /** Returns the end of the last whole row, and counts the lines up to it. The last character may be half of CR LF. */
    private int skipWholeRows(char[] text) {
        int end = 0;
        int rowLineCount = 0;
        int closingQuote = Integer.MIN_VALUE;
        boolean isQuoted = false;
        for (int position = findSpecial(text, 0);
                position < text.length - 1;
                position = findSpecial(text, position + 1)) {
            char character = text[position];
            if (character == '"' && isQuoted) {
                isQuoted = false;
                closingQuote = position;
            } else if (character == '"') {
                isQuoted = closingQuote == position - 1 || isStartOfValue(text, position);
            } else if (character == '\n' || (character == '\r' && text[position + 1] != '\n')) {
                rowLineCount++;
                if (!isQuoted) {
                    end = position + 1;
                    lineCount += rowLineCount;
                    rowLineCount = 0;
                }
            }
        }
        return end;
    }

    /** Returns the next position that may hold a quote or a line break. */
    private static int findSpecial(char[] text, int start) {
        int position = start;
        while (position < text.length && text[position] > '"') {
            position++;
        }
        return position;
    }

    /** A quote elsewhere, as in {@code 5" pipe}, is an ordinary character. */
    private boolean isStartOfValue(char[] text, int position) {
        for (int earlier = position - 1; earlier >= 0; earlier--) {
            char character = text[earlier];
            if (character == separator || character == '\n' || character == '\r') {
                return true;
            }
            if (character > ' ') {
                return false;
            }
        }
        return true;
    }
}
