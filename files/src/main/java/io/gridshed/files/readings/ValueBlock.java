package io.gridshed.files.readings;

import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.csv.ParallelCsvParser;
import io.gridshed.files.format.InvalidInputException;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the values of one block of a CSV file, so that several threads parse and one sink receives them in the file's order. */
final class ValueBlock implements MeterValueSink {
    private final List<Step> steps = new ArrayList<>();
    private final DoubleArrayList values = new DoubleArrayList();
    private @Nullable Selection selection;
    private @Nullable Run openRun;

    /** Runs on the sink's thread. */
    @FunctionalInterface
    interface Step {
        void applyTo(MeterValueSink sink) throws IOException;
    }

    /** Reads the rows of one block, and throws at the first defect. */
    @FunctionalInterface
    interface RowParser {
        void readRows(CsvReader rows, ValueBlock block) throws IOException;
    }

    /** @param file has read no row */
    static void parseFile(CsvReader file, RowParser parser, MeterValueSink sink) throws IOException {
        ParallelCsvParser.parseBlocks(
                file,
                rows -> {
                    var block = new ValueBlock();
                    try {
                        parser.readRows(rows, block);
                    } catch (InvalidInputException e) {
                        block.addStep(_ -> {
                            throw e;
                        });
                    }
                    return block.steps;
                },
                steps -> {
                    for (Step step : steps) {
                        step.applyTo(sink);
                    }
                });
    }

    /** Records a step, which must not select another series. */
    void addStep(Step step) {
        steps.add(step);
        openRun = null;
    }

    @Override
    public void selectSeries(MeterKey meter, int seriesCode, long revision) {
        var next = new Selection(meter, seriesCode, revision);
        if (!next.equals(selection)) {
            selection = next;
            addStep(next);
        }
    }

    @Override
    public void addValue(long lineNumber, long startSeconds, int intervalSeconds, double wattHours, int quality) {
        if (openRun == null || !openRun.tryExtend(lineNumber, startSeconds, intervalSeconds, quality)) {
            var run = new Run(lineNumber, startSeconds, intervalSeconds, quality);
            addStep(run);
            openRun = run;
        }
        values.add(wattHours);
    }

    @Override
    public void skipRow() {
        addStep(MeterValueSink::skipRow);
    }

    @Override
    public void skipRecord(String description) {
        addStep(sink -> sink.skipRecord(description));
    }

    @Override
    public void rejectValue(String problem) {
        addStep(sink -> sink.rejectValue(problem));
    }

    private record Selection(MeterKey meter, int seriesCode, long revision) implements Step {
        @Override
        public void applyTo(MeterValueSink sink) throws IOException {
            sink.selectSeries(meter, seriesCode, revision);
        }
    }

    /** Values of consecutive intervals, whose line numbers have a constant difference. */
    private final class Run implements Step {
        private final int firstIndex = values.size();
        private final long firstLineNumber;
        private final long firstStartSeconds;
        private final int intervalSeconds;
        private final int quality;
        private long lineDifference;
        private int valueCount = 1;

        Run(long firstLineNumber, long firstStartSeconds, int intervalSeconds, int quality) {
            this.firstLineNumber = firstLineNumber;
            this.firstStartSeconds = firstStartSeconds;
            this.intervalSeconds = intervalSeconds;
            this.quality = quality;
        }

        boolean tryExtend(long lineNumber, long startSeconds, int seconds, int valueQuality) {
            lineDifference = valueCount == 1 ? lineNumber - firstLineNumber : lineDifference;
            boolean isNext = lineNumber == firstLineNumber + valueCount * lineDifference
                    && startSeconds == firstStartSeconds + (long) valueCount * seconds
                    && seconds == intervalSeconds
                    && valueQuality == quality;
            valueCount += isNext ? 1 : 0;
            return isNext;
        }

        @Override
        public void applyTo(MeterValueSink sink) {
            for (int index = 0; index < valueCount; index++) {
                sink.addValue(
                        firstLineNumber + index * lineDifference,
                        firstStartSeconds + (long) index * intervalSeconds,
                        intervalSeconds,
                        values.getDouble(firstIndex + index),
                        quality);
            }
        }
    }
}
