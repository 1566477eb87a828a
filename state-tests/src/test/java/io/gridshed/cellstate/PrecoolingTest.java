package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.protocol.message.Action;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Devices 0, 4, 8 and 12 are thermostats. The event starts at minute 30, and pre-cools from minute 10. */
class PrecoolingTest {
    private final CellFixture region = CellFixture.createRegion(1, 16);

    @BeforeEach
    void selectDevices() {
        region.addRestriction(CellFixture.createExemption("medical", "d8"));
        region.reportOptOut(12, 1, true);
        region.deliverEvent(createSpec(1));
        region.advanceTo(toMillis(10));
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOfRange(0, 16), new RoaringBitmap())
                .setNotBeforeMillis(toMillis(30)));
    }

    @Test
    void precoolsOnlyEligibleThermostatsAndThenCurtailsThemFromTheStart() {
        assertThat(listPrecoolingDevices()).containsExactly(0, 4);
        assertThat(region.getDesiredState(0).notBeforeMillis()).isEqualTo(toMillis(10));
        assertThat(region.getDesiredState(1).notBeforeMillis()).isEqualTo(toMillis(30));
        IntStream.rangeClosed(11, 29).forEach(minute -> region.advanceTo(toMillis(minute)));
        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(toMillis(30));

        region.advanceTo(toMillis(30) - ControlTiming.PREEMPTION_LEAD_TIME.toMillis());

        assertThat(region.getDesiredState(0).action()).isEqualTo(new Action.SetpointOffset(20));
        assertThat(region.getDesiredState(0).notBeforeMillis()).isEqualTo(toMillis(30));
        assertThat(region.getDesiredState(0).expiresAtMillis()).isGreaterThan(toMillis(39));
        assertThat(region.state.isWorkDue(region.nowMillis)).isFalse();
    }

    @Test
    void catchesUpOnTheSwitchAndARenewalAfterAnOutage() {
        region.advanceTo(toMillis(40));
        region.advanceTo(toMillis(40));

        assertThat(listPrecoolingDevices()).isEmpty();
        assertThat(region.getDesiredState(1).expiresAtMillis()).isGreaterThan(toMillis(49));
        assertThat(region.state.isWorkDue(region.nowMillis)).isFalse();
    }

    @Test
    void endsAtOnceAtAnExemptionAndAtACancelWithARamp() {
        region.addRestriction(CellFixture.createExemption("later", "d4"));
        assertThat(listPrecoolingDevices()).containsExactly(0);

        region.deliverEvent(createSpec(2).setIsCancelled(true).setCancelRampMillis(60_000));
        assertThat(region.getDesiredState(0).action()).isEqualTo(Action.RELEASE);
    }

    @Test
    void staysInTheRampInOfTheResultAfterAnAmendHasEndedIt() {
        region.advanceTo(toMillis(15));
        region.deliverEvent(createSpec(2).clearPrecoolMillis());

        assertThat(listPrecoolingDevices()).isEmpty();
        EventWindow window = EventWindow.computeWindow(region.getEvent("E1"), 60);
        assertThat(window.rampInStartMillis()).isEqualTo(toMillis(10));
        assertThat(window.startMillis()).isEqualTo(toMillis(30));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsTheDurationLimitFromAPostponedStart(boolean isReleased) {
        region.releaseDevices("E1", 0);
        region.confirmStates(0);
        region.applyChange(
                change -> change.getPutProgramBuilder().setName("standard").setMaxEventDurationMillis(5 * 60_000));
        region.applyRound(region.planRound("E1", RoaringBitmap.bitmapOf(0), new RoaringBitmap())
                .setNotBeforeMillis(toMillis(30)));
        region.advanceTo(toMillis(15));
        if (isReleased) {
            region.releaseDevices("E1", 0);
        }

        region.deliverEvent(createSpec(2).setStartMillis(toMillis(45)));
        region.confirmStates(0);
        IntStream.rangeClosed(16, 45).forEach(minute -> region.advanceTo(toMillis(minute)));
        region.addDevices("E1", 0);

        assertThat(region.getDesiredState(0).expiresAtMillis()).isEqualTo(toMillis(50));
    }

    private List<Integer> listPrecoolingDevices() {
        return IntStream.range(0, 16)
                .filter(deviceIndex -> region.getDesiredState(deviceIndex).action() instanceof Action.Precondition)
                .boxed()
                .toList();
    }

    private static EventSpec.Builder createSpec(int revision) {
        return CellFixture.createSpec("E1", revision)
                .setStartMillis(toMillis(30))
                .setPrecoolMillis(20 * 60_000);
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}
