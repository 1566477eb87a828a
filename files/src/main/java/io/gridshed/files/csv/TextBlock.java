package io.gridshed.files.csv;

import java.util.regex.MatchResult;

/** Consecutive lines of a file. */
record TextBlock(String text, long firstLineNumber) {
    TextBlock appendBlock(TextBlock next) {
        return text.isEmpty() ? next : new TextBlock(text + next.text, firstLineNumber);
    }

    /** Returns the lines from {@code lineNumber} on. */
    TextBlock dropLinesBefore(long lineNumber) {
        int start = CsvRecords.LINE_BREAK
                .matcher(text)
                .results()
                .limit(lineNumber - firstLineNumber)
                .mapToInt(MatchResult::end)
                .max()
                .orElse(0);
        return new TextBlock(text.substring(start), lineNumber);
    }
}
