package io.gridshed.simulator.deterministic;

import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.gridshed.simulator.deterministic.runtime.Coverage;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What one seed showed.
 *
 * @param violations empty if the seed passed; a line of a promise's checker starts with the promise's name
 * @param caseCounts how many cases each check examined, by its name
 * @param history all records and rows, in the order of their creation
 */
public record SimulationResult(
        long seed,
        List<String> violations,
        Multiset<Coverage> coverage,
        Map<String, Long> caseCounts,
        Duration simulatedTime,
        List<Object> history) {
    /** Returns the violations and the command that reproduces them. */
    public String describeFailure() {
        return "Seed %d failed:%n  %s%nReplay it with: gridshed simulate --seed %d --trace"
                .formatted(seed, String.join(System.lineSeparator() + "  ", violations), seed);
    }

    /** Returns a hash of the history, which is the same for every run of one seed on one build. */
    public String computeHistoryHash() {
        return Hashing.farmHashFingerprint64()
                .hashString(history.toString(), StandardCharsets.UTF_8)
                .toString();
    }
}
