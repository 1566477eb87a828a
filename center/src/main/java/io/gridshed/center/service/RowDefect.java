package io.gridshed.center.service;

/** What is wrong with the row that starts on line {@code lineNumber} of a file. */
record RowDefect(int lineNumber, String message) {}
