package io.gridshed.simulator.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The outcome of a history check, with one result per {@link Promise} in declaration order. */
public record CheckReport(List<PromiseResult> promises) {
    /**
     * @param isClaimed whether the scenario says that it tests the promise
     * @param untestedReason why the run can have no case; null if it has one, or should have one
     * @param caseCount how many cases in the history put the promise to the test; 0 means that the run shows nothing
     *     about it
     * @param undecidedCount reachable devices that were still waiting for a release when the history ended
     * @param samples descriptions of the first few violations found
     */
    public record PromiseResult(
            Promise promise,
            String statement,
            boolean isClaimed,
            @Nullable String untestedReason,
            long caseCount,
            long violationCount,
            long undecidedCount,
            List<String> samples) {
        private boolean hasFailed() {
            return violationCount > 0 || undecidedCount > 0 || lacksCases();
        }

        private boolean lacksCases() {
            return caseCount == 0 && (isClaimed || untestedReason == null);
        }

        private String describeVerdict() {
            if (violationCount > 0) {
                return "VIOLATED";
            }
            if (undecidedCount > 0) {
                return "UNDECIDED";
            }
            return caseCount > 0 ? "kept" : lacksCases() ? "UNTESTED" : "untested";
        }
    }

    /** Returns whether no promise is violated, undecided, or untested although the run claims or exercises it. */
    @JsonProperty("has_passed")
    public boolean hasPassed() {
        return promises.stream().noneMatch(PromiseResult::hasFailed);
    }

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
            text.append(String.format(
                    Locale.ROOT,
                    "%-7s %-10s %,13d %,11d  %s%n",
                    result.promise(),
                    result.describeVerdict(),
                    result.caseCount(),
                    result.violationCount(),
                    result.statement()));
            if (result.untestedReason() != null) {
                text.append("        %s%n".formatted(result.untestedReason()));
            }
            if (result.undecidedCount() > 0) {
                text.append("        The history ends before %d online devices were sent their release%n"
                        .formatted(result.undecidedCount()));
            }
            result.samples().forEach(sample -> text.append("        %s%n".formatted(sample)));
        }
        return text.toString();
    }
}
