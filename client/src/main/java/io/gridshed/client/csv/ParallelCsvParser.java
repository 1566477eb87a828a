package io.gridshed.client.csv;

import com.google.common.util.concurrent.Futures;
import io.gridshed.client.csv.CsvRecords.CsvRecord;
import io.gridshed.client.format.InvalidInputException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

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

    /** Thrown after the earlier rows are consumed, so that a defect in those is reported first. */
    private @Nullable InvalidInputException defect;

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

    private record ParsedBlock<T>(List<CsvRecord> block, String initialMarks, T result, String finalMarks) {}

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
        // The first block settles most decimal marks, and a small file starts no thread.
        consumeBlock(parseBlock(readBlock(blockChars), decimalMarks));
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_THREAD_COUNT);
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().name("csv-parser-", 0).factory())) {
            for (List<CsvRecord> next = readBlock(blockChars); !next.isEmpty(); next = readBlock(blockChars)) {
                List<CsvRecord> block = next;
                String marks = decimalMarks;
                pending.addLast(executor.submit(() -> parseBlock(block, marks)));
                consumeBlocks(2 * threadCount);
            }
            consumeBlocks(0);
        }
        if (defect != null) {
            throw defect;
        }
    }

    private List<CsvRecord> readBlock(int blockChars) throws IOException {
        List<CsvRecord> block = new ArrayList<>();
        try {
            for (int charCount = 0;
                    charCount < blockChars && defect == null;
                    charCount += block.getLast().charCount()) {
                CsvRecord row = file.getRows().readRow();
                if (row == null) {
                    break;
                }
                block.add(row);
            }
        } catch (InvalidInputException e) {
            defect = e;
        }
        return block;
    }

    private ParsedBlock<T> parseBlock(List<CsvRecord> block, String marks) throws IOException {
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
