package io.gridshed.connector.ocpp;

import io.gridshed.connector.api.CellLink;
import io.gridshed.connector.api.TimeBounds;
import io.micrometer.core.instrument.MeterRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the sessions of one process share. Thread-safe. */
public record OcppContext(
        CellLink link,
        OcppSettings settings,
        int readingIntervalSeconds,
        MeterRegistry metrics,
        ModelQualifications qualifications) {
    private static final Logger LOG = LoggerFactory.getLogger(OcppContext.class);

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
        LOG.debug("Charger deviceId={} has a problem: cause={}", deviceId, cause);
    }
}
