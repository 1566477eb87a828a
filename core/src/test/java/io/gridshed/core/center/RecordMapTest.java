package io.gridshed.core.center;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.center.proto.Decision;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordMapTest {
    private long storedBytes;
    private final RecordMap<Decision> records = new RecordMap<>(
            content -> {
                storedBytes += content.size();
                return PageStore.IN_MEMORY.writePage(content);
            },
            Decision.parser(),
            Decision::getRequestId);

    /** About ten pairs of this many keys have the same hash. */
    @Test
    void findsEveryKeyAndMovesTheRecordsToTheStore() {
        List<Decision> decisions = new Random(1)
                .longs(300_000)
                .mapToObj(key -> createDecision(Long.toString(key), 10))
                .toList();
        decisions.forEach(records::putRecord);

        assertThat(IntStream.range(0, decisions.size())
                        .filter(ordinal ->
                                records.findOrdinal(decisions.get(ordinal).getRequestId()) != ordinal))
                .isEmpty();
        assertThat(records.findRecord("unknown")).isEmpty();
        assertThat(storedBytes)
                .isGreaterThan(decisions.stream()
                        .mapToLong(Decision::getSerializedSize)
                        .sum());
    }

    @Test
    void keepsTheOrderOfReplacedRecordsAndLeavesASnapshotUnchanged() {
        var random = new Random(1);
        Map<String, Decision> expected = new LinkedHashMap<>();
        for (int round = 0; round < 10; round++) {
            List<Decision> expectedSnapshot = List.copyOf(expected.values());
            List<Decision> snapshot = records.createSnapshot();
            for (int change = 0; change < 300; change++) {
                Decision decision = createDecision("key-" + random.nextInt(500), random.nextInt(6000));
                records.putRecord(decision);
                expected.put(decision.getRequestId(), decision);
            }

            assertThat(snapshot).isEqualTo(expectedSnapshot);
            expected.forEach(
                    (key, decision) -> assertThat(records.findRecord(key)).contains(decision));
        }
    }

    private static Decision createDecision(String requestId, int contentBytes) {
        return Decision.newBuilder()
                .setRequestId(requestId)
                .setRestrictionId("x".repeat(contentBytes))
                .build();
    }
}
