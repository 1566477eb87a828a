package io.gridshed.center.events;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.LoadReturn;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.dispatch.CapacityQuote;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReturnQuoterTest {
    private final LoadReturn loadReturn = requireNonNull(ReturnQuoter.sumReturns(Map.of(
            "north", createQuote(Map.of("split", 100_000L, "whole", 250_000L)),
            "south", createQuote(Map.of("split", 200_000L)))));

    @Test
    void addsTheExcessesOfAFeederInTwoRegions() {
        assertThat(loadReturn.feederExcessMw()).isEqualTo(Map.of("split", 0.3, "whole", 0.25));
    }

    @Test
    void warnsOfTheLargestExcessAndCountsTheFeeders() {
        assertThat(ReturnQuoter.listWarnings(EventRecord.getDefaultInstance(), loadReturn))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("feeder=split", "0.300 MW"),
                        warning -> assertThat(warning).contains("2 feeders"));
    }

    private static CapacityQuote createQuote(Map<String, Long> excessWattsByFeeder) {
        CapacityQuote.Builder quote = CapacityQuote.newBuilder();
        excessWattsByFeeder.forEach((feeder, watts) -> quote.getPlanBuilder()
                .getReturnForecastBuilder()
                .addFeederExcessesBuilder()
                .setFeeder(feeder)
                .setExcessWatts(watts));
        return quote.build();
    }
}
