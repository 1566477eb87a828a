package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.gridshed.agent.AgentSettings;
import io.gridshed.cellstate.OptOutReports;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.client.config.ConnectorProcessConfig;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.gateway.link.ConnectorHub;
import io.gridshed.gateway.link.ConnectorSession;
import io.gridshed.gateway.link.LinkStream;
import io.gridshed.gateway.link.proto.ConnectorBatch;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.DeviceRequest;
import io.gridshed.gateway.link.proto.DeviceResponse;
import io.gridshed.gateway.link.proto.LinkFailure;
import io.gridshed.gateway.link.proto.LinkProfile;
import io.gridshed.gateway.link.proto.LinkStatus;
import io.gridshed.gateway.link.proto.LinkSync;
import io.gridshed.gateway.link.proto.NodeBatch;
import io.gridshed.gateway.link.proto.ProfilePage;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.registry.device.ExpiryEnforcer;
import io.gridshed.server.rpc.ConnectorIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node's side of the link, against a scripted process of a vendor's connector in simulated time. */
class ConnectorHubTest implements LinkStream<NodeBatch> {
    private static final ConnectorConfig CONNECTOR = new ConnectorConfig(
            "acme",
            "openadr_vtn",
            null,
            List.of(new ConnectorProcessConfig("acme-1", "north", "127.0.0.1", "127.0.0.1", 7000)));

    private final SimulatedCell cell = new SimulatedCell(3, AgentSettings.DEFAULTS, Map.of());
    private final DeviceObservations observations = cell.nodes.getFirst().observations;
    private final ConnectorHub hub = new ConnectorHub(
            cell.nodes.getFirst().core,
            SimulatedCell.DEVICE_SECRETS,
            (_, additions) -> CompletableFuture.completedFuture(additions),
            List::of);
    private final ConnectorSession session = hub.openSession(new ConnectorIdentity("acme", "acme-1"), this);
    private final List<DeviceResponse> responses = new ArrayList<>();
    private long receivedFenceNumber;
    private boolean confirmsFences = true;

    @BeforeEach
    void enrollGroup() {
        cell.unreachableDeviceCount = 3;
        IntStream.range(0, 3)
                .forEach(deviceIndex -> cell.log.setConnector(deviceIndex, "acme", ExpiryEnforcer.VENDOR, "g"));
        runFor(2000);
    }

    @Test
    void countsAGroupsDepartedMembersButNotAnotherConnectors() {
        cell.log.releaseDevice(1, "south");
        assertThat(syncDevice(LinkStatus.newBuilder()).getCommand().getVendorGroupSize())
                .isEqualTo(3);

        cell.log.enrollVendorDevice(3, "bolt", "g");
        assertThat(syncDevice(LinkStatus.newBuilder()).getCommand().getVendorGroupSize())
                .isEqualTo(3);
    }

    @Test
    void countsAMemberThatHasChangedItsConnectorUntilItIsTakenOutThere() {
        cell.log.setConnector(2, "bolt", ExpiryEnforcer.VENDOR, "g");
        assertThat(syncDevice(LinkStatus.newBuilder()).getCommand().getVendorGroupSize())
                .isEqualTo(3);

        cell.log.setConnector(2, "bolt", ExpiryEnforcer.VENDOR, "h");
        cell.log.setConnector(2, "", ExpiryEnforcer.DEVICE, "");
        assertThat(syncDevice(LinkStatus.newBuilder()).getCommand().getVendorGroupSize())
                .isEqualTo(3);

        cell.log.setConnector(2, "acme", ExpiryEnforcer.VENDOR, "");
        assertThat(syncDevice(LinkStatus.newBuilder()).getCommand().getVendorGroupSize())
                .isEqualTo(2);
    }

    @Test
    void listsARemovedDeviceWhileItMayHoldALease() {
        cell.log.curtailAllDevices("E1");
        cell.log.releaseDevice(0, "");

        ProfilePage page = listDevices();
        assertThat(page.getProfilesList()).hasSize(2);
        assertThat(page.getDepartedProfilesList())
                .extracting(LinkProfile::getDeviceId)
                .containsExactly("device-0");
    }

    @Test
    void listsADeviceThatHasChangedItsConnectorWhileItMayHoldALease() {
        cell.log.curtailAllDevices("E1");
        long leaseEndMillis =
                cell.log.getCommittedState().getShadows().getDesiredState(0).expiresAtMillis();
        cell.log.setConnector(0, "", ExpiryEnforcer.DEVICE, "");

        assertThat(listDevices().getDepartedProfilesList())
                .singleElement()
                .matches(profile ->
                        profile.getDepartureMs() >= leaseEndMillis && profile.getReadingsEndMs() < leaseEndMillis);
    }

    @Test
    void takesOnlyEarlierReadingsFromAFormerConnector() {
        cell.log.setConnector(0, "bolt", ExpiryEnforcer.VENDOR, "");
        long endMillis = cell.log.getCommittedState().getLoggedTimeMillis() / 300_000 * 300_000;
        assertThat(listDevices().getDepartedProfilesList())
                .singleElement()
                .matches(profile -> profile.getReadingsEndMs() >= endMillis);

        assertThat(uploadDepartedReading(endMillis - 300_000).getUpload().getStoredCount())
                .isEqualTo(1);
        assertThat(uploadDepartedReading(endMillis).getFailure()).isEqualTo(LinkFailure.LINK_FAILURE_REFUSED);
    }

    @Test
    void takesEarlierReadingsFromAFormerConnectorAfterFurtherChanges() {
        cell.log.setConnector(0, "bolt", ExpiryEnforcer.VENDOR, "");
        long changeMillis = listDevices().getDepartedProfiles(0).getReadingsEndMs();
        long endMillis = changeMillis / 300_000 * 300_000;

        cell.log.setConnector(0, "core", ExpiryEnforcer.VENDOR, "");
        cell.log.setConnector(0, "dart", ExpiryEnforcer.VENDOR, "");

        assertThat(listDevices().getDepartedProfilesList())
                .singleElement()
                .matches(profile -> profile.getReadingsEndMs() == changeMillis);
        assertThat(uploadDepartedReading(endMillis - 300_000).getUpload().getStoredCount())
                .isEqualTo(1);
        assertThat(uploadDepartedReading(endMillis).getFailure()).isEqualTo(LinkFailure.LINK_FAILURE_REFUSED);
    }

    @Test
    void givesAFormerConnectorOnlyARelease() {
        cell.log.setConnector(0, "bolt", ExpiryEnforcer.VENDOR, "");
        cell.log.curtailAllDevices("E1");
        var sync = DeviceRequest.newBuilder()
                .setDeviceId("device-0")
                .setSync(LinkSync.newBuilder().setIsPrimary(true));

        assertThat(sendRequest(sync).getFailure()).isEqualTo(LinkFailure.LINK_FAILURE_REFUSED);
        assertThat(sendRequest(sync.setHasDeparted(true))
                        .getCurrent()
                        .getCommand()
                        .hasReleaseAtMs())
                .isTrue();
    }

    @Test
    void tellsANewProcessWhichCurtailmentARampEnds() {
        cell.log.curtailAllDevices("E1");
        syncDevice(confirmPresentState().setIsCurtailing(true).setPowerW(0));
        cell.log.cancelEvent(420_000);

        CurrentState answer = syncDevice(LinkStatus.newBuilder().setIsUnreachable(true));

        assertThat(answer.getRunningCommand().hasOffsetTenthsCelsius()).isTrue();
        assertThat(answer.getRunningCommand().getExpiresAtMs())
                .isEqualTo(answer.getCommand().getReleaseAtMs());
    }

    @Test
    void recordsTheConfirmationOfUnreachableEquipmentButNoContact() {
        long index = cell.log.getCommittedState().getShadows().getIndex(0);

        syncDevice(confirmPresentState().setIsUnreachable(true).setExclusion("two outlets"));

        assertThat(observations.getConfirmedIndex(0)).isEqualTo(index);
        assertThat(observations.getLastHeardMillis(0)).isEqualTo(DeviceObservations.NONE);
        assertThat(observations.getExclusion(0)).isEqualTo("two outlets");
    }

    @Test
    void keepsAnOptOutAgainstAnOlderReportOfAnotherProcess() {
        long nowMillis = cell.clock.getEpochMillis();
        syncDevice(createOptOutReport(true, nowMillis));

        assertThat(syncDevice(createOptOutReport(false, nowMillis - 300_000)).getIsOptedOut())
                .isTrue();
        assertThat(syncDevice(createOptOutReport(false, nowMillis)).getIsOptedOut())
                .isTrue();
        assertThat(syncDevice(createOptOutReport(false, nowMillis + 2000)).getIsOptedOut())
                .isFalse();
    }

    @Test
    void tellsANewProcessWhichCurtailmentIsRunning() {
        cell.log.curtailAllDevices("E1");
        assertThat(syncDevice(LinkStatus.newBuilder()).hasRunningCommand()).isFalse();
        syncDevice(confirmPresentState().setIsCurtailing(true).setPowerW(0));

        CurrentState answer = syncDevice(LinkStatus.newBuilder().setIsUnreachable(true));

        assertThat(answer.getConfirmedIndex()).isEqualTo(answer.getCommand().getIndex());
        assertThat(answer.getRunningCommand().getExpiresAtMs())
                .isEqualTo(answer.getCommand().getExpiresAtMs());
        assertThat(answer.getHeardMs()).isPositive();
    }

    @Test
    void completesASendFenceWhenTheProcessConfirmsIt() {
        CompletableFuture<Void> fence = hub.awaitSendFence(CONNECTOR, "north");

        runFor(30);

        assertThat(fence).isCompleted();
    }

    @Test
    void completesASendFenceOfASilentProcessWhenItsPermissionsHaveExpired() {
        confirmsFences = false;
        CompletableFuture<Void> fence = hub.awaitSendFence(CONNECTOR, "north");

        runFor(10_000);
        assertThat(fence).isNotDone();
        runFor(200);
        assertThat(fence).isCompleted();
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void sendBatch(NodeBatch batch) {
        receivedFenceNumber = batch.getSendFenceNumber();
        batch.getResponsesList().stream()
                .filter(response -> response.getRequestId() != 0)
                .forEach(responses::add);
    }

    @Override
    public void closeStream() {}

    private LinkStatus.Builder confirmPresentState() {
        return LinkStatus.newBuilder()
                .setEpoch(MemoryControlLog.EPOCH)
                .setIndex(cell.log.getCommittedState().getShadows().getIndex(0));
    }

    private static LinkStatus.Builder createOptOutReport(boolean isOptedOut, long timeMillis) {
        return LinkStatus.newBuilder()
                .setIsOptedOut(isOptedOut)
                .setOptOutCounter(OptOutReports.toTimedCounter(timeMillis, isOptedOut));
    }

    private DeviceResponse uploadDepartedReading(long startMillis) {
        ReadingChunk chunk = ReadingChunk.encodeAll(300, List.of(new Reading(startMillis, 10, 0, SequenceNumber.ZERO)))
                .getFirst();
        return sendRequest(DeviceRequest.newBuilder()
                .setDeviceId("device-0")
                .setHasDeparted(true)
                .setReadingChunk(ByteString.copyFrom(chunk.getEncoded())));
    }

    private ProfilePage listDevices() {
        return sendRequest(DeviceRequest.newBuilder().setListDevicesPosition(0)).getPage();
    }

    private CurrentState syncDevice(LinkStatus.Builder status) {
        return sendRequest(DeviceRequest.newBuilder()
                        .setDeviceId("device-0")
                        .setSync(LinkSync.newBuilder().setIsPrimary(true).setStatus(status)))
                .getCurrent();
    }

    private DeviceResponse sendRequest(DeviceRequest.Builder request) {
        session.receiveBatch(createBatch().addRequests(request.setRequestId(1)).build());
        runFor(1000);
        return responses.removeFirst();
    }

    private ConnectorBatch.Builder createBatch() {
        return ConnectorBatch.newBuilder()
                .setConnectorTimeMs(cell.clock.getElapsedMillis())
                .setSendFenceNumber(confirmsFences ? receivedFenceNumber : 0);
    }

    private void runFor(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
            session.receiveBatch(createBatch().build());
            cell.runFor(10);
            hub.runOnce();
        }
    }
}
