package io.gridshed.simulator.deterministic.runtime;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.gridshed.simulator.check.Promise;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects what a simulation observes besides its history: coverage, violated invariants and an optional trace. */
public final class RunObserver {
    private final EventQueue queue;
    private final @Nullable Consumer<String> traceOutput;
    private final Multiset<Coverage> coverage = EnumMultiset.create(Coverage.class);
    private final Multiset<Promise> modelCases = EnumMultiset.create(Promise.class);
    private final Multiset<Invariant> invariantCases = EnumMultiset.create(Invariant.class);
    private final Set<String> violations = new LinkedHashSet<>();

    public RunObserver(EventQueue queue, @Nullable Consumer<String> traceOutput) {
        this.queue = queue;
        this.traceOutput = traceOutput;
    }

    public void countCase(Coverage situation) {
        coverage.add(situation);
    }

    public void countCaseIf(boolean isReached, Coverage situation) {
        coverage.add(situation, isReached ? 1 : 0);
    }

    public Multiset<Coverage> getCoverage() {
        return coverage;
    }

    /** Counts a comparison with the reference model, and reports it unless {@code isKept}. */
    public void checkModelCase(Promise promise, boolean isKept, Supplier<String> describeViolation) {
        modelCases.add(promise);
        if (!isKept) {
            reportViolation("Model of " + promise + ": " + describeViolation.get());
        }
    }

    public int countModelCases(Promise promise) {
        return modelCases.count(promise);
    }

    /** Counts a case of {@code invariant}, and reports it unless {@code isKept}. */
    public void checkInvariant(Invariant invariant, boolean isKept, Supplier<String> describeViolation) {
        invariantCases.add(invariant);
        if (!isKept) {
            reportViolation(describeViolation.get());
        }
    }

    public int countInvariantCases(Invariant invariant) {
        return invariantCases.count(invariant);
    }

    public void reportViolation(String description) {
        violations.add(description);
        writeTrace(() -> "VIOLATION " + description);
    }

    public List<String> getViolations() {
        return List.copyOf(violations);
    }

    /** Writes one line, after the seconds since the start. {@code line} must not draw random numbers. */
    public void writeTrace(Supplier<String> line) {
        if (traceOutput != null) {
            double seconds = (double) (queue.getNowMicros() - EventQueue.START_MICROS) / EventQueue.SECOND;
            traceOutput.accept(String.format(Locale.ROOT, "%11.6f %s", seconds, line.get()));
        }
    }
}
