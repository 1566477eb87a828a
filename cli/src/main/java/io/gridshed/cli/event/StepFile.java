package io.gridshed.cli.event;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.EventSteps;
import io.gridshed.cli.operator.LocalTimes;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.TargetStep;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.files.format.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the steps of an event from a CSV file with the columns {@code start} and {@code target_mw}. */
final class StepFile {
    static final String DESCRIPTION =
            "A CSV file with the columns start and target_mw. Each row holds until the next; without --end, a last row of 0 is the end.";

    private StepFile() {}

    /** A start without a date is on that of the previous row, and in the first row today, or the nearest to the {@code amended} event. */
    static List<TargetStep> readSteps(Path file, LocalTimes times, @Nullable EventSummary amended) throws IOException {
        List<TargetStep> steps = new ArrayList<>();
        try (CsvReader reader = CsvReader.openReader(file, List.of("start", "target_mw"))) {
            Column start = reader.getColumn("start");
            Column target = reader.getColumn("target_mw");
            while (reader.nextRow()) {
                if (steps.size() == EventSteps.MAX_STEP_COUNT) {
                    throw reader.createError("an event may have at most " + EventSteps.MAX_STEP_COUNT + " steps");
                }
                TargetStep previous = Iterables.getLast(steps, null);
                String startText = start.getText();
                double targetMw = target.getDouble();
                try {
                    var step = new TargetStep(
                            previous == null && amended != null
                                    ? times.parseAmendedStep("start", startText, amended.start(), amended.end())
                                    : requireNonNull(times.parseTime(
                                            "start", startText, previous == null ? null : previous.start())),
                            targetMw);
                    step.checkStep(previous);
                    steps.add(step);
                } catch (InvalidInputException e) {
                    throw reader.createError(String.valueOf(e.getMessage()));
                }
            }
            if (steps.isEmpty()) {
                throw reader.createError("the file has no step");
            }
        }
        return steps;
    }
}
