package io.gridshed.simulator.deterministic.model;

import io.gridshed.client.config.ClusterConfig;
import io.gridshed.client.operator.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the operator knows about one request. It takes effect at some time from its first send to its commit. */
public final class Operation {
    public static final long NEVER = Long.MAX_VALUE;

    private final String site;
    private final long sentMicros;
    private final Map<String, Long> effectiveMicrosByRegion = new HashMap<>();
    private long committedMicros = NEVER;
    private long acknowledgedMicros = NEVER;
    private boolean isRefused;

    public Operation(String site, long sentMicros) {
        this.site = site;
        this.sentMicros = sentMicros;
    }

    public void recordResponse(long nowMicros, Outcome outcome, List<String> effectiveRegions) {
        if (outcome == Outcome.ACKNOWLEDGED) {
            acknowledgedMicros = Math.min(acknowledgedMicros, nowMicros);
        }
        if (outcome == Outcome.ACKNOWLEDGED || outcome == Outcome.PENDING) {
            committedMicros = Math.min(committedMicros, nowMicros);
        }
        // A pending amend is refused later if it reaches no region in time.
        if (outcome == Outcome.REFUSED && !isAcknowledged()) {
            isRefused = true;
            committedMicros = NEVER;
        }
        effectiveRegions.forEach(region -> effectiveMicrosByRegion.putIfAbsent(region, nowMicros));
    }

    /** Voids the responses, after the loss of the only site that was known to hold the change. */
    public void forgetResponses() {
        committedMicros = NEVER;
        acknowledgedMicros = NEVER;
        effectiveMicrosByRegion.clear();
    }

    public String getSite() {
        return site;
    }

    public boolean isAcknowledged() {
        return acknowledgedMicros != NEVER;
    }

    public boolean isAtCenter() {
        return site.equals(ClusterConfig.CENTER);
    }

    boolean isRefused() {
        return isRefused;
    }

    long getSentMicros() {
        return sentMicros;
    }

    long getCommittedMicros() {
        return committedMicros;
    }

    public long getAcknowledgedMicros() {
        return acknowledgedMicros;
    }

    long getEffectiveMicros(String region) {
        return effectiveMicrosByRegion.getOrDefault(region, NEVER);
    }
}
