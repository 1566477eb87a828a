package io.gridshed.gateway.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.gridshed.protocol.message.UploadCredit;
import io.gridshed.settlement.readings.ReadingSink;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BacklogCreditAllocatorTest {
    private static final int KEEPALIVE_MILLIS = 30_000;

    /** One of 30 nodes starts 2,500 uploads a second, so its devices need 160 s, which exceeds the schedule's horizon. */
    @Test
    void drainsAtItsRateWhileWaitingDevicesSendKeepalives() {
        var allocator =
                new BacklogCreditAllocator(Reflection.newProxy(ReadingSink.class, (_, _, _) -> 1L << 20), 150_000, 30);
        var startMillis = new long[400_000];
        Arrays.fill(startMillis, Long.MAX_VALUE);

        for (int nowMillis = 0; nowMillis < 170_000; nowMillis++) {
            for (int index = nowMillis % KEEPALIVE_MILLIS; index < startMillis.length; index += KEEPALIVE_MILLIS) {
                if (startMillis[index] > nowMillis) {
                    // As the agent does: a refusal revokes a start, and a later start does not postpone it.
                    UploadCredit credit = allocator.grantCredit(index, 24, nowMillis);
                    startMillis[index] = credit.readingCount() == 0
                            ? Long.MAX_VALUE
                            : Math.min(startMillis[index], (long) nowMillis + credit.delayMillis());
                }
            }
        }

        assertThat(Arrays.stream(startMillis).filter(millis -> millis < 170_000).count())
                .isEqualTo(startMillis.length);
        assertThat(Arrays.stream(startMillis).filter(millis -> millis < 80_000).count())
                .isLessThan(201_000);
    }
}
