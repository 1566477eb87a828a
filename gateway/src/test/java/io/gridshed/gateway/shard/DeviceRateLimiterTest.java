package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridshed.protocol.session.SlotRecords;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceRateLimiterTest {
    private final DeviceRateLimiter limiter = new DeviceRateLimiter(
            GatewaySettings.DEFAULTS,
            new GatewayCounters(),
            new SlotRecords(SessionRecord.WORD_COUNT),
            SessionRecord.REQUEST_REFILL_MILLIS);

    @ParameterizedTest
    @ValueSource(longs = {0, Integer.MAX_VALUE - 100L, (1L << 32) - 700, 1L << 40})
    void admitsBurstThenSustainedRatePerDevice(long startMillis) {
        assertThat(countAdmitted(5, startMillis)).isEqualTo(20);
        assertThat(countAdmitted(6, startMillis)).isEqualTo(20);
        assertThat(countAdmitted(5, startMillis + 1000)).isEqualTo(2);
        assertThat(countAdmitted(5, startMillis + 30L * 86_400_000)).isEqualTo(20);
    }

    private long countAdmitted(int slot, long nowMillis) {
        return IntStream.range(0, 100)
                .filter(_ -> limiter.tryAcquire(slot, nowMillis))
                .count();
    }
}
