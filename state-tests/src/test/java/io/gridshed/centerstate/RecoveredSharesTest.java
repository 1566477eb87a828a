package io.gridshed.centerstate;

import static io.gridshed.centerstate.CenterFixture.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.EventSteps;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.ApprovalRule;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.RebalanceShares;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shares of a restored center sum to the target, although its archive lacks revisions that only some cells have. */
class RecoveredSharesTest {
    private static final long MEGAWATT = 1_000_000;
    private static final long TARGET_WATTS = 30 * MEGAWATT;

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void createEventAtTheThreshold() {
        REGIONS.forEach(region -> center.importDevices(region, "", region + "-device"));
        center.deliverAllItems();
        CreateEvent.Builder creation = CreateEvent.newBuilder();
        REGIONS.forEach(region -> creation.putCapacityWatts(region, 1e8));
        creation.getEventBuilder()
                .setEventId("E1")
                .setStartMillis(center.nowMillis)
                .setEndMillis(center.nowMillis + 3_600_000)
                .setTargetWatts(TARGET_WATTS);
        center.submitRequest(OperatorRequest.newBuilder().setCreateEvent(creation));
        REGIONS.forEach(center::deliverEvents);
    }

    @Test
    void grantsTheRestOfAPartialGrantOnceTheLastDecreaseIsConfirmed() {
        narrowScope("north");
        center.archiveCenter();
        deliverEventsTwice("north", "south");
        assertThat(listCellMegawatts()).containsExactly(20.0, 0.0, 10.0);

        center.restoreCenter();

        deliverEventsTwice("north", "south");
        assertThat(listCellMegawatts()).containsExactly(20.0, 0.0, 10.0);
        deliverEventsTwice("north", "south", "west");
        assertThat(listCellMegawatts()).containsExactly(30.0, 0.0, 0.0);
    }

    @Test
    void restoresNoDeferredPartThatALostRebalanceHasMoved() {
        narrowScope("north", "south");
        center.archiveCenter();
        deliverEventsTwice("north", "south", "west");
        rebalanceShares(Map.of("north", 12 * MEGAWATT, "south", 18 * MEGAWATT));
        center.deliverEvents("north", "south");

        center.restoreCenter();

        deliverEventsTwice("north", "south", "west");
        assertThat(listCellMegawatts()).containsExactly(12.0, 18.0, 0.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "south"})
    void keepsTheSumIfALostRebalanceReachedOneRegion(String reachedRegion) {
        center.archiveCenter();
        rebalanceShares(Map.of("north", 4 * MEGAWATT, "south", 16 * MEGAWATT));
        center.deliverEvents(reachedRegion);

        center.restoreCenter();

        deliverEventsTwice("north", "south", "west");
        assertThat(listCellMegawatts().stream().mapToDouble(Double::doubleValue).sum())
                .isEqualTo(30);
    }

    private void narrowScope(String... regions) {
        AmendEvent.Builder amend = AmendEvent.newBuilder().setEventId("E1");
        for (String region : regions) {
            amend.getScopeQuoteBuilder()
                    .putCapacityWatts(region, 1e8)
                    .getEventBuilder()
                    .addNamedRegions(region);
        }
        center.submitRequest(OperatorRequest.newBuilder()
                .setAmendEvent(amend)
                .setApprovalRule(ApprovalRule.newBuilder().setThresholdWatts(TARGET_WATTS)));
    }

    private void rebalanceShares(Map<String, Long> shareWatts) {
        center.applyEntry(CenterEntry.newBuilder()
                .setRebalanceShares(RebalanceShares.newBuilder()
                        .setEventId("E1")
                        .setBaseRevision(center.state
                                .getEvents()
                                .findEvent("E1")
                                .orElseThrow()
                                .getRevision())
                        .putAllShareWatts(shareWatts)));
    }

    /** The second delivery has the grants that follow from the first. */
    private void deliverEventsTwice(String... regions) {
        center.deliverEvents(regions);
        center.deliverEvents(regions);
    }

    private List<Double> listCellMegawatts() {
        return REGIONS.stream()
                .map(region -> EventSteps.getWholeSpec(center.getCell(region)
                                        .findEvent("E1")
                                        .orElseThrow()
                                        .getSpec())
                                .getTargetWatts()
                        / (double) MEGAWATT)
                .toList();
    }
}
