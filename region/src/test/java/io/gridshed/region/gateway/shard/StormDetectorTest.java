package io.gridshed.region.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.message.DeviceStatus;
import io.gridshed.protocol.message.SequenceNumber;
import io.gridshed.protocol.message.SyncRequest;
import org.junit.jupiter.api.Test;

class StormDetectorTest {
    private final StormDetector detector = new StormDetector();

    @Test
    void ignoresKeepalivesAndOccasionalReturns() {
        for (int millis = 0; millis < 10_000; millis++) {
            detector.recordSync(createSync(millis % 20 == 0 ? 0 : 80), millis);
            assertThat(detector.isStorm(millis)).isFalse();
        }
    }

    @Test
    void reportsStormUntilShortlyAfterTheLastReturn() {
        for (int millis = 0; millis < 1000; millis++) {
            detector.recordSync(createSync(0), millis);
        }
        assertThat(detector.isStorm(3000)).isTrue();
        assertThat(detector.isStorm(4000)).isFalse();
    }

    private static SyncRequest createSync(int roundTripMillis) {
        var status = new DeviceStatus(SequenceNumber.ZERO, false, false, 0, 0, 0, 0);
        return new SyncRequest(status, true, false, roundTripMillis, 0, 0, 0);
    }
}
