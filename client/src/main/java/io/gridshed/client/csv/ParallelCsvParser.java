package io.gridshed.client.csv;

import com.google.common.util.concurrent.Futures;
import io.gridshed.client.csv.CsvBlockSplitter.Block;
import io.gridshed.client.format.InvalidInputException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Parses blocks of a CSV file's rows on several threads, and hands the results to the calling thread in the file's order. Each
 * row has the values, line number and errors that it would have with one {@link CsvReader}.
 *
 * @param <T> the result of one block
 */
public final class ParallelCsvParser<T> {
    private static final int BLOCK_CHARS = 1 << 18;

    /** The calling thread, which reads and consumes, keeps about this many busy. */
    private static final int MAX_THREAD_COUNT = 4;

    private final CsvReader file;
    private final BlockParser<T> parser;
    private final BlockConsumer<T> consumer;
    private final Deque<Future<ParsedBlock<T>>> pending = new ArrayDeque<>();
    private String decimalMarks;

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

    private record ParsedBlock<T>(Block block, String initialMarks, T result, String finalMarks) {}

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
        new ParallelCsvParser<>(file, parser, consumer).parseFile(file.splitRows(blockChars));
    }

    private void parseFile(CsvBlockSplitter splitter) throws IOException {
        // The first block settles most decimal marks, and a small file starts no thread.
        Optional<Block> first = splitter.readBlock();
        if (first.isPresent()) {
            consumeBlock(parseBlock(first.get(), decimalMarks));
        }
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_THREAD_COUNT);
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("csv-parser-", 0).factory())) {
            for (Optional<Block> next = readBlock(splitter); next.isPresent(); next = readBlock(splitter)) {
                Block block = next.get();
                String marks = decimalMarks;
                pending.addLast(executor.submit(() -> parseBlock(block, marks)));
                consumeBlocks(2 * threadCount);
            }
            consumeBlocks(0);
        }
    }

    private Optional<Block> readBlock(CsvBlockSplitter splitter) throws IOException {
        try {
            return splitter.readBlock();
        } catch (InvalidInputException e) {
            // A defect in an earlier row is reported first.
            consumeBlocks(0);
            throw e;
        }
    }

    private ParsedBlock<T> parseBlock(Block block, String marks) throws IOException {
        try (CsvReader rows = file.openBlock(block, marks)) {
            return new ParsedBlock<>(block, marks, parser.parseRows(rows), rows.getDecimalMarks());
        }
    }

    private void consumeBlocks(int maxPendingCount) throws IOException {
        while (pending.size() > maxPendingCount) {
            consumeBlock(Futures.getChecked(pending.removeFirst(), IOException.class));
        }
    }

    /** Parses a block again if an earlier one has settled a decimal mark meanwhile, which happens once per column at most. */
    private void consumeBlock(ParsedBlock<T> parsed) throws IOException {
        ParsedBlock<T> valid =
                parsed.initialMarks().equals(decimalMarks) ? parsed : parseBlock(parsed.block(), decimalMarks);
        decimalMarks = valid.finalMarks();
        consumer.acceptBlock(valid.result());
    }
}
