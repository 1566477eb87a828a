package io.gridshed.center;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.gridshed.center.log.CenterReplica;
import io.gridshed.center.log.CenterStateMachine;
import io.gridshed.center.requests.AuditService;
import io.gridshed.center.requests.Caller;
import io.gridshed.center.requests.RequestRunner;
import io.gridshed.center.results.VersionLog;
import io.gridshed.client.results.MethodChangeRequest;
import io.gridshed.files.format.Mappers;
import io.gridshed.proto.center.CenterEntry;
import io.gridshed.proto.center.OperatorRequest;
import io.gridshed.proto.center.Refusal;
import io.gridshed.registry.results.ResultVersionChains;
import io.gridshed.replication.InMemoryLog;
import io.gridshed.server.node.SystemTimeSource;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReplicaVersionLogTest {
    private final CenterStateMachine stateMachine = new CenterStateMachine(new ResultVersionChains());
    private final CenterReplica replica = CenterReplica.createReplica(
            stateMachine, new InMemoryLog(stateMachine), SystemTimeSource.INSTANCE, List.of("north"));

    @Test
    void findsTheNewestMethodOfEachEventBehindOtherActions() {
        recordChange("E1", "average_10");
        recordChange("E1", "control_group");
        recordChange("E10", "pjm_4_of_5");
        for (int count = 0; count < 1500; count++) {
            recordAction("request_results", List.of("E1"));
        }
        var log = new ReplicaVersionLog(replica);

        assertThat(log.findNewestMethodChange("E1").map(VersionLog.MethodChange::method))
                .contains("control_group");
        assertThat(log.findNewestMethodChange("E10").map(VersionLog.MethodChange::method))
                .contains("pjm_4_of_5");
        assertThat(log.findNewestMethodChange("E2").map(VersionLog.MethodChange::method))
                .isEmpty();
    }

    @Test
    void findsTheMethodDespiteTruncatedDetails() {
        requestChange("key-a", "E1", "average_10", Optional::empty);
        requestChange("key-b", "x".repeat(2100), "control_group", Optional::empty);

        assertThat(new ReplicaVersionLog(replica).findNewestMethodChange("E1").map(VersionLog.MethodChange::method))
                .contains("average_10");
    }

    @Test
    void ignoresARefusedChangeAndRefusesItsReplay() {
        Refusal refusal = RequestRunner.createRefusal(Refusal.Reason.REASON_CONFLICT, "region=north failed");
        requestChange("key-a", "E1", "control_group", Optional::empty);

        assertThatThrownBy(() -> requestChange("key-b", "E1", "average_10", () -> Optional.of(refusal)))
                .hasMessageContaining("region=north failed");
        assertThatThrownBy(() -> requestChange("key-b", "E1", "average_10", Optional::empty))
                .hasMessageContaining("region=north failed");
        assertThat(new ReplicaVersionLog(replica).findNewestMethodChange("E1").map(VersionLog.MethodChange::method))
                .contains("control_group");
    }

    @Test
    void refusesAnotherChangeUnderTheSameKey() {
        requestChange("key-a", "E1", "control_group", Optional::empty);

        assertThatThrownBy(() -> requestChange("key-a", "E1", "average_10", Optional::empty))
                .hasMessageContaining("'key-a' was used for a different request");
    }

    @Test
    void reportsTheReplayOfAChangeThatRelease020Recorded() {
        var arguments = List.of("E1", new MethodChangeRequest("average_10", "Tariff", true));
        String content = Mappers.JSON
                .valueToTree(List.of("operator", VersionLog.METHOD_CHANGE_ACTION, arguments))
                .toString();
        String legacyRequestId = "key-a/" + Hashing.sha256().hashString(content, StandardCharsets.UTF_8);

        assertThat(requestChange(legacyRequestId, "E1", "average_10", Optional::empty))
                .isTrue();
        assertThat(requestChange("key-a", "E1", "average_10", Optional::empty)).isFalse();
    }

    private boolean requestChange(String key, String eventId, String method, Supplier<Optional<Refusal>> findRefusal) {
        return new AuditService(replica)
                .recordRequest(
                        new Caller("operator", key),
                        VersionLog.METHOD_CHANGE_ACTION,
                        List.of(eventId, new MethodChangeRequest(method, "Tariff", true)),
                        List.of(),
                        findRefusal);
    }

    private void recordChange(String eventId, String method) {
        recordAction(
                VersionLog.METHOD_CHANGE_ACTION, List.of(eventId, new MethodChangeRequest(method, "Tariff", true)));
    }

    private void recordAction(String action, Object arguments) {
        replica.appendEntry(CenterEntry.newBuilder()
                .setRequest(OperatorRequest.newBuilder()
                        .setRequestId(UUID.randomUUID().toString())
                        .setAction(action)
                        .setDetail(Mappers.JSON.valueToTree(arguments).toString())));
    }
}
