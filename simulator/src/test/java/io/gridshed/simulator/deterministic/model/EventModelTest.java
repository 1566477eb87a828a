package io.gridshed.simulator.deterministic.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import io.gridshed.proto.cell.EventSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventModelTest {
    @ParameterizedTest
    @CsvSource({
        "north, 70, 900, 71, 120, true",
        "south, 70, 900, 71, 120, false",
        "north, 119, 900, 71, 120, false",
        "north, 70, 117, 71, 120, false",
        "north, 70, 900, 118, 180, false",
        "north, 70, 900, 71, 117, false"
    })
    void findsOnlyAGapThatBeginsWhileTheRegionHasItsRevision(
            String deliveredRegion,
            long deliveredSeconds,
            long withdrawnSeconds,
            long commandSeconds,
            long intervalStartSeconds,
            boolean isGapStartExpected) {
        var events = new EventModel();
        EventSpec.Builder spec = EventSpec.newBuilder().setEventId("E1");
        spec.addStepsBuilder().setStartMillis(118_000);
        spec.addStepsBuilder().setStartMillis(166_000).setWatts(1_000_000);
        events.addDelivery(deliveredRegion, deliveredSeconds * 1000, spec.build());
        events.addDelivery(
                deliveredRegion, withdrawnSeconds * 1000, spec.clearSteps().build());

        assertThat(events.hasDeliveredGapStart(
                        "north", "E1", Range.openClosed(commandSeconds * 1000, intervalStartSeconds * 1000)))
                .isEqualTo(isGapStartExpected);
    }

    @Test
    void omitsTheShareThatAnotherRegionHasCancelledOnlyAfterItsRamp() {
        var events = new EventModel();
        EventSpec.Builder spec = EventSpec.newBuilder().setEventId("E1").setEndMillis(900_000);
        events.addDelivery(
                "south", 0, spec.setTargetWatts(15).setTotalTargetWatts(30).build());
        EventSpec raised = spec.setTargetWatts(35).setTotalTargetWatts(70).build();
        events.addLocalCancel("south", "E2", 10_000, 0);
        assertThat(events.computeCommandedWatts("north", raised, 20_000)).isEqualTo(70);

        events.addLocalCancel("south", "E1", 10_000, 60_000);

        assertThat(events.computeCommandedWatts("north", raised, 20_000)).isEqualTo(50);
        assertThat(events.computeCommandedWatts("north", raised, 70_000)).isEqualTo(35);
        assertThat(events.computeCommandedWatts("south", raised, 70_000)).isEqualTo(70);
    }
}
