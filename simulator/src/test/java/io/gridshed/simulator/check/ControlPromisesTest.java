package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.ALL_REGIONS;
import static io.gridshed.simulator.check.HistoryBuilder.CENTER_NODES;
import static io.gridshed.simulator.check.HistoryBuilder.NORTH_NODES;
import static io.gridshed.simulator.check.HistoryBuilder.createCurtailedHistory;
import static io.gridshed.simulator.check.HistoryBuilder.createCurtailment;
import static io.gridshed.simulator.check.HistoryBuilder.createScope;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_ENDED;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_DOWN;

import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The promises about operator requests and cut-off regions. */
class ControlPromisesTest {
    private static final TextNode ALL = TextNode.valueOf("all");

    @Nested
    class RequestDurability {
        @Test
        void acceptsReplayThatRepeatsItsOldRevision() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.ACKNOWLEDGED, 2)
                    .amendEvent(30, "second", Outcome.ACKNOWLEDGED, 3)
                    .amendEvent(40, "first", Outcome.ACKNOWLEDGED, 2)
                    .addRound(45, "north", 3)
                    .assertKeeps(Promise.P3);
        }

        @Test
        void detectsAmendThatTheCenterForgot() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.ACKNOWLEDGED, 2)
                    .amendEvent(30, "second", Outcome.ACKNOWLEDGED, 2)
                    .assertViolates("does not build on", Promise.P3);
        }

        @Test
        void detectsRoundFromSupersededRevision() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.ACKNOWLEDGED, 2)
                    .addRound(25, "north", 1, "s1")
                    .assertViolates("uses event_revision=1", Promise.P3);
        }

        @Test
        void detectsRoundThatAddsDevicesAfterCancel() {
            createCurtailedHistory(60)
                    .cancelEvent(20, ALL_REGIONS)
                    .addRound(25, "south", 1, "s1")
                    .assertViolates("adds devices after cancel_event", Promise.P3);
        }

        @Test
        void detectsAmendOfCancelledEvent() {
            createCurtailedHistory(60)
                    .cancelEvent(20, ALL_REGIONS)
                    .amendEvent(30, "late", Outcome.ACKNOWLEDGED, 3)
                    .assertViolates("took effect after cancel_event", Promise.P3);
        }

        @Test
        void detectsRefusedReplayOfAcknowledgedRequest() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.ACKNOWLEDGED, 2)
                    .amendEvent(30, "first", Outcome.REFUSED, 0)
                    .assertViolates("was refused after", Promise.P3);
        }

        @Test
        void acceptsPendingAmendThatReachedNoRegionBeforeTheEnd() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.PENDING, 2)
                    .refuseAmendInAllRegions(30, "first")
                    .assertKeeps(Promise.P3);
        }

        @Test
        void detectsPendingAmendThatTheCenterDecidedAgain() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.PENDING, 2)
                    .amendEvent(30, "first", Outcome.REFUSED, 0)
                    .assertViolates("was refused after", Promise.P3);
        }

        @Test
        void detectsAcknowledgedAmendThatRegionsLaterRefuse() {
            createCurtailedHistory(100)
                    .amendEvent(20, "first", Outcome.ACKNOWLEDGED, 2)
                    .refuseAmendInAllRegions(30, "first")
                    .assertViolates("was refused after", Promise.P3);
        }

        @Test
        void detectsAcknowledgedEventThatNeverRan() {
            new HistoryBuilder(100).submitEvent(10).assertViolates("no round and no command", Promise.P3);
        }

        @Test
        void acceptsEventCancelledBeforeItRan() {
            new HistoryBuilder(100)
                    .submitEvent(10)
                    .cancelEvent(11.5, ALL_REGIONS)
                    .assertLegal();
        }
    }

    @Nested
    class RegionAutonomy {
        @Test
        void acceptsRoundsThroughLeaderFailure() {
            addRounds(createCutOffHistory(300), 20, 300)
                    .addFault(100, ServerStep.CUT_POWER, List.of("north-1"), List.of())
                    .assertKeeps(Promise.P9);
        }

        @Test
        void detectsRoundsThatStopAtThePartition() {
            addRounds(createCutOffHistory(300), 20, 50)
                    .assertViolates("had no round in the cut-off region=north", Promise.P9);
        }

        @Test
        void detectsRoundsThatStopWhenTheLeaderIsIsolated() {
            addRounds(createCutOffHistory(300), 20, 100)
                    .addFault(100, ServerStep.PARTITION_LINK, List.of("north-1"), NORTH_NODES)
                    .assertViolates("had no round", Promise.P9);
        }

        @Test
        void detectsRoundsThatDoNotResumeAfterTheCellRestarts() {
            addRounds(createCutOffHistory(300), 20, 100)
                    .addFault(100, ServerStep.CUT_POWER, NORTH_NODES, List.of())
                    .addFault(120, ServerStep.RESTART, NORTH_NODES, List.of())
                    .assertViolates("had no round", Promise.P9);
        }

        @Test
        void detectsRoundsThatStopWhileThreeOfFiveVotersRun() {
            List<String> voters = List.of("north-1", "north-2", "north-3", "north-4", "north-5");

            addRounds(createCurtailedHistory(300), 20, 100)
                    .addFault(50, ServerStep.PARTITION_LINK, voters, CENTER_NODES)
                    .addFault(100, ServerStep.PAUSE, voters.subList(0, 2), List.of())
                    .assertViolates("had no round", Promise.P9);
        }

        @Test
        void acceptsGapWithoutQuorum() {
            addRounds(createCutOffHistory(300), 20, 100)
                    .addFault(100, ServerStep.PAUSE, List.of("north-1", "north-2"), List.of())
                    .assertKeeps(Promise.P9);
        }

        @Test
        void acceptsGapWhileRestartedNodeWaitsForAnother() {
            addRounds(createCutOffHistory(300), 20, 100)
                    .addFault(100, ServerStep.CUT_POWER, List.of("north-1", "north-2"), List.of())
                    .addFault(110, ServerStep.RESTART, List.of("north-1"), List.of())
                    .assertKeeps(Promise.P9);
        }

        @Test
        void detectsLeaseThatRunsOutInCutOffRegion() {
            addRounds(createCutOffHistory(800), 20, 800)
                    .addRow(699, "n1", CURTAILMENT_ENDED)
                    .assertViolates("was not renewed", Promise.P9);
        }

        @Test
        void acceptsLeaseThatRunsOutOnOfflineDevice() {
            addRounds(createCutOffHistory(800), 20, 800)
                    .addRow(60, "n1", LINK_DOWN)
                    .addRow(699, "n1", CURTAILMENT_ENDED)
                    .assertKeeps(Promise.P9);
        }

        private static HistoryBuilder createCutOffHistory(int durationSeconds) {
            return createCurtailedHistory(durationSeconds)
                    .addFault(50, ServerStep.PARTITION_LINK, NORTH_NODES, CENTER_NODES);
        }

        private static HistoryBuilder addRounds(HistoryBuilder history, int fromSeconds, int toSeconds) {
            for (int seconds = fromSeconds; seconds <= toSeconds; seconds += 10) {
                history.addRound(seconds, "north", 1);
            }
            return history;
        }
    }

    @Nested
    class Refusal {
        @Test
        void acceptsEventThatRunsInTheReachableRegion() {
            createCutOffHistory()
                    .submitEvent(10, Outcome.ACKNOWLEDGED, ALL, List.of("south"), List.of("north"))
                    .deliverCommand(12, "s1", createCurtailment(10, 700))
                    .assertKeeps(Promise.P10);
        }

        @Test
        void detectsEventLeftPendingForCutOffRegion() {
            createCutOffHistory()
                    .submitEvent(10, Outcome.PENDING, createScope("region", "north"), List.of(), List.of())
                    .assertViolates("not refused for the cut-off region=north", Promise.P10);
        }

        @Test
        void acceptsEventAfterTheLinkHealed() {
            createCutOffHistory()
                    .addFault(8, ServerStep.HEAL_LINK, NORTH_NODES, CENTER_NODES)
                    .submitEvent(10)
                    .assertLegal();
        }

        @Test
        void acceptsEventWhileOneNodeIsCutOff() {
            new HistoryBuilder(50)
                    .addFault(5, ServerStep.PARTITION_LINK, List.of("north-1"), CENTER_NODES)
                    .submitEvent(10)
                    .assertLegal();
        }

        @Test
        void detectsCommandInRefusedRegion() {
            createCutOffHistory()
                    .submitEvent(10, Outcome.ACKNOWLEDGED, ALL, List.of("south"), List.of("north"))
                    .deliverCommand(12, "n1", createCurtailment(10, 700))
                    .assertViolates("device_id=n1", Promise.P10);
        }

        @Test
        void detectsRoundOfRefusedEvent() {
            createCutOffHistory()
                    .submitEvent(10, Outcome.REFUSED, ALL, List.of(), List.of())
                    .addRound(30, "north", 1)
                    .assertViolates("the event was refused", Promise.P10);
        }

        @Test
        void detectsCommandOfEventRefusedOnRetry() {
            createCutOffHistory()
                    .submitEvent(10, Outcome.UNKNOWN, ALL, List.of(), List.of())
                    .submitEvent(12, Outcome.REFUSED, ALL, List.of(), List.of())
                    .deliverCommand(30, "n1", createCurtailment(10, 700))
                    .assertViolates("the event was refused", Promise.P10);
        }

        @Test
        void detectsRefusedRequestThatSucceedsWhenReplayed() {
            new HistoryBuilder(50)
                    .submitEvent(10, Outcome.REFUSED, ALL, List.of(), List.of())
                    .submitEvent(20)
                    .assertViolates("although it was refused", Promise.P10);
        }

        private static HistoryBuilder createCutOffHistory() {
            return new HistoryBuilder(50).addFault(5, ServerStep.PARTITION_LINK, NORTH_NODES, CENTER_NODES);
        }
    }
}
