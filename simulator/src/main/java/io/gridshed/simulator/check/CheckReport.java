package io.gridshed.simulator.check;

import java.util.List;
import java.util.Locale;

/** The outcome of a history check, with one result per {@link Promise} in declaration order. */
public record CheckReport(List<PromiseResult> promises) {
    /**
     * @param caseCount how many cases in the history put the promise to the test; 0 means that the run shows nothing
     *     about it
     * @param samples descriptions of the first few violations found
     */
    public record PromiseResult(
            Promise promise, String statement, long caseCount, long violationCount, List<String> samples) {}

    public long getViolationCount() {
        return promises.stream().mapToLong(PromiseResult::violationCount).sum();
    }

    public PromiseResult getResult(Promise promise) {
        return promises.get(promise.ordinal());
    }

    /** Returns a table with a line per promise, and the sample violations under it. */
    public String formatSummary() {
        var text = new StringBuilder("%-7s %-10s %13s %11s%n".formatted("PROMISE", "RESULT", "CASES", "VIOLATIONS"));
        for (PromiseResult result : promises) {
            String verdict = result.violationCount() > 0 ? "VIOLATED" : result.caseCount() > 0 ? "kept" : "untested";
            text.append(String.format(
                    Locale.ROOT,
                    "%-7s %-10s %,13d %,11d  %s%n",
                    result.promise(),
                    verdict,
                    result.caseCount(),
                    result.violationCount(),
                    result.statement()));
            result.samples().forEach(sample -> text.append("        %s%n".formatted(sample)));
        }
        return text.toString();
    }
}
