package io.gridshed.gateway.shard;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** The values of a node's {@link GatewayCounter}s. Thread-safe. */
public final class GatewayCounters {
    private final LongAdder[] counts =
            Arrays.stream(GatewayCounter.values()).map(_ -> new LongAdder()).toArray(LongAdder[]::new);

    public void incrementCount(GatewayCounter counter) {
        addCount(counter, 1);
    }

    public void addCount(GatewayCounter counter, long amount) {
        counts[counter.ordinal()].add(amount);
    }

    public long getCount(GatewayCounter counter) {
        return counts[counter.ordinal()].sum();
    }

    public void registerMetrics(MeterRegistry metrics) {
        for (GatewayCounter counter : GatewayCounter.values()) {
            FunctionCounter.builder(counter.getMetricName(), this, source -> source.getCount(counter))
                    .register(metrics);
        }
    }
}
