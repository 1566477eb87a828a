package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.createCurtailment;

import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import io.gridshed.simulator.history.ResultRowRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The promises about readings and result versions. */
class ResultPromisesTest {
    @Nested
    class ReadingCount {
        @Test
        void acceptsRowThatCountsEachReadingOnce() {
            createMeteredHistory(200).addResultRow("E1", 10, 60, 3).assertKeeps(Promise.P7);
        }

        @Test
        void acceptsRowWithoutReadingAcknowledgedAfterTheRequest() {
            createMeteredHistory(301).addResultRow("E1", 10, 30, 2).assertKeeps(Promise.P7);
        }

        @Test
        void acceptsRowWithoutImplausibleReading() {
            new HistoryBuilder(400)
                    .acknowledgeReadings(130, 0, 2, 30)
                    .acknowledgeReadings(200, 2, 1, 10_000_000)
                    .readManifest(300, true, "E1", "north", 1, "a", null, 0.01)
                    .addResultRow("E1", 10, 30, 2)
                    .assertKeeps(Promise.P7);
        }

        @Test
        void requiresTheReadingsOfALateDeviceFromItsStratumsStartOrItsFirstCommand() {
            createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(130, "north", 1, "n1")
                    .addLateResultRow(2, 1)
                    .assertKeeps(Promise.P7);
            createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(130, "north", 1, "n1")
                    .addLateResultRow(1, 1)
                    .assertViolates("reading_count=1, but 2", Promise.P7);
            createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(30, "north", 1, "n1")
                    .addLateResultRow(2, 1)
                    .assertViolates("excludes the interval", Promise.P7);
        }

        @Test
        void detectsALateStartOfATreatedDeviceThatNoRoundSelected() {
            createMeteredHistory(200).addLateResultRow(2, 1).assertViolates("excludes the interval", Promise.P7);
        }

        @Test
        void detectsLostReading() {
            createMeteredHistory(200)
                    .addResultRow("E1", 10, 30, 2)
                    .assertViolates("reading_count=2, but 3 were acknowledged", Promise.P7);
        }

        @Test
        void detectsLostReadingOfADeviceThatALaterEventSelects() {
            createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(2, "north", 1, "n1")
                    .addRound(390, "E2", "north", 1, "n1")
                    .addResultRow("E1", 10, 30, 2)
                    .assertViolates("reading_count=2, but 3 were acknowledged", Promise.P7);
        }

        @Test
        void detectsReadingThatStayedInTheRegionToWhichItsDeviceMoved() {
            createMeteredHistory(200)
                    .moveDevice(190, "n1", "south")
                    .addResultRow("E1", 10, 30, 2)
                    .assertViolates("reading_count=2, but 3 were acknowledged", Promise.P7);
        }

        @Test
        void acceptsRowWithoutReadingAfterTheMove() {
            createMeteredHistory(200)
                    .moveDevice(150, "n1", "south")
                    .addPartialResultRow("north", /* isControl= */ false, 0, 2, 30, 2)
                    .assertKeeps(Promise.P7);
        }

        @Test
        void acceptsRowWithoutReadingThatMayStillBeForwarded() {
            createMeteredHistory(280)
                    .moveDevice(190, "n1", "south")
                    .addResultRow("E1", 10, 30, 2)
                    .assertKeeps(Promise.P7);
            createMeteredHistory(200)
                    .moveDevice(190, "n1", "south")
                    .addFault(
                            195,
                            ServerStep.PARTITION_LINK,
                            HistoryBuilder.NORTH_NODES,
                            List.of("south-1", "south-2", "south-3"))
                    .addResultRow("E1", 10, 30, 2)
                    .assertKeeps(Promise.P7);
        }

        @Test
        void detectsLostReadingOfAControl() {
            createMeteredHistory(200)
                    .addPartialResultRow("north", /* isControl= */ true, 0, 3, 30, 2)
                    .assertViolates("reading_count=2, but 3", Promise.P7);
        }

        @Test
        void detectsLostReadingInTheRegionToWhichItsDeviceMoved() {
            createMeteredHistory(200)
                    .moveDevice(100, "n1", "south")
                    .readManifest(300, true, "E1", "south", 1, "b", null, 0.01)
                    .addPartialResultRow("south", /* isControl= */ false, 2, 3, 0, 0)
                    .assertViolates("reading_count=0, but 1", Promise.P7);
        }

        @Test
        void acceptsExclusionInTheNewRegionOnlyUntilItSelectsTheDevice() {
            createMovedHistory(185).assertKeeps(Promise.P7);
            createMovedHistory(110).assertViolates("excludes the interval", Promise.P7);
        }

        /** North selects n1 at 2 s. After the move, south selects it at {@code selectionSeconds}, and excludes all intervals. */
        private static HistoryBuilder createMovedHistory(int selectionSeconds) {
            return createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(2, "north", 1, "n1")
                    .moveDevice(50, "n1", "south")
                    .addRound(selectionSeconds, "south", 1, "n1")
                    .readManifest(300, true, "E1", "south", 1, "b", null, 0.01)
                    .addPartialResultRow("south", /* isControl= */ false, 3, 3, 0, 0);
        }

        @Test
        void acceptsExclusionOnlyOfWholeIntervalsInThePauseOfAPostponement() {
            createPostponedHistory(110, 180).assertKeeps(Promise.P7);
            createPostponedHistory(130, 180).assertViolates("excludes the interval", Promise.P7);
            createPostponedHistory(110, 170).assertViolates("excludes the interval", Promise.P7);
        }

        /** The row excludes the interval from 120 s to 180 s. */
        private static HistoryBuilder createPostponedHistory(int amendSeconds, int startSeconds) {
            return createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(2, "north", 1, "n1")
                    .setResponseStart(startSeconds)
                    .amendEvent(amendSeconds, "postpone", Outcome.ACKNOWLEDGED, 2)
                    .addPartialResultRow("north", /* isControl= */ false, 0, 2, 30, 2);
        }

        @Test
        void detectsIntervalThatTwoRegionsCount() {
            createMeteredHistory(200)
                    .moveDevice(100, "n1", "south")
                    .readManifest(300, true, "E1", "south", 1, "b", null, 0.01)
                    .addResultRow("E1", 10, 60, 3)
                    .addPartialResultRow("south", /* isControl= */ false, 2, 3, 30, 1)
                    .assertViolates("counts too", Promise.P7);
        }

        @Test
        void acceptsExclusionOnlyFromTheIntervalInWhichAnotherEventTakesTheDevice() {
            createSharedHistory(130)
                    .addPartialResultRow("north", /* isControl= */ false, 0, 2, 30, 2)
                    .assertKeeps(Promise.P7);
            createSharedHistory(130)
                    .addPartialResultRow("north", /* isControl= */ false, 0, 1, 15, 1)
                    .assertViolates("excludes the interval", Promise.P7);
        }

        @Test
        void detectsCurtailedIntervalThatIsLeftToAnEarlierEvent() {
            HistoryBuilder history = createSharedHistory(-100)
                    .deliverCommand(12, "n1", createCurtailment(10, 700))
                    .addRow(12, "n1", DeviceLogKind.CURTAILMENT_STARTED, createCurtailment(10, 700))
                    .addRow(180, "n1", DeviceLogKind.CURTAILMENT_ENDED, createCurtailment(10, 700));

            history.addPartialResultRow("north", /* isControl= */ false, 2, 3, 30, 1)
                    .assertViolates("start_epoch_s=1800000060", Promise.P7);
        }

        /** E1 selects n1 at 2 s, and E2 at {@code otherSeconds}. */
        private static HistoryBuilder createSharedHistory(int otherSeconds) {
            return createMeteredHistory(200)
                    .submitEvent(1)
                    .addRound(2, "north", 1, "n1")
                    .addRound(otherSeconds, "E2", "north", 1, "n1");
        }

        @Test
        void detectsEnergyCountedTwice() {
            createMeteredHistory(200).addResultRow("E1", 10, 90, 3).assertViolates("actual_wh=90", Promise.P7);
        }

        @Test
        void detectsMoreReadingsThanIntervals() {
            createMeteredHistory(200).addResultRow("E1", 10, 90, 4).assertViolates("reading_count=4", Promise.P7);
        }

        @Test
        void detectsTwoRowsForOneDevice() {
            createMeteredHistory(200)
                    .addResultRow("E1", 5, 60, 3)
                    .addResultRow("E1", 5, 60, 3)
                    .assertViolates("two rows", Promise.P7);
        }

        @Test
        void detectsIntervalCreditedToTwoEvents() {
            createMeteredHistory(200)
                    .addResultRow("E1", 10, 60, 3)
                    .readManifest(300, true, "E2", "north", 1, "b", null, 0.01)
                    .addResultRow("E2", 10, 60, 3)
                    .assertViolates("counts too", Promise.P7);
        }

        @Test
        void detectsSharesThatSumToMoreThanOne() {
            createDividedHistory(0.4).assertKeeps(Promise.P7);
            createDividedHistory(0.5).assertViolates("counts too", Promise.P7);
        }

        @Test
        void subtractsNoShareOfAnIntervalWithoutAReading() {
            HistoryBuilder history = new HistoryBuilder(400).acknowledgeReadings(130, 0, 2, 30);
            for (String eventId : List.of("E1", "E2")) {
                history.readManifest(300, true, eventId, "north", 1, eventId, null, 0.01)
                        .addRecord(
                                HistoryFile.RESULT_ROWS,
                                new ResultRowRecord(
                                        eventId,
                                        "north",
                                        1,
                                        "n1",
                                        10.0,
                                        30L,
                                        2,
                                        0,
                                        /* isControl= */ false,
                                        List.of(),
                                        Map.of(2, 0.5)));
            }

            history.assertViolates("counts too", Promise.P7);
        }

        private static HistoryBuilder createDividedHistory(double secondShare) {
            return createSharedHistory(10)
                    .addSharedResultRow("E1", 0.6)
                    .readManifest(300, true, "E2", "north", 1, "b", null, 0.01)
                    .addSharedResultRow("E2", secondShare);
        }

        @Test
        void detectsShareThatNoOtherEventCanHave() {
            createMeteredHistory(200).addSharedResultRow("E1", 0.6).assertViolates("shares the interval", Promise.P7);
        }

        /** The window's three readings total 60 Wh, and the last is acknowledged at {@code lastSeconds}. */
        private static HistoryBuilder createMeteredHistory(int lastSeconds) {
            return new HistoryBuilder(400)
                    .acknowledgeReadings(5, -10, 10, 999)
                    .acknowledgeReadings(130, 0, 2, 30)
                    .acknowledgeReadings(lastSeconds, 2, 1, 30)
                    .acknowledgeReadings(350, 3, 2, 999)
                    .readManifest(300, true, "E1", "north", 1, "a", null, 0.01);
        }
    }

    @Nested
    class ResultVersions {
        @Test
        void acceptsRestatementAsNewVersion() {
            createTwoVersions()
                    .readManifest(200, false, "E1", null, 1, "a", null, 1)
                    .readManifest(200, false, "E1", null, 2, "b", "a", 2)
                    .assertKeeps(Promise.P8);
        }

        @Test
        void detectsVersionThatChanged() {
            createTwoVersions()
                    .readManifest(200, false, "E1", null, 1, "a", null, 1.5)
                    .readManifest(200, false, "E1", null, 2, "b", "a", 2)
                    .assertViolates("version=1 of event_id=E1 at site=center changed", Promise.P8);
        }

        @Test
        void detectsRegionalChainThatRestartsAfterARebuild() {
            createTwoVersions()
                    .addFault(190, ServerFaultRecord.REBUILD_CELL, HistoryBuilder.NORTH_NODES, List.of())
                    .readManifest(200, false, "E1", "north", 1, "c", null, 1)
                    .readManifest(201, false, "E1", "north", 200_000_000, "d", null, 1)
                    .assertViolates(
                            "version=200000000 of event_id=E1 at site=north has previous_manifest_hash=null",
                            Promise.P8);
        }

        @Test
        void detectsRegionalChainWithoutVersion1InACellThatWasNeverRebuilt() {
            createTwoVersions()
                    .readManifest(200, false, "E1", "north", 200_000_000, "c", null, 1)
                    .assertViolates("previous_manifest_hash=null", Promise.P8);
        }

        @Test
        void acceptsSkippedNumbersOnlyAfterARebuild() {
            HistoryBuilder history = createTwoVersions()
                    .readManifest(200, false, "E1", "north", 1, "c", null, 1)
                    .readManifest(201, false, "E1", "north", 200_000_000, "d", "c", 1);

            history.assertViolates("has no rebuild_cell", Promise.P8);
            history.addFault(190, ServerFaultRecord.REBUILD_CELL, HistoryBuilder.NORTH_NODES, List.of())
                    .assertKeeps(Promise.P8);
        }

        @Test
        void detectsForkAcrossAVersionThatWasNotRead() {
            createTwoVersions()
                    .readManifest(200, true, "E1", null, 4, "d", "a", 2)
                    .assertViolates("previous_manifest_hash=a", Promise.P8);
        }

        @Test
        void detectsBrokenChain() {
            createTwoVersions()
                    .readManifest(200, true, "E1", null, 3, "c", "a", 2)
                    .assertViolates("previous_manifest_hash=a", Promise.P8);
        }

        @Test
        void detectsNewestVersionMissingFromListing() {
            createTwoVersions()
                    .readManifest(200, false, "E1", null, 1, "a", null, 1)
                    .assertViolates("version=2 of event_id=E1 at site=center is missing", Promise.P8);
        }

        @Test
        void detectsRequestThatReturnsOlderVersion() {
            createTwoVersions()
                    .readManifest(200, true, "E1", null, 1, "a", null, 1)
                    .assertViolates("returned the older version=1", Promise.P8);
        }

        @Test
        void detectsRowsThatDifferFromTheTotal() {
            new HistoryBuilder(400)
                    .readManifest(300, true, "E1", "north", 1, "a", null, 0.01)
                    .addResultRow("E1", 11, 0, 0)
                    .assertViolates("rows total shed_wh=11", Promise.P8);
        }

        private static HistoryBuilder createTwoVersions() {
            return new HistoryBuilder(400)
                    .readManifest(100, true, "E1", null, 1, "a", null, 1)
                    .readManifest(150, true, "E1", null, 2, "b", "a", 2);
        }
    }
}
