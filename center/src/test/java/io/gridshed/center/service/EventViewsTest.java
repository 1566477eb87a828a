package io.gridshed.center.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.client.operator.EventState;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.Share;
import org.junit.jupiter.api.Test;

class EventViewsTest {
    @Test
    void neverShowsACancelledEventAsActive() {
        EventRecord event = EventRecord.newBuilder()
                .setEndMillis(60_000)
                .putShares("north", Share.getDefaultInstance())
                .setIsCancelled(true)
                .setCancelMillis(600_000)
                .build();

        assertThat(EventViews.getState(event, 30_000)).isEqualTo(EventState.CANCELLED);
        assertThat(EventViews.getState(event, 700_000)).isEqualTo(EventState.ENDED);
    }
}
