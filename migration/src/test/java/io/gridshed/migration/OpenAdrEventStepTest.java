package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.centerstate.EventTable;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class OpenAdrEventStepTest {
    @Test
    void deliversTheStepsOfAnUnfinishedEventToItsRegions() throws IOException {
        var center = new ReleasedCenter();
        createEvent(center, "oe", 1, "event_ids: 'oe'");

        List<EventTable.Delivery> deliveries = center.migrateState().getEvents().listDeliveries();

        assertThat(deliveries).hasSize(2).allSatisfy(delivery -> {
            assertThat(delivery.spec().getRevision()).isEqualTo(2);
            assertThat(Stream.of(0, 10, 20, 30)
                            .map(minute ->
                                    EventSteps.getTargetWatts(delivery.spec(), center.nowMillis + minute * 60_000L)))
                    .containsExactly(500L, 0L, 1500L, 0L);
        });
    }

    @Test
    void runsNoReplacementInARegionThatHasNotReceivedIt() throws IOException {
        var center = new ReleasedCenter();
        createEvent(center, "oe", 1, "event_ids: 'oe'");
        createEvent(center, "oe-2", 2, "event_ids: 'oe' event_ids: 'oe-2'");

        assertThat(center.migrateState().getEvents().listDeliveries())
                .extracting(delivery -> delivery.spec().getEventId())
                .containsOnly("oe");
    }

    @Test
    void keepsAnOptOutOfAReplacedEventInForce() throws IOException {
        ReleasedRegion region = ReleasedRegion.createRegion(4);
        region.applyChange("enroll_devices { devices { device_id: 'd1' rated_watts: 1000 } }");
        region.applyChange(
                "add_restriction { restriction_id: 'x' kind: RESTRICTION_KIND_OPT_OUT device_ids: 'd1' event_id: 'oe' }");
        region.applyEntry(
                "event_spec { event_id: 'oe-2' revision: 1 end_millis: 1800000600000 replaced_event_ids: 'oe' }");

        assertThat(region.migrateState()
                        .findOptedOutDevices("oe-2", RoaringBitmap.bitmapOf(0))
                        .toArray())
                .containsExactly(0);
    }

    private static void createEvent(ReleasedCenter center, String eventId, int changeCount, String listedIds)
            throws IOException {
        center.applyEntry("""
                request {
                  request_id: '%1$s'
                  create_event {
                    event { event_id: '%1$s' target_watts: 1000 start_millis: 1800000000000 end_millis: 1800000600000 }
                    capacity_watts { key: 'north' value: 5000 }
                    capacity_watts { key: 'south' value: 5000 }
                  }
                  openadr_change { object {
                    id: 'oe' type: TYPE_EVENT change_count: %2$d origin {}
                    link {
                      %3$s active_event_id: '%1$s'
                      steps { start_millis: 1800000000000 end_millis: 1800000600000 watts: 1000 }
                      steps { start_millis: 1800001200000 end_millis: 1800001800000 watts: 3000 }
                    }
                  } }
                }""".formatted(eventId, changeCount, listedIds));
    }
}
