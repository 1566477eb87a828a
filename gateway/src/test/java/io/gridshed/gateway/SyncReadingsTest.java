package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.agent.platform.MessageKind;
import io.gridshed.gateway.SimulatedCell.Request;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.SequenceNumber;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readings in keepalives. After each simulated second, every acknowledged reading must be in the store (P7). */
class SyncReadingsTest {
    private static final long INTERVAL_MILLIS = 1000L * TestDevice.INTERVAL_SECONDS;

    private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());
    private final TestDevice device = cell.devices.getFirst();
    private final long firstStartMillis = (cell.clock.getEpochMillis() / INTERVAL_MILLIS - 10) * INTERVAL_MILLIS;

    @BeforeEach
    void awaitAnsweredKeepalive() {
        runUntil(() -> cell.transmissions.stream().anyMatch(sent -> sent.findCommand() != null));
        cell.runFor(1000);
    }

    @Test
    void commitsEachReadingOnceAndAcknowledgesItWithoutAnUpload() {
        appendReading(0);
        runUntil(() -> isStored(0));
        assertThat(device.acknowledgedIntervalStarts).isEmpty();
        appendReading(1);
        runUntil(() -> isStored(1));
        assertThat(device.acknowledgedIntervalStarts).doesNotContain(firstStartMillis + INTERVAL_MILLIS);

        runUntil(() -> device.acknowledgedIntervalStarts.size() == 2);

        assertThat(cell.readings.submittedChunkCount).hasValue(2);
        assertThat(cell.requests).extracting(Request::kind).containsOnly(MessageKind.SYNC);
    }

    @Test
    void acknowledgesOnlyTheReadingsBeforeAPendingCommit() {
        appendReading(0);
        runUntil(() -> isStored(0));
        cell.readings.commitGate = new CompletableFuture<>();
        appendReading(1);

        runUntil(() -> !device.acknowledgedIntervalStarts.isEmpty());

        assertThat(device.acknowledgedIntervalStarts).containsExactly(firstStartMillis);
    }

    @Test
    void submitsNoRepetitionWhileItsCommitIsPending() {
        cell.readings.commitGate = new CompletableFuture<>();
        appendReading(0);
        runUntil(() -> cell.readings.submittedChunkCount.get() == 1);
        appendReading(1);
        runUntil(() -> cell.requests.stream()
                        .filter(request -> request.kind() == MessageKind.UPLOAD)
                        .count()
                >= 3);
        assertThat(cell.readings.submittedChunkCount).hasValue(1);

        cell.readings.commitGate.complete(null);
        runUntil(() -> device.acknowledgedIntervalStarts.size() == 2);
        assertThat(cell.readings.committedReadings).hasSize(2);
    }

    @Test
    void repeatsAFailedCommit() {
        cell.readings.isFailing = true;
        appendReading(0);
        runUntil(() -> cell.readings.submittedChunkCount.get() >= 5);
        assertThat(device.acknowledgedIntervalStarts).isEmpty();

        cell.readings.isFailing = false;

        runUntil(() -> device.acknowledgedIntervalStarts.contains(firstStartMillis));
    }

    @Test
    void acknowledgesNothingAcrossAGap() {
        appendReading(0);
        appendReading(2);
        appendReading(3);

        runUntil(() -> device.acknowledgedIntervalStarts.size() >= 3);

        assertThat(device.acknowledgedIntervalStarts).doesNotContain(firstStartMillis + INTERVAL_MILLIS);
    }

    @Test
    void storesReadingsAgainAfterARestartLostTheirCommit() {
        cell.readings.commitGate = new CompletableFuture<>();
        appendReading(0);
        runUntil(() -> cell.readings.submittedChunkCount.get() == 1);

        cell.readings.commitGate = CompletableFuture.completedFuture(null);
        for (int nodeIndex = 0; nodeIndex < cell.nodes.size(); nodeIndex++) {
            cell.restartNode(nodeIndex);
        }

        runUntil(() -> device.acknowledgedIntervalStarts.contains(firstStartMillis));
    }

    @Test
    void submitsAChangedValueSoThatTheStoreCanFlagIt() {
        appendReading(0);
        runUntil(() -> isStored(0));

        device.uploadedEnergyOffsetWattHours = 7;
        runUntil(() -> !device.acknowledgedIntervalStarts.isEmpty());

        assertThat(cell.readings.submittedChunkCount).hasValue(2);
    }

    @Test
    void learnsOfARejectionThroughAnUpload() {
        cell.readings.retentionStartMillis = firstStartMillis + INTERVAL_MILLIS;
        appendReading(0);
        appendReading(2);

        runUntil(() -> isStored(2));

        assertThat(isStored(0)).isFalse();
    }

    private void appendReading(int intervalIndex) {
        device.appendReading(
                new Reading(firstStartMillis + intervalIndex * INTERVAL_MILLIS, 100, 0, SequenceNumber.ZERO));
    }

    private boolean isStored(int intervalIndex) {
        return cell.readings.hasReading(0, firstStartMillis + intervalIndex * INTERVAL_MILLIS);
    }

    private void runUntil(BooleanSupplier condition) {
        for (int elapsedSeconds = 0; !condition.getAsBoolean(); elapsedSeconds++) {
            assertThat(elapsedSeconds).isLessThan(130);
            // As in a busy cell. A node without a recent barrier answers every heartbeat.
            cell.nodes.forEach(node -> node.core.getBarriers().startWait().pollState());
            cell.runFor(1000);
            assertThat(device.acknowledgedIntervalStarts).allMatch(start -> cell.readings.hasReading(0, start));
        }
    }
}
