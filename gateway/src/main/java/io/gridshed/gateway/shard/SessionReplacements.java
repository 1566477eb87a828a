package io.gridshed.gateway.shard;

import io.gridshed.registry.device.DeviceRegistry;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the sessions that displace another. Two units with one key do that to each other without end. Thread-safe. */
public final class SessionReplacements {
    private static final Logger LOG = LoggerFactory.getLogger(SessionReplacements.class);

    private final DeviceRegistry registry;
    private final GatewayCounters counters;

    public SessionReplacements(DeviceRegistry registry, GatewayCounters counters) {
        this.registry = registry;
        this.counters = counters;
    }

    public void recordReplacement(int deviceIndex) {
        recordReplacement(counters, () -> registry.getDeviceId(deviceIndex));
    }

    public static void recordReplacement(GatewayCounters counters, Supplier<String> getDeviceId) {
        counters.incrementCount(GatewayCounter.SESSIONS_REPLACED);
        if (LOG.isDebugEnabled()) {
            LOG.debug("A new session of device_id={} replaced its previous one", getDeviceId.get());
        }
    }
}
