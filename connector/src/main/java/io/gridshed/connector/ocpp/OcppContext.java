package io.gridshed.connector.ocpp;

import com.google.common.util.concurrent.RateLimiter;
import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.TimeBounds;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** What the sessions of one process share. Thread-safe. */
public record OcppContext(
        CellLink link,
        OcppSettings settings,
        int readingIntervalSeconds,
        MeterRegistry metrics,
        ModelQualifications qualifications) {
    private static final Logger LOG = LoggerFactory.getLogger(OcppContext.class);
    private static final Map<String, RateLimiter> LOG_LIMITERS = new ConcurrentHashMap<>();

    public OcppContext(CellLink link, OcppSettings settings, int readingIntervalSeconds, MeterRegistry metrics) {
        this(
                link,
                settings,
                readingIntervalSeconds,
                metrics,
                new ModelQualifications(settings.qualifiedModels(), /* directory= */ null));
    }

    /** The link knows the time once it has authenticated a device. */
    TimeBounds getRegionTime() {
        return link.findRegionTime().orElseThrow();
    }

    long getRegionMillis() {
        return getRegionTime().getMiddleMillis();
    }

    void recordProblem(String deviceId, String cause) {
        metrics.counter("gridshed.ocpp.problems", "cause", cause).increment();
        logSample(cause, "Charger deviceId={} has a problem: cause={}", deviceId, cause);
    }

    /** Logs a warning at most every 10 s for each {@code cause}, and otherwise a debug message. */
    static void logSample(String cause, String format, Object... arguments) {
        boolean isSampled = LOG_LIMITERS
                .computeIfAbsent(cause, _ -> RateLimiter.create(0.1))
                .tryAcquire();
        LOG.atLevel(isSampled ? Level.WARN : Level.DEBUG).log(format, arguments);
    }
}
