package io.gridshed.center;

import static io.gridshed.center.RegistryCluster.createCaller;
import static io.gridshed.center.RegistryCluster.importDevices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridshed.center.requests.Caller;
import io.gridshed.client.http.ProblemException;
import io.gridshed.client.operator.MoveRequest;
import io.gridshed.client.operator.Outcome;
import io.gridshed.files.format.Checks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The move of a feeder whose devices need two entries. */
class FeederMoveTest {
    private static final String HEADER = "device_id,region,device_type,rated_kw,feeder\n";
    private static final String LOWER_ID = "d0";
    private static final String UPPER_ID = "d" + Checks.MAX_ID_COUNT;
    private static final MoveRequest FEEDER_MOVE = new MoveRequest(List.of(), "south", List.of("F1"), List.of());

    private final Caller caller = createCaller();
    private RegistryCluster cluster;

    @BeforeEach
    void importFeeder(@TempDir Path directory) throws IOException {
        cluster = new RegistryCluster(directory);
        importDevices(
                cluster.services,
                IntStream.rangeClosed(0, Checks.MAX_ID_COUNT + 1)
                        .mapToObj(index -> "d%d,north,thermostat,3,%s\n"
                                .formatted(index, index == 0 || index >= Checks.MAX_ID_COUNT ? "F1" : "F2"))
                        .collect(Collectors.joining("", HEADER, "")));
        cluster.awaitConvergence();
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    @Test
    void aRefusalMovesNoDevice() {
        startPendingMove();

        assertOutcome(cluster.shortTimeoutServices, "refused");

        finishPendingMove();
        assertOutcome(cluster.services, "refused");
        assertThat(getRegion(LOWER_ID)).isEqualTo("north");
    }

    @Test
    void aConflictAfterTheAcceptanceIsNoRefusalAndARepetitionResumes() {
        assertOutcome(cluster.createDelayedNode(Executors.callable(this::startPendingMove)), "unknown");

        finishPendingMove();
        assertThat(cluster.services.devices().moveDevices(caller, FEEDER_MOVE).outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(List.of(LOWER_ID, UPPER_ID, "d" + (Checks.MAX_ID_COUNT + 1)))
                .allMatch(deviceId -> getRegion(deviceId).equals("south"));
    }

    @Test
    void aReplayMovesNoDeviceThatJoinedTheFeederLater() throws IOException {
        importDevices(cluster.services, HEADER + LOWER_ID + ",north,thermostat,3,F2");
        cluster.services.devices().moveDevices(caller, FEEDER_MOVE);
        importDevices(cluster.services, HEADER + LOWER_ID + ",north,thermostat,3,F1");

        assertThat(cluster.services.devices().moveDevices(caller, FEEDER_MOVE).outcome())
                .isEqualTo(Outcome.ACKNOWLEDGED);

        assertThat(getRegion(LOWER_ID)).isEqualTo("north");
    }

    private void assertOutcome(CenterServices services, String outcome) {
        assertThatThrownBy(() -> services.devices().moveDevices(caller, FEEDER_MOVE))
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        e -> assertThat(e.getProblem().outcome()).isEqualTo(outcome))
                .hasMessageContaining(UPPER_ID);
    }

    private void startPendingMove() {
        cluster.north.isReachable = false;
        cluster.shortTimeoutServices.devices().moveDevices(createCaller(), new MoveRequest(List.of(UPPER_ID), "south"));
    }

    private void finishPendingMove() {
        cluster.north.isReachable = true;
        cluster.awaitConvergence();
    }

    private String getRegion(String deviceId) {
        return cluster.replica.readState(state ->
                state.getDirectory().getFinalRegion(state.getDirectory().findDeviceIndex(deviceId)));
    }
}
