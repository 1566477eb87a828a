package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.readings.ReadingQuery;
import io.gridshed.settlement.results.EventParticipants;
import io.gridshed.settlement.results.HomeParticipants;
import io.gridshed.settlement.results.ParallelMapper;
import io.gridshed.settlement.results.ParticipantPages;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.MeterSource;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.VerificationParameters;
import java.time.Instant;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Event B displaces event A from device 0 at second 178. An interval has 60 seconds. */
class LateConfirmationTest {
    private final CellFixture region = CellFixture.createRegion(1, 4);
    private int methodVersion = VerificationParameters.METHOD_VERSION;
    private MeterSource source = MeterSource.DEVICES;

    /** Returns the applied index of a reading by the second of its end. */
    private LongUnaryOperator getAppliedIndex = _ -> 0;

    @ParameterizedTest
    @EnumSource
    void givesTheNextIntervalToTheEventWhoseCommandTheDeviceHad(MeterSource meterSource) {
        source = meterSource;
        runEvents(/* switchSecond= */ 179, /* confirmationSecond= */ 186);

        assertShares(/* minute= */ 2, 1, 0);
        assertShares(/* minute= */ 3, 0, 1);
    }

    @Test
    void keepsTheSharesOfMethodVersion5() {
        methodVersion = 5;
        runEvents(/* switchSecond= */ 179, /* confirmationSecond= */ 186);

        assertShares(/* minute= */ 3, 0.1, 0.9);
    }

    @Test
    void dividesTheIntervalOfTheSwitchByTheLog() {
        runEvents(/* switchSecond= */ 185, /* confirmationSecond= */ 186);

        assertShares(/* minute= */ 3, 0.1, 0.9);
    }

    @Test
    void followsTheReadingsOfADeviceWhoseConfirmationTakesMinutes() {
        runEvents(/* switchSecond= */ 250, /* confirmationSecond= */ 450);

        assertShares(/* minute= */ 4, 1, 0);
        assertShares(/* minute= */ 5, 0, 1);
        assertShares(/* minute= */ 6, 0, 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, ReadingMarkers.ESTIMATE_INDEX})
    void takesNoProofFromAReadingWithoutAStatus(long appliedIndex) {
        runEvents(/* switchSecond= */ 179, /* confirmationSecond= */ 186);
        getAppliedIndex = _ -> appliedIndex;

        assertShares(/* minute= */ 3, 0.1, 0.9);
    }

    private void runEvents(int switchSecond, int confirmationSecond) {
        long olderIndex = startEvent("A", /* startSecond= */ 0, /* priority= */ 1);
        region.confirmStates(0);
        region.advanceTo(toMillis(178));
        long newerIndex = startEvent("B", /* startSecond= */ 178, /* priority= */ 9);
        region.advanceTo(toMillis(confirmationSecond));
        region.confirmStates(0);
        region.advanceTo(toMillis(6000));
        getAppliedIndex = endSecond -> endSecond > switchSecond ? newerIndex : olderIndex;
    }

    /** Returns the index of the command. */
    private long startEvent(String eventId, int startSecond, int priority) {
        region.deliverEvent(CellFixture.createSpec(eventId, 1)
                .setStartMillis(toMillis(startSecond))
                .setEndMillis(toMillis(600))
                .setRestoreWindowMillis(0)
                .setPriority(priority));
        region.addDevices(eventId, 0);
        return region.state.getShadows().getIndex(0);
    }

    private void assertShares(int minute, double expectedOlderShare, double expectedNewerShare) {
        assertThat(List.of(computeShare("A", "B", minute), computeShare("B", "A", minute)))
                .as("the shares of A and B in minute=%d", minute)
                .containsExactly(expectedOlderShare, expectedNewerShare);
    }

    private double computeShare(String eventId, String otherEventId, int minute) {
        VerificationParameters parameters = createParameters(eventId);
        ReadingLoader loader = (firstIndex, endIndex, intervals) -> {
            var block = new ReadingBlock(new ReadingQuery(0, firstIndex, endIndex, 0, 60_000).withAppliedIndexes(), 60);
            long endSecond = (parameters.computeIntervalStart(intervals.end()).toEpochMilli() - START_MILLIS) / 1000;
            block.recordIndexes(0, 0, 1, getAppliedIndex.applyAsLong(endSecond), 1);
            block.addReading(0, 0, 0, 60, /* isImpossible= */ false);
            return block;
        };
        CellEvent event = region.getEvent(eventId);
        List<CellEvent> otherEvents = List.of(region.getEvent(otherEventId));
        var registry = region.state.getRegistry();
        ParticipantPages pages = source == MeterSource.DEVICES
                ? new EventParticipants(
                        event,
                        otherEvents,
                        registry,
                        parameters,
                        List.of(),
                        List.of(),
                        loader,
                        ParallelMapper.SEQUENTIAL)
                : new HomeParticipants(event, otherEvents, registry, parameters, List.of(), _ -> List.of(), loader);
        int offset = parameters.computeIntervalOffset(Instant.ofEpochMilli(toMillis(minute * 60)));
        return IntervalShare.combineShares(
                        pages.listParticipants(0, List.of()).getFirst().resolveIntervalShares(), offset, offset + 1)
                .computeFraction();
    }

    private VerificationParameters createParameters(String eventId) {
        VerificationParameters present = region.createParameters(eventId, BaselineMethod.CONTROL_GROUP, 60);
        return new VerificationParameters(
                present.method(),
                present.windowStart(),
                present.windowEnd(),
                present.intervalSeconds(),
                present.timeZone(),
                present.holidays(),
                present.eventDays(),
                present.lookBackDays(),
                present.minimumControlCount(),
                methodVersion,
                present.event(),
                source);
    }

    private static long toMillis(int second) {
        return START_MILLIS + second * 1000L;
    }
}
