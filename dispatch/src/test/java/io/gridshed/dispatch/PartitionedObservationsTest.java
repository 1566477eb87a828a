package io.gridshed.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.dispatch.observation.DeviceObservations;
import io.gridshed.dispatch.observation.NodeRanks;
import io.gridshed.dispatch.observation.ObservationCodec;
import io.gridshed.dispatch.observation.QueryExecutor;
import io.gridshed.proto.cell.RoundEntry;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.dispatch.RoundMeasurement;
import io.gridshed.proto.observation.ObservationAnswer;
import io.gridshed.proto.observation.ObservationQuery;
import io.gridshed.protocol.message.NodeAddress;
import io.gridshed.protocol.message.NodeList;
import io.gridshed.registry.format.Bitmaps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a cell whose nodes hold only their replicas with one node that holds every observation. */
class PartitionedObservationsTest {
    private static final int DEVICE_COUNT = 20_000;
    private static final int CELL_SIZE = 5;
    private static final int ALL_NODES = 0b11111;
    private static final NodeList NODE_LIST = new NodeList(IntStream.range(0, CELL_SIZE)
            .mapToObj(nodeIndex -> new NodeAddress("north-" + nodeIndex, 1, 2, 3))
            .toList());

    private final PlannerFixture region = new PlannerFixture();

    /** Leaves curtailed, released, deviating and overdue devices, and devices that another event has used. */
    @BeforeEach
    void runEvents() {
        region.enrollDevices(
                DEVICE_COUNT, (device, deviceIndex) -> device.setRatedWatts(2000 + 40 * (deviceIndex % 100)));
        region.advanceRound(DEVICE_COUNT);
        region.dispatchEvent(region.createSpec("other", 1000, 50));
        region.dispatchEvent(region.createSpec("E1", 6000, 50));
        region.advanceRound(DEVICE_COUNT - 500);
        region.dispatchEvent(region.getEvent("E1").getSpec().toBuilder()
                .setRevision(2)
                .setTargetWatts(5000L * PlannerFixture.RATED_WATTS));
        region.advanceRound(DEVICE_COUNT - 500);
        for (int deviceIndex = 0; deviceIndex < 1000; deviceIndex++) {
            region.reportPower(deviceIndex, 1500);
        }
        region.commitPresence();
    }

    @ParameterizedTest
    @ValueSource(ints = {ALL_NODES, 0b11110, 0b01111})
    void plansTheSameRoundWithAtMostOneNodeMissing(int nodeMask) {
        RoundEntry expected = planRound(region.readObservations());
        CellObservations partitioned = partitionObservations(nodeMask);

        assertThat(Bitmaps.decodeBitmap(expected.getReleasedDevices()).last()).isGreaterThan(DEVICE_COUNT - 500);
        assertThat(planRound(partitioned)).isEqualTo(expected);
        assertThat(partitioned.countEventDevices(region.getEvent("E1"), region.nowMillis))
                .isEqualTo(region.readObservations().countEventDevices(region.getEvent("E1"), region.nowMillis));
        assertThat(new ObservedPresence(partitioned, DispatchSettings.DEFAULT).findPresence(region.nowMillis + 45_000))
                .hasValueSatisfying(presence ->
                        assertThat(presence.reportingDevices().getCardinality()).isEqualTo(DEVICE_COUNT - 500));
    }

    @Test
    void countsNoShedOfUncoveredDevicesWithTwoNodesMissing() {
        RoundMeasurement expected = planRound(region.readObservations()).getMeasurement();
        CellObservations partitioned = partitionObservations(0b11100);

        RoundMeasurement measured = planRound(partitioned).getMeasurement();

        assertThat(measured.getShedWatts()).isCloseTo(0.9 * expected.getShedWatts(), withinPercentage(2));
        assertThat(measured.getShedWatts() + measured.getSilentWatts())
                .isCloseTo(expected.getShedWatts(), withinPercentage(1));
        assertThat(measured.getAlarmsList()).contains(DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT);
        assertThat(measured.getCommandedWatts()).isCloseTo(expected.getCommandedWatts(), withinPercentage(1));
        assertThat(partitioned
                        .countEventDevices(region.getEvent("E1"), region.nowMillis)
                        .getUncoveredCount())
                .isCloseTo(region.getEvent("E1").assignedDevices().getCardinality() / 10, withinPercentage(20));
    }

    @Test
    void countsNoShedOfDevicesThatMissAKeepaliveAndDoesNotReplaceThem() {
        var other = new PlannerFixture();
        other.enrollDevices(DEVICE_COUNT, (device, _) -> device.setRatedWatts(PlannerFixture.RATED_WATTS));
        other.advanceRound(DEVICE_COUNT);
        other.dispatchEvent(other.createSpec("E1", 6000, 50));
        other.advanceRound(DEVICE_COUNT);
        double targetWatts = 6000.0 * PlannerFixture.RATED_WATTS;

        IntStream.range(0, 4).forEach(_ -> other.advanceRound(DEVICE_COUNT * 5 / 6));
        RoundEntry round = other.planRound("E1");

        RoundMeasurement measured = round.getMeasurement();
        assertThat(measured.getShedWatts()).isCloseTo(targetWatts * 5 / 6, withinPercentage(3));
        assertThat(measured.getUnobservedWatts()).isGreaterThan(0.15 * targetWatts);
        assertThat(measured.getAlarmsList()).containsExactly(DispatchAlarm.DISPATCH_ALARM_DEVICES_SILENT);
        assertThat(round.getAddedDevices()).isEmpty();

        other.advanceRound(DEVICE_COUNT);
        assertThat(other.planRound("E1").getMeasurement().getSilentWatts()).isZero();
    }

    @Test
    void holdsTheAssignmentWithThreeNodesMissing() {
        RoundEntry round = planRound(partitionObservations(0b11000));

        assertThat(round.getMeasurement().getAlarmsList()).contains(DispatchAlarm.DISPATCH_ALARM_SHED_UNKNOWN);
        assertThat(round.getAddedDevices().concat(round.getReleasedDevices())).isEmpty();
    }

    @Test
    void keepsUncoveredDevicesPresentForThePresenceTimeout() {
        var nodes = new AtomicReference<>(partitionObservations(0b11100));
        var presence = new ObservedPresence(
                new CellObservations(
                        region.state,
                        region.observations,
                        query -> nodes.get().executor().executeQuery(query)),
                DispatchSettings.DEFAULT);
        assertThat(presence.findPresence(region.nowMillis)
                        .orElseThrow()
                        .reportingDevices()
                        .getCardinality())
                .isEqualTo(DEVICE_COUNT);

        IntStream.range(0, 7).forEach(_ -> region.advanceRound(DEVICE_COUNT));
        nodes.set(partitionObservations(0b11100));

        assertThat(presence.findPresence(region.nowMillis)
                        .orElseThrow()
                        .reportingDevices()
                        .getCardinality())
                .isCloseTo(DEVICE_COUNT * 9 / 10, withinPercentage(2));
    }

    @Test
    void findsANewDeviceAtOnceAndASilentOneAtTheNextFullScan() {
        region.enrollDevices(1, 1);
        var presence = new ObservedPresence(region.readObservations(), DispatchSettings.DEFAULT);
        // The reports of the last 500 devices time out 40 s from now.
        long scanMillis = region.nowMillis + 39_000;
        LongToIntFunction countReporting = timeMillis -> presence.findPresence(timeMillis)
                .orElseThrow()
                .reportingDevices()
                .getCardinality();
        assertThat(countReporting.applyAsInt(scanMillis)).isEqualTo(DEVICE_COUNT);

        region.reportPower(DEVICE_COUNT, 1000);

        assertThat(countReporting.applyAsInt(scanMillis + 250)).isEqualTo(DEVICE_COUNT + 1);
        assertThat(countReporting.applyAsInt(scanMillis + 10_000)).isEqualTo(DEVICE_COUNT + 1 - 500);
    }

    @Test
    void refusesPartitionsThatOmitDevices() {
        QueryExecutor executor = partitionObservations(ALL_NODES).executor();
        var incomplete = new CellObservations(
                region.state,
                region.observations,
                query -> executor.executeQuery(query).subList(1, CELL_SIZE));

        assertThatIllegalStateException()
                .isThrownBy(() -> planRound(incomplete))
                .withMessageContaining("member_count=");
    }

    private RoundEntry planRound(CellObservations observations) {
        return new RoundPlanner(observations, DispatchSettings.DEFAULT)
                .planRound(region.getEvent("E1"), region.nowMillis, 1);
    }

    private CellObservations partitionObservations(int nodeMask) {
        List<Function<ObservationQuery, ObservationAnswer>> nodes = new ArrayList<>();
        for (int nodeIndex : NodeRanks.listNodeIndexes(nodeMask)) {
            var ranks = new NodeRanks(NODE_LIST, NODE_LIST.getNodes().get(nodeIndex), region.state.getRegistry());
            var observations = new DeviceObservations(ranks::isLocalReplica);
            int[] deviceIndexes = region.observations
                    .findObservedDevices(ranks::isLocalReplica)
                    .toArray();
            ObservationCodec.applyRows(
                    ObservationCodec.encodeRows(region.observations, deviceIndexes), observations, _ -> {});
            var reader = new PartitionReader(region.state, observations, DispatchSettings.DEFAULT);
            nodes.add(query -> reader.answerQuery(query, ranks.getLocalPartition(nodeMask)));
        }
        return new CellObservations(
                region.state,
                region.observations,
                query -> nodes.stream().map(node -> node.apply(query)).toList());
    }
}
