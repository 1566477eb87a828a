package io.gridshed.gateway.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicFiltersTest {
    private final TopicFilters filters = new TopicFilters();

    @ParameterizedTest
    @CsvSource({
        "d/1/#,true",
        "d/1/+/sync,true",
        "d/1/down/sync,true",
        "d/1/down/sync/#,true",
        "d/1/down/+,true",
        "d/1/down/syn,false",
        "d/1/down/syncs/#,false",
        "d/1/down/sync/+/#,false",
        "d/1/+,false",
        "d/1/down/sync/+,false",
        "d/1/down/desired,false"
    })
    void matchesWildcards(String filter, boolean expectedMatch) {
        assertThat(filters.addFilter(filter)).isTrue();

        assertThat(filters.matchesTopic("d/1/down/sync")).isEqualTo(expectedMatch);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d/#/sync", "d/1/down#", "d/1+/down"})
    void refusesMalformedFilter(String filter) {
        assertThat(filters.addFilter(filter)).isFalse();
    }
}
