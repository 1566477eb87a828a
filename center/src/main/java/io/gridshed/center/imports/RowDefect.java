package io.gridshed.center.imports;

/** What is wrong with the row that starts on line {@code lineNumber} of a file. */
public record RowDefect(int lineNumber, String message) {}
