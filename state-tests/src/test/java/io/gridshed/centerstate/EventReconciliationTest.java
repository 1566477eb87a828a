package io.gridshed.centerstate;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.proto.cell.AdvanceTimeEntry;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.cell.LocalAction;
import io.gridshed.proto.cell.LocalCancel;
import io.gridshed.proto.cell.RegistryChange;
import io.gridshed.proto.cell.Rejection;
import io.gridshed.proto.cell.SnapshotPart;
import io.gridshed.proto.center.AmendEvent;
import io.gridshed.proto.center.CancelEvents;
import io.gridshed.proto.center.CellIdentity;
import io.gridshed.proto.center.CreateEvent;
import io.gridshed.proto.center.Decision;
import io.gridshed.proto.center.EventRecord;
import io.gridshed.proto.center.OperatorRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventReconciliationTest {
    private static final long END_MILLIS = CenterFixture.START_MILLIS + 3_600_000;

    private final CenterFixture center = new CenterFixture();

    @BeforeEach
    void createEvent() {
        center.submitRequest(OperatorRequest.newBuilder()
                .setCreateEvent(CreateEvent.newBuilder()
                        .setEvent(EventRecord.newBuilder()
                                .setEventId("E1")
                                .setTargetWatts(200)
                                .setStartMillis(center.nowMillis)
                                .setEndMillis(END_MILLIS))
                        .putCapacityWatts("north", 300)));
        center.deliverEvents("north");
    }

    @Test
    void rejectsAnAmendThatWasComputedForThePreviousCell() {
        amendEvent(AmendEvent.newBuilder().setTargetWatts(100));
        EventSpec delayed =
                EventReconciliation.listDeliveries(center.state).getFirst().spec();
        cancelEvent();
        center.rebuildCell("north");

        assertThat(deliverSpec(delayed)).isEqualTo(Rejection.REJECTION_WRONG_CELL);
        assertThat(center.getCell("north").getEvents())
                .singleElement()
                .matches(event -> event.getSpec().getIsCancelled());
    }

    @Test
    void rejectsARegistryChangeThatWouldMakeARebuiltCellSkipEarlierOnes() {
        center.importDevices("north", "", "d1");
        RegistryChange delayed = center.createMessage(
                center.state.getOutbox().findNextItem("north", 0).orElseThrow());
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.createCell("north", "second-cell")));
        center.sendEpoch("north");

        assertThat(center.tryAtCell(
                                "north",
                                CellStateMachine.createEntry(center.nowMillis).setRegistryChange(delayed))
                        .getRejection())
                .isEqualTo(Rejection.REJECTION_WRONG_CELL);
    }

    @Test
    void rejectsAMessageOfTheCenterThatARestoreReplaced() {
        center.archiveCenter();
        amendEvent(AmendEvent.newBuilder().setTargetWatts(100));
        EventSpec delayed =
                EventReconciliation.listDeliveries(center.state).getFirst().spec();
        center.restoreCenter();

        assertThat(deliverSpec(delayed)).isEqualTo(Rejection.REJECTION_STALE_EPOCH);
    }

    @Test
    void keepsARegionalCancelAgainstAnAmendThatIsPendingAtARebuild() {
        Decision amend = amendEvent(AmendEvent.newBuilder().setTargetWatts(100));
        cancelLocally(0);
        center.rebuildCell("north");
        center.deliverEvents("north");

        assertThat(center.getCell("north").getEvents()).noneMatch(CellEvent::isRunning);
        assertThat(center.getProgress(amend).refusedRegions()).containsExactly("north");
    }

    @Test
    void refusesAnAmendAfterARegionalCancelThatOnlyTheArchiveHad() {
        center.applyLocalAction(
                "north",
                LocalAction.newBuilder().setCancel(LocalCancel.newBuilder().addEventIds("E1")));
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        Decision amend = amendEvent(AmendEvent.newBuilder().setTargetWatts(100));

        CellIdentity.Builder restored = center.restoreCell("north", backup).toBuilder();
        restored.addAllUnmergedCancels(center.getCell("north").getAuditRecords(0, 1));
        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(restored));
        center.sendEpoch("north");
        center.deliverAllItems();
        center.deliverEvents("north");

        assertThat(center.getProgress(amend).refusedRegions()).containsExactly("north");
        assertThat(getEvent().getTargetWatts()).isEqualTo(200);
    }

    @Test
    void recoversACancelFromACellThatWasRebuiltAfterIt() {
        center.archiveCenter();
        cancelEvent();
        center.rebuildCell("north");
        center.restoreCenter();

        assertThat(getEvent().getIsCancelled()).isTrue();
    }

    @Test
    void cancelsAgainAnEventThatTheCellReportsAsRunning() {
        Map<String, Integer> reported = Map.of("E1", 1, "unknown", 1);
        assertThat(EventReconciliation.findCorrections(center.state, "north", reported))
                .isEmpty();

        cancelEvent();

        assertThat(EventReconciliation.findCorrections(center.state, "north", reported))
                .singleElement()
                .matches(EventSpec::getIsCancelled);
    }

    @Test
    void revertsAnExtensionThatArrivedAfterTheEnd() {
        Decision amend = amendEvent(
                AmendEvent.newBuilder().setEndMillis(END_MILLIS + 3_600_000).setTargetWatts(100));
        center.nowMillis = END_MILLIS + 1000;
        center.applyAtCell(
                "north",
                CellStateMachine.createEntry(center.nowMillis).setAdvanceTime(AdvanceTimeEntry.getDefaultInstance()));
        center.restoreFromSnapshot();
        center.deliverEvents("north");

        assertThat(center.getProgress(amend).refusedRegions()).containsExactly("north");
        assertThat(getEvent().getEndMillis()).isEqualTo(END_MILLIS);
        assertThat(getEvent().getTargetWatts()).isEqualTo(200);
        assertThat(EventTable.getHardEndMillis(getEvent())).isEqualTo(END_MILLIS);
    }

    @Test
    void endsWithTheRampOfARegionalCancel() {
        cancelLocally(60_000);

        assertThat(EventTable.getHardEndMillis(getEvent())).isEqualTo(center.nowMillis + 60_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void neverRefusesAnAmendThatALostCellApplied(boolean isConfirmed) {
        List<SnapshotPart> backup = center.getCell("north").captureSnapshot().toList();
        Decision amend = applyAmendWithoutConfirmation();
        if (isConfirmed) {
            center.deliverEvents("north");
        }

        center.submitRequest(OperatorRequest.newBuilder().setRebuildCell(center.restoreCell("north", backup)));
        center.sendEpoch("north");
        center.deliverAllItems();
        center.deliverEvents("north");

        assertThat(center.getProgress(amend).effectiveRegions()).containsExactly("north");
        assertThat(getEvent().getTargetWatts()).isEqualTo(100);
    }

    @Test
    void neverRefusesAnAmendThatALostCellAppliedBeforeItsOwnCancel() {
        Decision amend = applyAmendWithoutConfirmation();
        cancelLocally(0);

        center.rebuildCell("north");
        center.deliverEvents("north");

        assertThat(center.getProgress(amend).effectiveRegions()).containsExactly("north");
        assertThat(center.getCell("north").getEvents()).noneMatch(CellEvent::isRunning);
    }

    @Test
    void keepsTheHardEndOfARegionalCancelAtARestoreOfTheCenter() {
        long cancelMillis = center.nowMillis;
        cancelLocally(0);
        center.archiveCenter();
        cancelEvent();

        center.restoreCenter();

        assertThat(EventTable.getHardEndMillis(getEvent())).isEqualTo(cancelMillis);
    }

    @Test
    void recoversTheHardEndOfARegionalCancelAfterTheBackup() {
        center.archiveCenter();
        applyAmendWithoutConfirmation();
        long cancelMillis = center.nowMillis;
        cancelLocally(0);

        center.restoreCenter();

        assertThat(EventTable.getHardEndMillis(getEvent())).isEqualTo(cancelMillis);
    }

    private Decision applyAmendWithoutConfirmation() {
        Decision amend = amendEvent(AmendEvent.newBuilder().setTargetWatts(100));
        assertThat(deliverSpec(EventReconciliation.listDeliveries(center.state)
                        .getFirst()
                        .spec()))
                .isEqualTo(Rejection.REJECTION_NONE);
        return amend;
    }

    private EventRecord getEvent() {
        return center.state.getEvents().findEvent("E1").orElseThrow();
    }

    private Decision amendEvent(AmendEvent.Builder amend) {
        return center.submitRequest(OperatorRequest.newBuilder().setAmendEvent(amend.setEventId("E1")));
    }

    private void cancelEvent() {
        center.submitRequest(OperatorRequest.newBuilder()
                .setCancelEvents(CancelEvents.newBuilder().setEventId("E1")));
        center.deliverEvents("north");
    }

    private void cancelLocally(long rampMillis) {
        center.applyLocalAction(
                "north",
                LocalAction.newBuilder()
                        .setCancel(LocalCancel.newBuilder().addEventIds("E1").setRampMillis(rampMillis)));
        center.mergeLocalActions("north");
    }

    private Rejection deliverSpec(EventSpec spec) {
        return center.tryAtCell(
                        "north", CellStateMachine.createEntry(center.nowMillis).setEventSpec(spec))
                .getRejection();
    }
}
