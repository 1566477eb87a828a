package io.gridshed.core.region;

import static io.gridshed.core.region.RegionFixture.createExemption;
import static io.gridshed.core.region.RegionFixture.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.core.region.proto.LocalAction;
import io.gridshed.core.region.proto.LocalCancel;
import io.gridshed.core.region.proto.RestrictionKind;
import io.gridshed.core.region.proto.TimePeriod;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** E2 replaces E1, and every restriction names E1. */
class ReplacedEventTest {
    private final RegionFixture region = RegionFixture.createRegion(1, 4);

    @BeforeEach
    void endReplacedEvent() {
        region.startEvent("E1", 0, 1, 2);
        region.deliverEvent(createSpec("E1", 2).setIsCancelled(true));
    }

    @Test
    void appliesOptOutsFromBeforeAndAfterTheReplacement() {
        addOptOut("d0");
        deliverReplacement();
        region.addDevices("E2", 0, 1, 2);
        assertThat(region.getCurtailedDevices()).containsExactly(1, 2);

        addOptOut("d1");

        assertThat(region.getCurtailedDevices()).containsExactly(2);
    }

    @Test
    void startsNoReplacementAfterARegionalCancel() {
        cancelLocally();

        deliverReplacement();

        assertThat(region.getEvent("E2").isRunning()).isFalse();
        assertThat(region.getEvent("E2").isCancelledLocally()).isTrue();
    }

    @Test
    void cancelsARunningReplacement() {
        deliverReplacement();
        region.addDevices("E2", 0, 1, 2);

        cancelLocally();

        assertThat(region.getCurtailedDevices()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"token, -1, 1, false", "token, 1, 2, true", "token, -2, -1, true", "'', -1, 1, true"})
    void appliesAnOperatorsCancelAllToASeriesThatHadStepsLeft(
            String tokenId, long startOffsetMillis, long endOffsetMillis, boolean isRunning) {
        region.applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId("cancel")
                .setTokenId(tokenId)
                .setCancel(LocalCancel.newBuilder().setIsForAllEvents(true))));

        region.deliverEvent(createSpec("E2", 1)
                .addReplacedEventIds("E1")
                .addSeriesPeriods(TimePeriod.newBuilder()
                        .setStartMillis(region.nowMillis + startOffsetMillis)
                        .setEndMillis(region.nowMillis + endOffsetMillis)));

        assertThat(region.getEvent("E2").isRunning()).isEqualTo(isRunning);
    }

    private void deliverReplacement() {
        region.deliverEvent(createSpec("E2", 1).addReplacedEventIds("E1"));
    }

    private void addOptOut(String deviceId) {
        region.addRestriction(createExemption("x-" + deviceId, deviceId)
                .setKind(RestrictionKind.RESTRICTION_KIND_OPT_OUT)
                .setEventId("E1"));
    }

    private void cancelLocally() {
        region.applyEntry(entry -> entry.setLocalAction(LocalAction.newBuilder()
                .setRequestId("cancel")
                .setCancel(LocalCancel.newBuilder().addEventIds("E1"))));
    }
}
