package io.gridshed.simulator.check;

import static io.gridshed.simulator.check.HistoryBuilder.ALL_REGIONS;
import static io.gridshed.simulator.check.HistoryBuilder.createCurtailment;
import static io.gridshed.simulator.check.HistoryBuilder.createRelease;
import static io.gridshed.simulator.check.HistoryBuilder.toMicros;
import static io.gridshed.simulator.history.DeviceLogKind.TRANSMITTED;

import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.simulator.fault.ServerStep;
import io.gridshed.simulator.fleet.step.DeviceStep;
import io.gridshed.simulator.history.DeviceLogKind;
import io.gridshed.simulator.history.HistoryFile;
import io.gridshed.simulator.history.OperatorRecord;
import io.gridshed.simulator.history.ServerFaultRecord;
import io.gridshed.simulator.history.ServerFaultRecord.Server;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The device v1 is behind a vendor, and is curtailed from 12 s. */
class VendorPromisesTest {
    @Test
    void allowsOnlyARequestThatWasInTransitToFollowANewerOne() {
        createHistory()
                .addRow(100, "v1", TRANSMITTED, createRelease(12))
                .addRow(130, "v1", TRANSMITTED, createCurtailment(11, 700))
                .assertKeeps(Promise.P1);
        createHistory()
                .addRow(100, "v1", TRANSMITTED, createRelease(12))
                .addRow(140, "v1", TRANSMITTED, createCurtailment(11, 700))
                .assertViolates("after a newer command", Promise.P1);
    }

    @Test
    void requiresTheReleaseToReachTheVendorButNotTheDevice() {
        createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRow(150, "v1", TRANSMITTED, createRelease(12))
                .assertKeeps(Promise.P4);
        createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRow(170, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("no release within 60 s", Promise.P4);
    }

    @Test
    void countsThatTimeFromTheEndOfAnOutage() {
        createCancelDuringOutage("acme")
                .addRow(250, "v1", TRANSMITTED, createRelease(12))
                .assertKeeps(Promise.P4);
        createCancelDuringOutage("acme")
                .addRow(270, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("no release within 60 s", Promise.P4);
    }

    @Test
    void countsTheTimeBeforeAnOutageToo() {
        createCancelWithOutage("acme", 140)
                .addRow(215, "v1", TRANSMITTED, createRelease(12))
                .assertKeeps(Promise.P4);
        createCancelWithOutage("acme", 140)
                .addRow(225, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("no release within 60 s", Promise.P4);
    }

    @Test
    void extendsThatTimeForNoCurtailmentThatWasInTransit() {
        createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRow(130, "v1", TRANSMITTED, createCurtailment(11, 700))
                .addRow(170, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("no release within 60 s", Promise.P4);
    }

    @Test
    void ignoresTheOutageOfAnotherCloud() {
        createCancelDuringOutage("other")
                .addRow(250, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("no release within 60 s", Promise.P4);
        createCancelDuringOutage("other")
                .addRow(150, "v1", TRANSMITTED, createCurtailment(11, 700))
                .addRow(151, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("a curtailment after the cancel", Promise.P4);
    }

    @Test
    void allowsALateCurtailmentOnlyAfterAPause() {
        createCancelDuringOutage("acme")
                .addRow(210, "v1", TRANSMITTED, createCurtailment(11, 700))
                .addRow(211, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("a curtailment after the cancel", Promise.P4);
        createLateCurtailment(ServerStep.PAUSE, 99, ServerStep.RESUME).assertKeeps(Promise.P4);
        createLateCurtailment(ServerStep.PAUSE, 105, ServerStep.RESUME)
                .assertViolates("a curtailment after the cancel", Promise.P4);
        createLateCurtailment(ServerStep.CUT_POWER, 99, ServerStep.RESTART)
                .assertViolates("a curtailment after the cancel", Promise.P4);
    }

    @Test
    void findsACurtailmentThatWasSentAfterTheCancel() {
        createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRow(140, "v1", TRANSMITTED, createCurtailment(11, 700))
                .addRow(141, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("a curtailment after the cancel", Promise.P4);
    }

    @Test
    void requiresAReleaseWhileAnExemptionIsPending() {
        createHistory()
                .exemptDevice(100, "v1", OperatorRecord.Outcome.PENDING)
                .assertViolates("no release within 60 s", Promise.P6);
    }

    @Test
    void findsAnExemptionThatIsAcknowledgedBeforeTheDeviceHasStopped() {
        createHistory()
                .exemptDevice(100, "v1", OperatorRecord.Outcome.ACKNOWLEDGED)
                .addRow(100.5, "v1", TRANSMITTED, createRelease(12))
                .assertViolates("after its exemption was acknowledged", Promise.P6);
    }

    @Test
    void requiresNoReleaseForADeviceThatHasOptedOut() {
        createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRow(110, "v1", DeviceLogKind.CURTAILMENT_ENDED)
                .addRow(110, "v1", DeviceLogKind.OPTED_OUT)
                .assertLegal();
    }

    /** The connector's process fails at {@code faultSeconds}, and the vendor accepts a curtailment soon after its repair. */
    private static HistoryBuilder createLateCurtailment(String fault, double faultSeconds, String repair) {
        HistoryBuilder history = createHistory().cancelEvent(100, ALL_REGIONS);
        var processes = List.of(new Server("acme-north-1", Server.formatConnectorSite("acme", "north")));
        Map.of(fault, toMicros(faultSeconds), repair, toMicros(200))
                .forEach((action, micros) -> history.addRecord(
                        HistoryFile.SERVER_FAULTS,
                        new ServerFaultRecord(micros, micros, action, processes, List.of(), null)));
        return history.addRow(210, "v1", TRANSMITTED, createCurtailment(11, 700))
                .addRow(211, "v1", TRANSMITTED, createRelease(12));
    }

    private static HistoryBuilder createCancelDuringOutage(String cloudName) {
        return createCancelWithOutage(cloudName, 90);
    }

    private static HistoryBuilder createCancelWithOutage(String cloudName, double outageStartSeconds) {
        return createHistory()
                .cancelEvent(100, ALL_REGIONS)
                .addRecord(
                        HistoryFile.SERVER_FAULTS,
                        new ServerFaultRecord(
                                toMicros(outageStartSeconds),
                                toMicros(200),
                                DeviceStep.InterruptVendorCloud.ACTION,
                                List.of(),
                                List.of(),
                                cloudName));
    }

    private static HistoryBuilder createHistory() {
        return new HistoryBuilder(400)
                .addConnectorDevice("v1", ConnectorConfig.VENDOR_CLOUD_KIND)
                .submitEvent(10)
                .addRound(10.5, "north", 1, "v1")
                .deliverCommand(12, "v1", createCurtailment(10, 700))
                .addRow(12, "v1", DeviceLogKind.CURTAILMENT_STARTED);
    }
}
