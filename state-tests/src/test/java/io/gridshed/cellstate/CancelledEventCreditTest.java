package io.gridshed.cellstate;

import static io.gridshed.cellstate.CellFixture.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.EventDesign;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.VerificationParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

/** Devices 0, 4 and 8 are thermostats. The event would start at minute 30, and is cancelled at minute 15. No device confirms that. */
class CancelledEventCreditTest {
    private final CellFixture region = CellFixture.createRegion(1, 12);

    @Test
    void listsOnlyEligibleThermostatsIfAnAmendAddedThePrecooling() {
        region.addRestriction(CellFixture.createExemption("medical", "d8"));
        selectDevice(0, /* precoolMinutes= */ 0);
        region.advanceTo(toMillis(14));
        region.deliverEvent(createSpec(2, 20));

        VerificationParameters parameters = cancelEvent(20);

        assertThat(parameters.resolveEventFacts().hasPrecooling()).isTrue();
        assertThat(region.listParticipants("A", BaselineMethod.CONTROL_GROUP, 60))
                .extracting(Participant::deviceId)
                .containsExactly("d0", "d4");
    }

    /** The ledger pays an event without a window only if it has pre-cooling. */
    @ParameterizedTest
    @CsvSource({"0, 20, true", "1, 20, ", "0, 10, "})
    void hasPrecoolingOnlyIfAThermostatBeganItBeforeTheCancel(int deviceIndex, int precoolMinutes, Boolean expected) {
        selectDevice(deviceIndex, precoolMinutes);

        VerificationParameters parameters = cancelEvent(precoolMinutes);

        assertThat(parameters.countWindowIntervals()).isZero();
        assertThat(parameters.resolveEventFacts().hasPrecooling()).isEqualTo(expected);
    }

    private void selectDevice(int deviceIndex, int precoolMinutes) {
        region.deliverEvent(createSpec(1, precoolMinutes));
        EventDesign.Builder design = EventDesign.newBuilder()
                .setOrderKey(1)
                .setSurveyMillis(region.nowMillis)
                .addStratumBitPlanes(Bitmaps.encodeBitmap(RoaringBitmap.bitmapOfRange(0, 12)));
        design.addStrataBuilder().setDeviceType(DeviceType.THERMOSTAT.name());
        region.applyRound(region.planRound("A", RoaringBitmap.bitmapOf(deviceIndex), new RoaringBitmap())
                .setDesign(design)
                .setNotBeforeMillis(toMillis(30)));
    }

    private VerificationParameters cancelEvent(int precoolMinutes) {
        region.advanceTo(toMillis(15));
        region.deliverEvent(createSpec(3, precoolMinutes).setIsCancelled(true));
        region.advanceTo(toMillis(100));
        return region.createParameters("A", BaselineMethod.CONTROL_GROUP, 60);
    }

    private static EventSpec.Builder createSpec(int revision, int precoolMinutes) {
        return CellFixture.createSpec("A", revision)
                .setStartMillis(toMillis(30))
                .setEndMillis(toMillis(40))
                .setPrecoolMillis(precoolMinutes * 60_000L);
    }

    private static long toMillis(int minute) {
        return START_MILLIS + minute * 60_000L;
    }
}
