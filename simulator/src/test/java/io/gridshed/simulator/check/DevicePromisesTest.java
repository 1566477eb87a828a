package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.ALL_REGIONS;
import static io.gridshed.simulator.check.HistoryBuilder.NORTH_NODES;
import static io.gridshed.simulator.check.HistoryBuilder.createCurtailedHistory;
import static io.gridshed.simulator.check.HistoryBuilder.createCurtailment;
import static io.gridshed.simulator.check.HistoryBuilder.createRelease;
import static io.gridshed.simulator.check.HistoryBuilder.createScope;
import static io.gridshed.simulator.check.HistoryBuilder.toMicros;
import static io.gridshed.simulator.history.DeviceLogKind.APPLIED;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_ENDED;
import static io.gridshed.simulator.history.DeviceLogKind.CURTAILMENT_STARTED;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_DOWN;
import static io.gridshed.simulator.history.DeviceLogKind.LINK_UP;
import static io.gridshed.simulator.history.DeviceLogKind.OPTED_IN;
import static io.gridshed.simulator.history.DeviceLogKind.OPTED_OUT;
import static io.gridshed.simulator.history.DeviceLogKind.REBOOTED;
import static io.gridshed.simulator.history.DeviceLogKind.TRANSMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import io.gridshed.files.format.InvalidInputException;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.history.LoggedCommand;
import io.gridshed.simulator.history.OperatorRecord.Outcome;
import io.gridshed.simulator.history.ServerFaultRecord;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The promises that the device log decides. */
class DevicePromisesTest {
    @Nested
    class AppliedOrder {
        @Test
        void acceptsStaleCommandThatIsTransmittedButNotApplied() {
            createCurtailedHistory(100)
                    .deliverCommand(20, "n1", createRelease(11))
                    .addRow(20, "n1", CURTAILMENT_ENDED)
                    .addRow(21, "n1", TRANSMITTED, createCurtailment(10, 700))
                    .assertKeeps(Promise.P1);
        }

        @Test
        void acceptsLowerIndexInHigherEpoch() {
            createCurtailedHistory(100)
                    .deliverCommand(20, "n1", new LoggedCommand(2, 3, "", false, 0, "idle"))
                    .assertKeeps(Promise.P1);
        }

        @Test
        void acceptsResumptionAfterReboot() {
            createCurtailedHistory(100)
                    .addRow(20, "n1", REBOOTED)
                    .addRow(30, "n1", CURTAILMENT_STARTED, createCurtailment(10, 700))
                    .assertKeeps(Promise.P1);
        }

        @Test
        void detectsOlderCommandAppliedAfterReboot() {
            createCurtailedHistory(100)
                    .deliverCommand(20, "n1", createRelease(11))
                    .addRow(21, "n1", REBOOTED)
                    .addRow(22, "n1", APPLIED, createCurtailment(10, 700))
                    .assertViolates("older than the applied epoch=1 index=11", Promise.P1);
        }

        @Test
        void detectsCurtailmentRevivedAfterRelease() {
            createCurtailedHistory(100)
                    .deliverCommand(20, "n1", createRelease(11))
                    .addRow(20, "n1", CURTAILMENT_ENDED)
                    .addRow(22, "n1", CURTAILMENT_STARTED)
                    .assertViolates("superseded", Promise.P1);
        }
    }

    @Nested
    class SequenceUniqueness {
        @Test
        void acceptsOneSequenceNumberWithOtherContentForAnotherDevice() {
            createCurtailedHistory(100)
                    .deliverCommand(12, "s1", createCurtailment(10, 800))
                    .assertKeeps(Promise.P2);
        }

        @Test
        void detectsOtherContentEvenIfItIsLostAndOutdated() {
            createCurtailedHistory(100)
                    .deliverCommand(20, "n1", createCurtailment(11, 800))
                    .addRow(21, "n1", TRANSMITTED, new LoggedCommand(1, 10, "E1", true, toMicros(700), "other"))
                    .assertViolates("other content", Promise.P2);
        }

        @Test
        void detectsOtherExpiryUnderEqualHash() {
            createCurtailedHistory(100)
                    .addRow(21, "n1", TRANSMITTED, createCurtailment(10, 701))
                    .assertViolates("index=10", Promise.P2);
        }
    }

    @Nested
    class CancelDelivery {
        @Test
        void acceptsCurtailmentInTransitAtTheAcknowledgement() {
            createCurtailedHistory(200)
                    .cancelEvent(50, ALL_REGIONS)
                    .addReply(51.2, "s1", createCurtailment(10, 700), 50.9)
                    .addRow(51.3, "s1", TRANSMITTED, createRelease(11))
                    .addRow(55, "s1", APPLIED, createCurtailment(10, 700))
                    .deliverCommand(60, "s1", createRelease(11))
                    .deliverCommand(52, "n1", createRelease(11))
                    .assertKeeps(Promise.P4);
        }

        @Test
        void detectsStaleReplyToRequestAfterTheAcknowledgement() {
            createCurtailedHistory(100)
                    .cancelEvent(50, ALL_REGIONS)
                    .addReply(51.2, "n1", createCurtailment(10, 700), 51.1)
                    .assertViolates("after the cancel", Promise.P4);
        }

        @Test
        void detectsPushAfterTheAcknowledgement() {
            createCurtailedHistory(100)
                    .cancelEvent(50, ALL_REGIONS)
                    .addRow(53, "s1", TRANSMITTED, createCurtailment(10, 700))
                    .assertViolates("device_id=s1", Promise.P4);
        }

        @Test
        void detectsDelayedCurtailmentAppliedAfterTheDeliveryWindow() {
            createCurtailedHistory(100)
                    .cancelEvent(50, ALL_REGIONS)
                    .addRow(49, "s1", TRANSMITTED, createCurtailment(10, 700))
                    .addRow(70, "s1", APPLIED, createCurtailment(10, 700))
                    .assertViolates("kind=applied", Promise.P4);
        }

        @Test
        void acceptsCurtailmentInRegionWhereTheCancelIsPending() {
            createCurtailedHistory(200)
                    .cancelEvent(50, List.of("south"))
                    .addReply(80, "n1", createCurtailment(10, 700), 79)
                    .assertLegal();
        }

        @Test
        void detectsCurtailmentInRegionWhereThePendingCancelIsEffective() {
            createCurtailedHistory(100)
                    .cancelEvent(50, List.of("north"))
                    .addReply(80, "n1", createCurtailment(10, 700), 79)
                    .assertViolates("device_id=n1", Promise.P4);
        }

        @Test
        void detectsMissingReleaseOfDeviceThatMovedToARegionOutsideTheEvent() {
            createCurtailedHistory(200)
                    .moveDevice(40, "n1", "west")
                    .cancelEvent(50, ALL_REGIONS)
                    .assertViolates("was sent nothing after the cancel", Promise.P4);
        }

        @Test
        void requiresTheReleaseOfAMovedDeviceWhileItsFormerRegionIsDown() {
            new HistoryBuilder(200)
                    .moveDevice(1, "n1", "south")
                    .curtailDevice()
                    .addFault(40, ServerStep.CUT_POWER, NORTH_NODES, List.of())
                    .cancelEvent(50, List.of("south"))
                    .assertViolates("was sent nothing after the cancel", Promise.P4);
        }

        @Test
        void failsHistoryThatEndsBeforeAnOnlineDeviceIsSentItsRelease() {
            HistoryBuilder history = createCurtailedHistory(95).cancelEvent(50, ALL_REGIONS);
            assertThat(history.checkHistory().hasPassed()).isFalse();
            assertThat(history.checkHistory().formatSummary()).containsPattern("P4 +UNDECIDED");

            assertThat(history.deliverCommand(52, "n1", createRelease(11))
                            .checkHistory()
                            .hasPassed())
                    .isTrue();
        }

        @Test
        void detectsOnlineDeviceThatIsSentNoRelease() {
            createCurtailedHistory(200).cancelEvent(50, ALL_REGIONS).assertViolates("was sent nothing", Promise.P4);
        }

        @Test
        void failsHistoryInWhichAnOnlineDeviceIsReleasedFiveMinutesAfterTheCancel() {
            HistoryBuilder history = createCurtailedHistory(400)
                    .cancelEvent(50, ALL_REGIONS)
                    .deliverCommand(350, "n1", createRelease(11));

            assertThat(history.checkHistory().hasPassed()).isFalse();
        }

        @Test
        void failsHistoryInWhichAnOnlineDeviceNeverAppliesItsRelease() {
            HistoryBuilder history = createCurtailedHistory(400)
                    .cancelEvent(50, ALL_REGIONS)
                    .addRow(52, "n1", TRANSMITTED, createRelease(11));

            assertThat(history.checkHistory().hasPassed()).isFalse();
        }

        @Test
        void detectsReleaseThatWasSentOnlyWhileTheDeviceWasOffline() {
            createCurtailedHistory(200)
                    .cancelEvent(50, ALL_REGIONS)
                    .addRow(40, "n1", LINK_DOWN)
                    .addRow(52, "n1", TRANSMITTED, createRelease(11))
                    .addRow(60, "n1", LINK_UP)
                    .assertViolates("was sent nothing after the cancel", Promise.P4);
        }

        @Test
        void acceptsOfflineDeviceThatIsSentNoRelease() {
            createCurtailedHistory(200)
                    .cancelEvent(50, ALL_REGIONS)
                    .addRow(40, "n1", LINK_DOWN)
                    .addRow(190, "n1", LINK_UP)
                    .assertLegal();
        }

        @Test
        void countsTheTimeoutFromTheReturnOfAQuorum() {
            createRestartedHistory()
                    .deliverCommand(139, "n1", createRelease(11))
                    .assertKeeps(Promise.P4);
            createRestartedHistory()
                    .deliverCommand(141, "n1", createRelease(11))
                    .assertViolates("was sent nothing", Promise.P4);
        }

        @Test
        void requiresTheReleaseThroughTheRestartOfOneNodeAndClockSteps() {
            createCurtailedHistory(200)
                    .addFault(20, ServerStep.STEP_CLOCK, NORTH_NODES, List.of())
                    .cancelEvent(50, ALL_REGIONS)
                    .addFault(60, ServerStep.RESTART, List.of("north-1"), List.of())
                    .deliverCommand(112, "n1", createRelease(11))
                    .assertViolates("was sent nothing", Promise.P4);
        }

        @Test
        void requiresTheReleaseWhileAMajorityOfTheListedVotersRuns() {
            List<String> nodeIds = List.of("north-1", "north-2", "north-3", "north-4", "north-5");

            new HistoryBuilder(200, nodeIds, List.of())
                    .curtailDevice()
                    .cancelEvent(50, ALL_REGIONS)
                    .addFault(51, ServerStep.CUT_POWER, nodeIds.subList(0, 2), List.of())
                    .assertViolates("was sent nothing", Promise.P4);
            new HistoryBuilder(200, nodeIds.subList(0, 3), nodeIds.subList(3, 5))
                    .curtailDevice()
                    .cancelEvent(50, ALL_REGIONS)
                    .addFault(51, ServerStep.CUT_POWER, nodeIds.subList(0, 2), List.of())
                    .assertLegal();
        }

        /** Every node of the region loses power after the cancel, and is ready again at 80 s. */
        private static HistoryBuilder createRestartedHistory() {
            return createCurtailedHistory(200)
                    .cancelEvent(50, ALL_REGIONS)
                    .addFault(51, ServerStep.CUT_POWER, NORTH_NODES, List.of())
                    .addFault(70, ServerStep.RESTART, NORTH_NODES, List.of())
                    .addFault(80, ServerFaultRecord.SERVER_READY, NORTH_NODES, List.of());
        }

        @Test
        void acceptsMissingReleaseWhileTheRegionHasNoQuorum() {
            createCurtailedHistory(200)
                    .cancelEvent(50, ALL_REGIONS)
                    .addFault(51, ServerStep.CUT_POWER, NORTH_NODES, List.of())
                    .assertLegal();
        }
    }

    @Nested
    class Expiry {
        @Test
        void acceptsRenewedLease() {
            createCurtailedHistory(1000)
                    .deliverCommand(200, "n1", createCurtailment(11, 900))
                    .addRow(899, "n1", CURTAILMENT_ENDED)
                    .assertKeeps(Promise.P5);
        }

        @Test
        void detectsStartOnReceiptOfAnExpiryThatHasPassed() {
            createCurtailedHistory(400)
                    .deliverCommand(300, "s1", createCurtailment(11, 290))
                    .addRow(300, "s1", CURTAILMENT_STARTED)
                    .addRow(300, "s1", CURTAILMENT_ENDED)
                    .assertViolates("device_id=s1", Promise.P5);
        }

        @Test
        void allowsOnlyTheLagOfThatDeviceAtThatTime() {
            createCurtailedHistory(1000)
                    .addLateRow(710, "n1", CURTAILMENT_ENDED, 10)
                    .assertKeeps(Promise.P5);
            createCurtailedHistory(1000)
                    .addLateRow(100, "n1", LINK_UP, 30)
                    .addLateRow(710, "s1", LINK_UP, 30)
                    .addLateRow(710, "n1", CURTAILMENT_ENDED, 9)
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void detectsLateEnd() {
            createCurtailedHistory(1000)
                    .addRow(700.5, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void detectsCurtailmentThatNeverEnds() {
            createCurtailedHistory(1000).assertViolates("device_id=n1", Promise.P5);
        }

        @Test
        void detectsRenewalThatCameAfterTheExpiry() {
            createCurtailedHistory(1000)
                    .deliverCommand(710, "n1", createCurtailment(11, 1400))
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void acceptsExpiredCommandThatEndsTheCurtailmentAtOnce() {
            createCurtailedHistory(1000)
                    .deliverCommand(100, "n1", createCurtailment(11, 99))
                    .addRow(100, "n1", CURTAILMENT_ENDED)
                    .assertKeeps(Promise.P5);
        }

        @Test
        void detectsCurtailmentThatOutlastsAnExpiredCommand() {
            createCurtailedHistory(1000)
                    .deliverCommand(100, "n1", createCurtailment(11, 99))
                    .addRow(100.5, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void detectsRampThatOutlastsTheAcknowledgedHardEnd() {
            createCurtailedHistory(1000)
                    .setResponseHardEnd(160)
                    .cancelEvent(100, HistoryBuilder.ALL_REGIONS)
                    .deliverCommand(101, "n1", createRelease(11))
                    .addRow(200, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after the hard end of the cancel", Promise.P4);
        }

        @Test
        void boundsTheReturnByEachCancelThatTheDeviceHas() {
            createHistoryWithTwoCancels().addRow(250, "n1", CURTAILMENT_ENDED).assertKeeps(Promise.P4);
            createHistoryWithTwoCancels()
                    .addRow(350, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after the hard end of the cancel", Promise.P4);
            createHistoryWithTwoCancels()
                    .deliverCommand(121, "n1", createRelease(12))
                    .addRow(250, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after the hard end of the cancel", Promise.P4);
        }

        private HistoryBuilder createHistoryWithTwoCancels() {
            return createCurtailedHistory(1000)
                    .setResponseHardEnd(300)
                    .cancelEvent(100, HistoryBuilder.ALL_REGIONS)
                    .deliverCommand(101, "n1", createRelease(11))
                    .setResponseHardEnd(160)
                    .cancelEvent("second-cancel", 120, HistoryBuilder.ALL_REGIONS);
        }

        @Test
        void detectsRampThatExtendsTheCurtailment() {
            createCurtailedHistory(1000)
                    .deliverCommand(600, "n1", createRelease(11))
                    .addRow(800, "n1", CURTAILMENT_ENDED)
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void detectsRestartAfterTheExpiry() {
            createCurtailedHistory(1000)
                    .addRow(699, "n1", CURTAILMENT_ENDED)
                    .addRow(750, "n1", CURTAILMENT_STARTED)
                    .assertViolates("after expires_at_us", Promise.P5);
        }

        @Test
        void detectsLeaseOverFifteenMinutes() {
            createCurtailedHistory(100)
                    .addRow(20, "s1", TRANSMITTED, createCurtailment(10, 930))
                    .assertViolates("not within the lease", Promise.P5);
        }

        @Test
        void usesTheRequestedHardEndIfTheResponseShowsALaterCancel() {
            HistoryBuilder history =
                    new HistoryBuilder(100).setResponseHardEnd(20).submitEvent(10);
            history.addRow(12, "n1", TRANSMITTED, createCurtailment(10, 700))
                    .addRow(2900, "s1", TRANSMITTED, createCurtailment(10, HistoryBuilder.HARD_END_SECONDS + 1))
                    .assertViolates(
                            "which allow " + HistoryBuilder.toMicros(HistoryBuilder.HARD_END_SECONDS), Promise.P5);
        }

        @Test
        void detectsLeasePastAHardEndThatAnAmendHasBroughtForward() {
            HistoryBuilder history =
                    createCurtailedHistory(100).setRequestedEnd(200).amendEvent(20, "amend", Outcome.ACKNOWLEDGED, 2);

            history.addReply(21.5, "n1", createCurtailment(10, 700), 20.5)
                    .addReply(30, "n1", createCurtailment(11, 500), 29)
                    .assertKeeps(Promise.P5);
            history.addReply(31, "n1", createCurtailment(10, 700), 30)
                    .assertViolates("which allow " + toMicros(500), Promise.P5);
        }

        @Test
        void detectsLeasePastTheHardEnd() {
            createCurtailedHistory(100)
                    .addRow(2900, "s1", TRANSMITTED, createCurtailment(10, HistoryBuilder.HARD_END_SECONDS + 1))
                    .assertViolates("hard end", Promise.P5);
        }
    }

    @Nested
    class Exemption {
        @Test
        void acceptsReleaseAndCurtailmentBeforeTheAcknowledgement() {
            createCurtailedHistory(100)
                    .exemptDevice(20, "n1", Outcome.ACKNOWLEDGED)
                    .deliverCommand(20.5, "n1", createCurtailment(11, 800))
                    .deliverCommand(25, "n1", createRelease(12))
                    .assertKeeps(Promise.P6);
        }

        @Test
        void detectsExemptDeviceThatIsNeverReleased() {
            createCurtailedHistory(100)
                    .exemptDevice(20, "n1", Outcome.ACKNOWLEDGED)
                    .assertViolates("no release after its exemption", Promise.P6);
        }

        @Test
        void acceptsExemptDeviceThatIsOffline() {
            createCurtailedHistory(100)
                    .exemptDevice(20, "n1", Outcome.ACKNOWLEDGED)
                    .addRow(30, "n1", LINK_DOWN)
                    .assertLegal();
        }

        @Test
        void detectsExemptDeviceThatAppliesItsReleaseLateOrNever() {
            HistoryBuilder history = createCurtailedHistory(100)
                    .exemptDevice(20, "n1", Outcome.ACKNOWLEDGED)
                    .addRow(30, "n1", TRANSMITTED, createRelease(11));

            history.assertViolates("applied no release", Promise.P6);
            history.deliverCommand(82, "n1", createRelease(11)).assertViolates("applied no release", Promise.P6);
        }

        @Test
        void detectsTransmissionToDeviceExemptFromTheStart() {
            createCurtailedHistory(100)
                    .addRow(12, "exempt", TRANSMITTED, createCurtailment(10, 700))
                    .assertViolates("since the start", Promise.P6);
        }

        @Test
        void detectsTransmissionToDeviceOptedOutFromTheStart() {
            createCurtailedHistory(100)
                    .addRow(12, "opted_out", TRANSMITTED, createCurtailment(10, 700))
                    .assertViolates("since the start", Promise.P6);
        }

        @Test
        void detectsCurtailmentAppliedAfterTheAcknowledgement() {
            createCurtailedHistory(100)
                    .exemptDevice(20, "s1", Outcome.ACKNOWLEDGED)
                    .addRow(19, "s1", TRANSMITTED, createCurtailment(10, 700))
                    .addRow(21.1, "s1", APPLIED, createCurtailment(10, 700))
                    .deliverCommand(22, "s1", createRelease(11))
                    .assertViolates("device_id=s1", Promise.P6);
        }

        @Test
        void acceptsCurtailmentWhileTheExemptionIsPending() {
            createCurtailedHistory(100)
                    .exemptDevice(20, "s1", Outcome.PENDING)
                    .deliverCommand(30, "s1", createCurtailment(10, 700))
                    .assertLegal();
        }

        @Test
        void acceptsCurtailmentAfterOptingInAgain() {
            createCurtailedHistory(100)
                    .addRow(20, "n1", OPTED_OUT)
                    .addRow(20, "n1", CURTAILMENT_ENDED)
                    .addRow(21, "n1", TRANSMITTED, createCurtailment(11, 800))
                    .addRow(30, "n1", OPTED_IN)
                    .deliverCommand(40, "n1", createCurtailment(13, 800))
                    .addRow(40, "n1", CURTAILMENT_STARTED)
                    .assertKeeps(Promise.P6);
        }

        @Test
        void detectsCurtailmentThatOutlastsLocalOptOut() {
            createCurtailedHistory(100).addRow(20, "n1", OPTED_OUT).assertViolates("after its opt-out", Promise.P6);
        }

        @Test
        void detectsCurtailmentAppliedAfterLocalOptOut() {
            createCurtailedHistory(100)
                    .addRow(20, "s1", OPTED_OUT)
                    .deliverCommand(21, "s1", createCurtailment(10, 700))
                    .assertViolates("opted out since", Promise.P6);
        }
    }

    @Nested
    class Scope {
        @Test
        void acceptsEventWhoseOutcomeStayedUnknown() {
            new HistoryBuilder(100)
                    .submitEvent(10, Outcome.UNKNOWN, TextNode.valueOf("all"), List.of(), List.of())
                    .deliverCommand(12, "n1", createCurtailment(10, 700))
                    .assertKeeps(Promise.SCOPE);
        }

        @Test
        void detectsEventThatWasNeverSubmitted() {
            new HistoryBuilder(100)
                    .deliverCommand(12, "n1", createCurtailment(10, 700))
                    .assertViolates("no such event", Promise.SCOPE);
        }

        @Test
        void detectsCurtailmentBeforeTheSubmit() {
            new HistoryBuilder(100)
                    .submitEvent(20)
                    .deliverCommand(12, "n1", createCurtailment(10, 700))
                    .assertViolates("no such event", Promise.SCOPE);
        }

        @Test
        void detectsDeviceInAnotherRegion() {
            createScopedHistory("region", "north").assertViolates("regions=[south]", Promise.SCOPE);
        }

        @Test
        void detectsDeviceOnAnotherFeeder() {
            createScopedHistory("feeder", "north-feeder").assertViolates("feeder=south-feeder", Promise.SCOPE);
        }

        @Test
        void detectsDeviceOnAnotherSubstation() {
            createScopedHistory("substation", "south-substation").assertKeeps(Promise.SCOPE);
            createScopedHistory("substation", "north-substation")
                    .assertViolates("substation=south-substation", Promise.SCOPE);
        }

        @Test
        void acceptsDeviceThatMovedIntoTheRegion() {
            createScopedHistory("region", "north").moveDevice(1, "s1", "north").assertKeeps(Promise.SCOPE);
        }

        @Test
        void detectsCurtailmentWithoutCommand() {
            new HistoryBuilder(100)
                    .addRow(12, "n1", CURTAILMENT_STARTED)
                    .assertViolates("no curtailment was applied", Promise.SCOPE);
        }

        private static HistoryBuilder createScopedHistory(String key, String value) {
            return new HistoryBuilder(100)
                    .submitEvent(10, Outcome.ACKNOWLEDGED, createScope(key, value), List.of("north"), List.of())
                    .deliverCommand(12, "s1", createCurtailment(10, 700));
        }
    }

    @Test
    void refusesRowsOutOfTimeOrder() {
        assertThatThrownBy(createCurtailedHistory(100).addRow(11, "n1", LINK_DOWN)::checkHistory)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("not in time order");
    }

    @Test
    void refusesUnknownDevice() {
        assertThatThrownBy(createCurtailedHistory(100).addRow(11, "n9", LINK_DOWN)::checkHistory)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("device_id=n9");
    }
}
