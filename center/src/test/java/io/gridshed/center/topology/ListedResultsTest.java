package io.gridshed.center.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.center.CellIdentity;
import io.gridshed.replication.ReplicatedLog;
import io.gridshed.settlement.results.RegionalManifest;
import io.gridshed.settlement.results.ResultStage;
import io.gridshed.settlement.results.ResultTotals;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListedResultsTest {
    @Test
    void theLastPublishedVersionsOfManyYearsFitInOneEntry() {
        Map<String, Integer> versions = RegionService.selectListedVersions(IntStream.range(0, 60_000)
                .mapToObj(ListedResultsTest::createManifest)
                .toList());

        assertThat(versions).containsKey(createManifest(59_999).eventId());
        assertThat(CellIdentity.newBuilder()
                        .putAllListedResultVersions(versions)
                        .build()
                        .getSerializedSize())
                .isLessThan(ReplicatedLog.MAX_ENTRY_BYTES / 2);
    }

    private static RegionalManifest createManifest(int number) {
        Instant start = Instant.EPOCH.plusSeconds(600L * number);
        Instant end = start.plusSeconds(300);
        return new RegionalManifest(
                1,
                "%064d".formatted(number),
                "north",
                /* cell= */ null,
                1,
                "",
                ResultStage.FINAL,
                "",
                end,
                new RegionalManifest.Cut(1, 1),
                new VerificationParameters(
                        BaselineMethod.CONTROL_GROUP, start, end, 300, ZoneOffset.UTC, List.of(), List.of(), 0, 150),
                1,
                "",
                new ResultTotals(1, 1, 0, 0, 0L, 0L, 0, 0, 0, 0, Map.of(), null, null, null, null),
                List.of(),
                null,
                null);
    }
}
