package io.gridshed.gateway;

import static com.google.common.base.Verify.verify;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.cellstate.OptOutReports;
import io.gridshed.gateway.shard.GatewayShard;
import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncReply;
import io.gridshed.protocol.message.SyncRequest;
import io.gridshed.protocol.payload.PayloadReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A device that leaves out {@code opt_out_counter}, which is then 0. */
class UncountedOptOutTest {
    private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());
    private final GatewayShard shard = cell.nodes.getFirst().core.getShards().getOwner(0);

    @BeforeEach
    void silenceAgent() {
        cell.unreachableDeviceCount = 1;
        cell.runFor(5000);
    }

    @Test
    void followsItsLatestSync() {
        isCurtailedBySync(true, 0);
        cell.log.curtailAllDevices("E1");
        assertThat(isCurtailedBySync(true, 0)).isFalse();

        // A confirmation that omits the field says nothing about it.
        shard.handleConfirmation(0, 0, createStatus(false, 0));
        assertThat(cell.log.getCommittedState().isOptedOutLocally(0)).isTrue();

        isCurtailedBySync(false, 0);
        cell.log.curtailAllDevices("E2");
        assertThat(isCurtailedBySync(false, 0)).isTrue();
    }

    @Test
    void survivesADelayedSyncFromBeforeIt() {
        DeviceStatus delayed = createStatus(false, 0);
        isCurtailedBySync(true, 0);

        isCurtailedBySync(delayed);

        assertThat(cell.log.getCommittedState().isOptedOutLocally(0)).isTrue();
    }

    @Test
    void yieldsToTheDevicesOwnCounterAfterAConnectorsTimedOne() {
        cell.nodes
                .getFirst()
                .control
                .submitLocalOptOut(0, 0, OptOutReports.toTimedCounter(1_800_000_000_000L, false), false);
        cell.runFor(3000);

        isCurtailedBySync(true, 1);

        assertThat(cell.log.getCommittedState().isOptedOutLocally(0)).isTrue();
    }

    @Test
    void withholdsACurtailmentBeforeTheCommit() {
        cell.nodes.forEach(node -> node.control.dropsOptOuts = true);
        cell.log.curtailAllDevices("E1");

        assertThat(isCurtailedBySync(false, 0)).isTrue();
        assertThat(isCurtailedBySync(true, 0)).isFalse();
    }

    @Test
    void neverOverridesACountedOptOut() {
        isCurtailedBySync(true, 1);

        isCurtailedBySync(false, 0);

        assertThat(cell.log.getCommittedState().isOptedOutLocally(0)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A delayed opt-in has the same sequence number as the opt-out after it",
            withExceptions = AssertionError.class)
    void survivesADelayedOptInBetweenTwoOptOuts() {
        isCurtailedBySync(true, 0);
        DeviceStatus delayedOptIn = createStatus(false, 0);
        isCurtailedBySync(true, 0);
        verify(cell.log.getCommittedState().isOptedOutLocally(0), "device_index=0 has not opted out");

        isCurtailedBySync(delayedOptIn);

        assertThat(cell.log.getCommittedState().isOptedOutLocally(0)).isTrue();
    }

    private boolean isCurtailedBySync(boolean isOptedOut, int counter) {
        return isCurtailedBySync(createStatus(isOptedOut, counter));
    }

    private boolean isCurtailedBySync(DeviceStatus status) {
        var request = new SyncRequest(status, true, false, 0, 0, 0, null);
        List<SyncReply> replies = new ArrayList<>();
        shard.handleSync(
                0,
                0,
                request,
                (_, _, _, _) -> {},
                (reply, _) -> replies.add(PayloadReader.readSyncReply(reply.openReader())));
        cell.runFor(3000);
        return replies.getFirst() instanceof SyncReply.Current current
                && current.command().state().isCurtailment();
    }

    /** Returns the status of a device that has applied its present state. */
    private DeviceStatus createStatus(boolean isOptedOut, int counter) {
        SequenceNumber applied =
                cell.log.getCommittedState().getShadows().getDesiredState(0).sequenceNumber();
        return new DeviceStatus(applied, false, isOptedOut, counter, 0, 0, 0);
    }
}
