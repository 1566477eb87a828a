package io.gridshed.cell.control;

import static io.gridshed.cell.control.ControlMessages.createEnrollment;
import static io.gridshed.cell.control.ControlMessages.createEpochChange;
import static io.gridshed.cell.control.ControlMessages.createFirstRound;
import static io.gridshed.cell.control.ControlMessages.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.io.ByteSource;
import io.gridshed.cellstate.CellStateMachine;
import io.gridshed.client.config.ClusterDirectory;
import io.gridshed.client.http.PageRequest;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.http.ProblemType;
import io.gridshed.client.operator.ApiRequest;
import io.gridshed.client.operator.CancelRequest;
import io.gridshed.client.operator.DeviceDetails;
import io.gridshed.client.operator.EventState;
import io.gridshed.client.operator.EventSummary;
import io.gridshed.client.operator.Exemption;
import io.gridshed.client.operator.ExemptionKind;
import io.gridshed.client.operator.ExemptionRequest;
import io.gridshed.client.operator.OperationResponse;
import io.gridshed.client.operator.OperatorClient;
import io.gridshed.client.operator.Outcome;
import io.gridshed.dispatch.DispatchSettings;
import io.gridshed.dispatch.PartitionReader;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.proto.cell.AssignmentCause;
import io.gridshed.proto.cell.EventSpec;
import io.gridshed.proto.dispatch.CapacityQuote;
import io.gridshed.server.cell.proto.DeliverEventResponse;
import io.gridshed.server.cell.proto.DeviceCommand;
import io.gridshed.server.cell.proto.GetDeviceStatusRequest;
import io.gridshed.server.cell.proto.GetEventStatusRequest;
import io.gridshed.server.cell.proto.GetRegionStatusRequest;
import io.gridshed.server.cell.proto.GetRoundDevicesRequest;
import io.gridshed.server.cell.proto.ListLocalActionsRequest;
import io.gridshed.server.cell.proto.RegionControlServiceGrpc;
import io.gridshed.server.cell.proto.RegionEventStatus;
import io.gridshed.server.cluster.ClusterInitializer;
import io.gridshed.server.cluster.ClusterLayout;
import io.gridshed.server.http.HttpServer;
import io.gridshed.server.node.NodeContext;
import io.gridshed.server.rpc.RpcServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a cell of three nodes on real logs, RPC and HTTP, with no center. Each test has its own devices. */
class CellControlTest {
    private static final String REGION = "north";
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final DeviceObservations OBSERVATIONS = new DeviceObservations();
    private static final List<Node> NODES = new ArrayList<>();
    private static ClusterDirectory directory;
    private static NodeContext center;
    private static OperatorClient operator;

    private record Node(NodeContext context, CellControl control, RpcServer rpc, HttpServer http) {
        static Node startNode(String nodeId) throws IOException {
            NodeContext context = NodeContext.openContext(directory, nodeId);
            var state = new CellStateMachine();
            CellControl control = CellControl.startControl(
                    context, state, PartitionReader.readWholeRegion(state, OBSERVATIONS, DispatchSettings.DEFAULT));
            CapacityQuoter quoter = spec -> CapacityQuote.newBuilder()
                    .setCandidateCount(control.getState()
                            .findEligibleDevices(spec, control.getRegionTimeMillis())
                            .getCardinality())
                    .build();
            return new Node(
                    context,
                    control,
                    RpcServer.startServer(context.node(), context.secrets(), control.createServices(quoter)),
                    HttpServer.startServer(
                            context,
                            Map.of("control", control.getLog()),
                            control::isTokenRevoked,
                            control.createRoutes()));
        }

        void stopNode() {
            http.close();
            rpc.close();
            control.close();
            context.close();
        }
    }

    @BeforeAll
    static void startCell(@TempDir Path path) throws IOException {
        directory = ClusterDirectory.locateCluster(path);
        ClusterInitializer.initializeCluster(
                directory, new ClusterLayout(List.of(REGION), ZoneOffset.UTC, 1, 3, 0, 300).createConfigOnFreePorts());
        for (int number = 1; number <= 3; number++) {
            NODES.add(Node.startNode(REGION + "-" + number));
        }
        center = NodeContext.openContext(directory, "center-1");
        operator =
                OperatorClient.connectToSite(directory, directory.readConfig().getSiteNodes(REGION), TIMEOUT);
        String cellId = callUntilAvailable(0, stub -> stub.getRegionStatus(GetRegionStatusRequest.getDefaultInstance()))
                .getCellId();
        callUntilAvailable(1, stub -> stub.applyRegistryChange(createEpochChange(cellId)));
        callUntilAvailable(2, stub -> stub.applyRegistryChange(createEnrollment(2, 10)));
    }

    @AfterAll
    static void stopCell() {
        operator.close();
        center.close();
        NODES.forEach(Node::stopNode);
    }

    @Test
    void answersFromEveryNodeAndKeepsCancelThroughLeaderRestart() throws IOException {
        EventSpec spec = startEvent("restart", 0, 1);
        OBSERVATIONS.recordConfirmation(
                0, NODES.getFirst().control().getState().getShadows().getIndex(0));
        var statusRequest =
                GetEventStatusRequest.newBuilder().setEventId("restart").build();
        RegionEventStatus running = callUntilAvailable(1, stub -> stub.getEventStatus(statusRequest));
        assertThat(running.getAssignedCount()).isEqualTo(2);
        assertThat(running.getConfirmedCount()).isEqualTo(1);
        var roundRequest = GetRoundDevicesRequest.newBuilder()
                .setEventId("restart")
                .setRoundNumber(1)
                .build();
        assertThat(callUntilAvailable(
                                2, stub -> stub.getRoundDevices(roundRequest).next())
                        .getAddedDeviceIdsList())
                .containsExactly("d0", "d1");

        int leaderIndex = await().atMost(TIMEOUT).until(CellControlTest::findLeaderIndex, index -> index >= 0);
        NODES.get(leaderIndex).stopNode();
        EventSpec cancel = spec.toBuilder().setRevision(2).setIsCancelled(true).build();
        DeliverEventResponse response = callUntilAvailable((leaderIndex + 1) % 3, stub -> stub.deliverEvent(cancel));
        NODES.set(
                leaderIndex,
                Node.startNode(NODES.get(leaderIndex).context().node().id()));

        assertThat(response.getAppliedRevision()).isEqualTo(2);
        RegionEventStatus cancelled = callUntilAvailable(leaderIndex, stub -> stub.getEventStatus(statusRequest));
        assertThat(cancelled.getAssignedCount()).isZero();
        assertThat(cancelled.getUnconfirmedReleaseCount()).isEqualTo(2);
        var deviceRequest =
                GetDeviceStatusRequest.newBuilder().setDeviceId("d0").build();
        assertThat(callUntilAvailable(leaderIndex, stub -> stub.getDeviceStatus(deviceRequest))
                        .getCommandsList())
                .extracting(DeviceCommand::getCause)
                .containsExactly(AssignmentCause.ASSIGNMENT_CAUSE_ROUND, AssignmentCause.ASSIGNMENT_CAUSE_CANCEL);
    }

    @Test
    void cancelsAtOwnApiAndReportsItToCenter() {
        EventSpec spec = startEvent("local", 2);
        assertThat(operator.getEventStatus("local").assignedCount()).isEqualTo(1);

        OperationResponse response = operator.cancelEvent("cancel-1", "local", new CancelRequest(null, "cut off"));

        assertThat(response.outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(operator.listEvents(new PageRequest(null, 1)).items())
                .extracting(EventSummary::eventId, EventSummary::state)
                .containsExactly(tuple("local", EventState.CANCELLED));
        DeliverEventResponse amend = callUntilAvailable(
                0, stub -> stub.deliverEvent(spec.toBuilder().setRevision(2).build()));
        assertThat(amend.getIsCancelledLocally()).isTrue();
        assertThat(amend.getAppliedRevision()).isEqualTo(1);
        assertThat(amend.getCancelHardEndMillis())
                .isEqualTo(response.event().hardEnd().toEpochMilli());
        assertThat(callUntilAvailable(1, stub -> stub.listLocalActions(ListLocalActionsRequest.getDefaultInstance()))
                        .getRecordsList())
                .extracting(record -> record.getAction().getRequestId())
                .containsOnlyOnce("cancel-1");
        assertThat(operator.getPage(
                                ApiRequest.createRequest("GET", "/v1/local-actions"),
                                LocalAuditEntry.class,
                                new PageRequest(null, 100))
                        .items())
                .extracting(LocalAuditEntry::subjectIds, LocalAuditEntry::reason)
                .contains(tuple(List.of("local"), "cut off"));
    }

    @Test
    void acknowledgesACancelWhoseReasonEndsInHalfASurrogatePair() {
        startEvent("cut-reason", 9);
        var request = new ApiRequest(
                "POST",
                "/v1/events/cut-reason/cancel",
                "application/json",
                ByteSource.wrap("{\"reason\": \"oxygen \\ud83c\"}".getBytes(StandardCharsets.UTF_8)),
                null,
                TIMEOUT,
                null,
                null);

        assertThat(operator.sendChange("cut-1", request).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void replaysCancelAllAndRefusesItsKeyForOtherRequest() {
        startEvent("first", 3);
        operator.cancelAllEvents("all-1", CancelRequest.DEFAULT);
        startEvent("second", 4);

        assertThat(operator.cancelAllEvents("all-1", CancelRequest.DEFAULT).detail())
                .contains("first")
                .doesNotContain("second");
        assertProblem(
                () -> operator.cancelEvent("all-1", "second", CancelRequest.DEFAULT),
                ProblemType.IDEMPOTENCY_KEY_REUSED);
        assertThat(operator.getEventStatus("second").assignedCount()).isEqualTo(1);
    }

    @Test
    void addsAndRemovesExemptionOfHomeAtOwnApi() {
        int candidateCount = quoteCandidateCount();
        var request = new ExemptionRequest(null, null, List.of("h9"), "medical", null, null);

        String exemptionId = operator.addExemption("exempt-1", request).exemptionId();

        assertThat(quoteCandidateCount()).isEqualTo(candidateCount - 1);
        assertThat(operator.sendRequest(ApiRequest.createRequest("GET", "/v1/devices/d9"), DeviceDetails.class)
                        .live()
                        .exemptions())
                .extracting(Exemption::exemptionId)
                .containsExactly(exemptionId);
        assertThat(operator.getPage(
                                ApiRequest.createRequest("GET", "/v1/exemptions"),
                                Exemption.class,
                                new PageRequest(null, 100))
                        .items())
                .extracting(Exemption::exemptionId, Exemption::reason, Exemption::homeIds)
                .containsExactly(tuple(exemptionId, "medical", List.of("h9")));
        operator.removeExemption("remove-1", exemptionId);
        assertThat(operator.removeExemption("remove-1", exemptionId).outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(quoteCandidateCount()).isEqualTo(candidateCount);
    }

    @Test
    void refusesUnknownIdentifiersAndChangesNothing() {
        int candidateCount = quoteCandidateCount();
        var request = ExemptionRequest.ofDevices(ExemptionKind.EXEMPTION, List.of("d8", "unknown"), "medical");

        assertProblem(() -> operator.addExemption("exempt-2", request), ProblemType.NOT_FOUND);
        assertProblem(() -> operator.cancelEvent("cancel-2", "unknown", CancelRequest.DEFAULT), ProblemType.NOT_FOUND);
        assertProblem(() -> operator.removeExemption("remove-2", "unknown"), ProblemType.NOT_FOUND);

        assertThat(quoteCandidateCount()).isEqualTo(candidateCount);
    }

    private static EventSpec startEvent(String eventId, int... deviceIndexes) {
        CellControl control = NODES.getFirst().control();
        EventSpec spec = createSpec(eventId, control.getRegionTimeMillis());
        callUntilAvailable(0, stub -> stub.deliverEvent(spec));
        retryUntilSuccess(() ->
                control.appendRound(createFirstRound(eventId, deviceIndexes)).join());
        return spec;
    }

    private static int quoteCandidateCount() {
        return callUntilAvailable(0, stub -> stub.quoteEvent(EventSpec.getDefaultInstance()))
                .getCandidateCount();
    }

    private static int findLeaderIndex() {
        return IntStream.range(0, NODES.size())
                .filter(index -> NODES.get(index).control().isLeader())
                .findAny()
                .orElse(-1);
    }

    private static <T> T callUntilAvailable(
            int nodeIndex, Function<RegionControlServiceGrpc.RegionControlServiceBlockingStub, T> call) {
        var stub = RegionControlServiceGrpc.newBlockingStub(center.channels()
                .getChannel(NODES.get(nodeIndex).context().node().id()));
        return retryUntilSuccess(() -> call.apply(stub.withDeadlineAfter(20, TimeUnit.SECONDS)));
    }

    private static <T> T retryUntilSuccess(Callable<T> call) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(call, _ -> true);
    }

    private static void assertProblem(ThrowingCallable request, ProblemType expectedType) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        exception -> assertThat(exception.getProblem().type()).isEqualTo(expectedType.getUri()));
    }
}
