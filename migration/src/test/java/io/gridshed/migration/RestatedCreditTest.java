package io.gridshed.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.cellstate.EventWindow;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.ParallelMapper;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.roaringbitmap.RoaringBitmap;

/** Device d0 obeys event A of an earlier release until minute 8. No result of that release has its readings. */
class RestatedCreditTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int RETURN_MINUTE = 8;

    private ReleasedRegion region;

    @Test
    void creditsTheIntervalsAfterAnEmergencyThatTheDeviceMissed() throws IOException {
        long commandIndex = startFirstEvent(4);
        long emergencyIndex = startEvent("B", 3, 5, 9);
        advanceTo(5);
        advanceTo(10);

        assertThat(listCreditedMinutes("A", commandIndex)).containsExactly(0, 1, 2, 5, 6, 7);
        assertThat(listCreditedMinutes("B", commandIndex)).containsExactly(3, 4);
        assertThat(listCreditedMinutes("A", emergencyIndex)).containsExactly(0, 1, 2);
    }

    @Test
    void creditsTheReadingsThatWereForwardedAfterAMoveOfVersion3() throws IOException {
        long commandIndex = startFirstEvent(3);
        advanceTo(4);
        region.applyChange("release_devices { device_ids: 'd0' destination_region: 'south' }");
        long marker = (1L << 49) + region.nowMillis - 1;
        advanceTo(10);

        assertThat(listCreditedMinutes("A", marker)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        // Such a reading only waits here for its owner.
        assertThat(listCreditedMinutes("A", commandIndex)).containsExactly(0, 1, 2, 3);
    }

    @Test
    @ExpectedToFail(
            value = "Only a status shows that the device missed the emergency",
            withExceptions = AssertionError.class)
    void creditsTheIntervalsAfterAMissedEmergencyWithoutStatuses() throws IOException {
        startFirstEvent(4);
        startEvent("B", 3, 5, 9);
        advanceTo(5);
        advanceTo(10);

        assertThat(listCreditedMinutes("A", /* appliedIndex= */ 0)).containsExactly(0, 1, 2, 5, 6, 7);
    }

    private long startFirstEvent(int formatVersion) throws IOException {
        region = ReleasedRegion.createRegion(formatVersion);
        region.applyChange("enroll_devices { devices { device_id: 'd0' rated_watts: 1000 } }");
        return startEvent("A", 0, 10, 1);
    }

    /** Returns the log index of the device's command. */
    private long startEvent(String eventId, int startMinute, int endMinute, int priority) throws IOException {
        advanceTo(startMinute);
        region.applyEntry("event_spec { event_id: '%s' revision: 1 start_millis: %d end_millis: %d priority: %d }"
                .formatted(eventId, region.nowMillis, START_MILLIS + endMinute * 60_000L, priority));
        var result = region.applyEntry(
                "round { event_id: '%s' event_revision: 1 design { order_key: 1 } added_devices: '%s' }"
                        .formatted(eventId, TextFormat.escapeBytes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOf(0)))));
        assertThat(result.getAddedCount()).isOne();
        return result.getLogIndex();
    }

    private void advanceTo(int minute) throws IOException {
        region.nowMillis = START_MILLIS + minute * 60_000L;
        region.applyEntry("advance_time {}");
    }

    private List<Integer> listCreditedMinutes(String eventId, long appliedIndex) {
        CellStateMachine state = region.migrateState();
        CellEvent event = state.findEvent(eventId).orElseThrow();
        EventWindow window = EventWindow.computeWindow(event, 60);
        int startMinute = (int) ((window.startMillis() - START_MILLIS) / 60_000);
        var parameters = new VerificationParameters(
                BaselineMethod.CONTROL_GROUP,
                Instant.ofEpochMilli(window.startMillis()),
                Instant.ofEpochMilli(window.endMillis()),
                60,
                ZoneOffset.UTC,
                List.of(),
                List.of(),
                0,
                1);
        ReadingLoader statuses = (firstIndex, endIndex, range) -> {
            var block = new ReadingBlock(
                    new ReadingQuery(0, firstIndex, endIndex, window.startMillis(), window.endMillis(), null)
                            .withAppliedIndexes(),
                    60);
            for (int offset = 0; offset < range.end(); offset++) {
                block.recordIndexes(0, offset, 1, appliedIndex, 1);
                block.addReading(
                        0, offset, 0, startMinute + offset < RETURN_MINUTE ? 60 : 0, /* isImpossible= */ false);
            }
            return block;
        };
        List<CellEvent> others = state.getEvents().stream()
                .filter(other -> !other.getEventId().equals(eventId))
                .toList();
        Participant device = new EventParticipants(
                        event,
                        others,
                        state.getRegistry(),
                        parameters,
                        List.of(),
                        List.of(),
                        statuses,
                        ParallelMapper.SEQUENTIAL)
                .listParticipants(0, List.of())
                .getFirst();
        return IntStream.range(0, parameters.countWindowIntervals())
                .filter(offset -> device.computeShare(offset, offset + 1).ownWeight() > 0)
                .mapToObj(offset -> startMinute + offset)
                .toList();
    }
}
