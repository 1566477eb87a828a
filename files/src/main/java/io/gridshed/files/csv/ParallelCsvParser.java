package io.gridshed.files.csv;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Parses blocks of a CSV file's rows on several threads, and hands the results to the calling thread in the file's order. Each
 * row has the values, line number and errors that it would have with one {@link CsvReader}.
 *
 * <p>A block ends at any line break. If that is within a quoted value, the CSV library fails on the block's last row, and the next
 * block is parsed again with that row's lines before it.
 *
 * @param <T> the result of one block
 */
public final class ParallelCsvParser<T> {
    private static final int BLOCK_CHARS = 1 << 19;

    /** The calling thread, which reads and consumes, keeps about this many busy. */
    private static final int MAX_THREAD_COUNT = 8;

    private final CsvReader file;
    private final BlockParser<T> parser;
    private final BlockConsumer<T> consumer;
    private final Deque<Future<ParsedBlock<T>>> pending = new ArrayDeque<>();
    private String decimalMarks;

    /** The lines of the consumed blocks that are no valid rows by themselves. */
    private TextBlock remainder = new TextBlock("", 0);

    /** Parses one block. It returns a defect as part of its result, and has no side effect, since it may run twice. */
    @FunctionalInterface
    public interface BlockParser<T> {
        T parseRows(CsvReader rows) throws IOException;
    }

    /** Receives the result of one block. An exception ends the parsing. */
    @FunctionalInterface
    public interface BlockConsumer<T> {
        void acceptBlock(T block) throws IOException;
    }

    private record ParsedBlock<T>(TextBlock text, String initialMarks, T result, String finalMarks, CheckedRows rows) {}

    private ParallelCsvParser(CsvReader file, BlockParser<T> parser, BlockConsumer<T> consumer) {
        this.file = file;
        this.parser = parser;
        this.consumer = consumer;
        decimalMarks = file.getDecimalMarks();
    }

    /** @param file has read no row */
    public static <T> void parseBlocks(CsvReader file, BlockParser<T> parser, BlockConsumer<T> consumer)
            throws IOException {
        parseBlocks(file, BLOCK_CHARS, parser, consumer);
    }

    static <T> void parseBlocks(CsvReader file, int blockChars, BlockParser<T> parser, BlockConsumer<T> consumer)
            throws IOException {
        new ParallelCsvParser<>(file, parser, consumer).parseFile(blockChars);
    }

    private void parseFile(int blockChars) throws IOException {
        TextBlocks blocks = file.openTextBlocks(blockChars);
        TextBlock next = blocks.readBlock();
        // The first block settles most decimal marks, and a small file starts no thread.
        if (blocks.hasMoreText()) {
            consumeBlock(parseBlock(next, decimalMarks));
            next = parseMiddleBlocks(blocks);
        }
        TextBlock last = remainder.appendBlock(next);
        consumer.acceptBlock(parser.parseRows(
                file.openBlock(file.getRows().openLastBlock(last, blocks.isTruncated()), decimalMarks)));
    }

    /** Returns the block that follows the consumed ones. */
    private TextBlock parseMiddleBlocks(TextBlocks blocks) throws IOException {
        int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("csv-parser-", 0).factory())) {
            while (true) {
                TextBlock block = blocks.readBlock();
                if (!blocks.hasMoreText()) {
                    consumeBlocks(0);
                    return block;
                }
                String marks = decimalMarks;
                pending.addLast(executor.submit(() -> parseBlock(block, marks)));
                consumeBlocks(2 * threadCount);
            }
        }
    }

    private ParsedBlock<T> parseBlock(TextBlock text, String marks) throws IOException {
        try (CsvReader rows = file.openBlock(file.getRows().openMiddleBlock(text), marks)) {
            return new ParsedBlock<>(text, marks, parser.parseRows(rows), rows.getDecimalMarks(), rows.getRows());
        }
    }

    private void consumeBlocks(int maxPendingCount) throws IOException {
        while (pending.size() > maxPendingCount) {
            consumeBlock(Futures.getChecked(pending.removeFirst(), IOException.class));
        }
    }

    /** Parses a block again if an earlier one has left a remainder, or has settled a decimal mark meanwhile. */
    private void consumeBlock(ParsedBlock<T> parsed) throws IOException {
        ParsedBlock<T> valid =
                remainder.text().isEmpty() && parsed.initialMarks().equals(decimalMarks)
                        ? parsed
                        : parseBlock(remainder.appendBlock(parsed.text()), decimalMarks);
        decimalMarks = valid.finalMarks();
        consumer.acceptBlock(valid.result());
        remainder = file.getRows().finishBlock(valid.rows(), valid.text());
    }
}
