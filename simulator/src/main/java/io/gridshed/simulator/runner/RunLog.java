package io.gridshed.simulator.runner;

import io.gridshed.simulator.history.ReferenceClock;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** The progress lines of a timeline, and the failures that the history's checkers cannot see. Thread-safe. */
final class RunLog {
    private volatile long startMicros = ReferenceClock.getMicros();
    private final Consumer<String> progressListener;
    private final List<String> violations = new CopyOnWriteArrayList<>();

    RunLog(Consumer<String> progressListener) {
        this.progressListener = progressListener;
    }

    void setStartMicros(long startMicros) {
        this.startMicros = startMicros;
    }

    long getStartMicros() {
        return startMicros;
    }

    void printProgress(String message) {
        double elapsedSeconds = (ReferenceClock.getMicros() - startMicros) / 1e6;
        progressListener.accept(String.format(Locale.ROOT, "%7.1f s  %s", elapsedSeconds, message));
    }

    void addViolation(String description) {
        violations.add(description);
        printProgress("VIOLATION: " + description);
    }

    List<String> getViolations() {
        return List.copyOf(violations);
    }
}
