package io.gridshed.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.gateway.shard.GatewayCore;
import io.gridshed.gateway.shard.Responder;
import io.gridshed.protocol.message.Reading;
import io.gridshed.protocol.message.ReadingChunk;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.payload.PayloadReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads to nodes that have missed a change of the registry. All durations are simulated time. */
class LaggingNodeUploadTest {
    private static final long INTERVAL_MILLIS = TestDevice.INTERVAL_SECONDS * 1000L;

    private final SimulatedCell cell = SimulatedCell.connectDevices(1, Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"", "south"})
    void storesNoReadingThatStartsAfterARelease(String destinationRegion) {
        cell.runFor(2 * INTERVAL_MILLIS);
        setCutOff(true);
        cell.log.releaseDevice(0, destinationRegion);
        long releaseMillis = cell.clock.getEpochMillis();

        cell.runFor(3 * INTERVAL_MILLIS);
        setCutOff(false);
        cell.runFor(60_000);

        assertThat(listStoredStarts()).isNotEmpty().allMatch(startMillis -> startMillis < releaseMillis);
    }

    /** The upload arrives while the node is cut off, and the next barrier succeeds. */
    @ParameterizedTest
    @CsvSource({"revocation, false", "revocation, true", "release, false", "release, true"})
    void checksAnUploadAgainAfterItsBarrier(String change, boolean isBacklog) {
        cell.unreachableDeviceCount = 1;
        cell.runFor(5000);
        setCutOff(true);
        if (change.equals("revocation")) {
            cell.log.revokeKey(0);
        } else {
            cell.log.releaseDevice(0, "south");
        }
        cell.runFor(2 * INTERVAL_MILLIS);
        long startMillis = (cell.clock.getEpochMillis() / INTERVAL_MILLIS - 1) * INTERVAL_MILLIS;
        ReadingChunk chunk = ReadingChunk.encodeAll(
                        TestDevice.INTERVAL_SECONDS, List.of(new Reading(startMillis, 100, 0, SequenceNumber.ZERO)))
                .getFirst();
        List<Integer> storedCounts = new ArrayList<>();
        Responder responder = (reply, _) -> storedCounts.add(
                PayloadReader.readUploadReply(reply.openReader()).storedCount());

        GatewayCore core = cell.nodes.getFirst().core;
        if (isBacklog) {
            core.getBacklogWorkers().getOwner(0).handleUpload(0, /* keyGeneration= */ 0, chunk, responder);
        } else {
            core.getShards().getOwner(0).handleUpload(0, /* keyGeneration= */ 0, chunk, responder);
        }
        cell.runFor(200);
        setCutOff(false);
        cell.runFor(1000);

        assertThat(storedCounts).containsExactly(0);
        assertThat(listStoredStarts()).doesNotContain(startMillis);
    }

    @Test
    void observesNoStatusUnderAKeyWhoseRevocationItHasMissed() {
        setCutOff(true);
        cell.log.revokeKey(0);
        long revocationMillis = cell.clock.getEpochMillis();

        cell.runFor(30_000);

        assertThat(cell.nodes).allMatch(node -> node.observations.getLastHeardMillis(0) <= revocationMillis);
        setCutOff(false);
        cell.runFor(5000);
        assertThat(cell.nodes).allMatch(node -> node.observations.getLastHeardMillis(0) <= revocationMillis);
    }

    @Test
    void observesAStatusFromWithoutAMajorityAtItsOwnTime() {
        setCutOff(true);
        long cutOffMillis = cell.clock.getEpochMillis();
        cell.runFor(60_000);
        cell.unreachableDeviceCount = 1;
        cell.runFor(5000);
        long silentMillis = cell.clock.getEpochMillis() - 4000;

        setCutOff(false);
        cell.runFor(3000);

        assertThat(cell.nodes.stream()
                        .mapToLong(node -> node.observations.getLastHeardMillis(0))
                        .max()
                        .orElseThrow())
                .isBetween(cutOffMillis + 30_000, silentMillis);
    }

    private List<Long> listStoredStarts() {
        long lastStartMillis = cell.clock.getEpochMillis() / INTERVAL_MILLIS * INTERVAL_MILLIS;
        return LongStream.range(0, 10)
                .map(age -> lastStartMillis - age * INTERVAL_MILLIS)
                .filter(startMillis -> cell.readings.hasReading(0, startMillis))
                .boxed()
                .toList();
    }

    private void setCutOff(boolean isCutOff) {
        cell.nodes.forEach(node -> node.control.isCutOff = isCutOff);
    }
}
