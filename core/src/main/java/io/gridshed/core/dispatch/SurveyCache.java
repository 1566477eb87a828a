package io.gridshed.core.dispatch;

import io.gridshed.core.region.RegionEvent;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.EventSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest survey, so that a quote and the first round of a large region do not wait for a scan. A stale
 * survey is safe: the state machine checks eligibility again when it applies a round. Thread-safe.
 */
final class SurveyCache {
    /** A survey's lifetime grows with its cost, so a small region is in effect surveyed on every request. */
    private static final int DEVICES_PER_MILLISECOND_OF_LIFETIME = 40;

    private static final long MAXIMUM_LIFETIME_MILLIS = 15_000;

    /** What a survey depends on, apart from the devices' reports and restrictions. */
    private record Inputs(EventScope scope, int deviceCount, long otherEventCount, List<Boolean> canDisplaceByEvent) {}

    private record Entry(Inputs inputs, CandidateSurvey survey) {}

    private final RegionState state;
    private volatile @Nullable Entry newest;

    SurveyCache(RegionState state) {
        this.state = state;
    }

    CandidateSurvey getSurvey(DeviceReports reports, EventSpec spec) {
        Entry entry = newest;
        Inputs inputs = getInputs(spec);
        long lifetimeMillis =
                Math.min(MAXIMUM_LIFETIME_MILLIS, inputs.deviceCount() / DEVICES_PER_MILLISECOND_OF_LIFETIME);
        boolean isUsable = entry != null
                && entry.inputs().equals(inputs)
                && reports.nowMillis() - entry.survey().design().getSurveyMillis() < lifetimeMillis;
        return entry != null && isUsable ? entry.survey() : refreshSurvey(reports, spec);
    }

    CandidateSurvey refreshSurvey(DeviceReports reports, EventSpec spec) {
        var entry = new Entry(getInputs(spec), CandidateSurvey.takeSurvey(state, reports, spec));
        newest = entry;
        return entry.survey();
    }

    private Inputs getInputs(EventSpec spec) {
        return new Inputs(
                spec.getScope(),
                state.getRegistry().getDeviceCount(),
                state.getEvents().stream()
                        .map(RegionEvent::getEventId)
                        .filter(id -> !id.equals(spec.getEventId()))
                        .count(),
                CandidateSurvey.findUnfinishedEvents(state, spec).stream()
                        .map(other -> other.getSpec().getPriority() < spec.getPriority())
                        .toList());
    }
}
