package io.gridshed.core.dispatch;

import io.gridshed.core.region.EventPriorities;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.region.proto.EventScope;
import io.gridshed.core.region.proto.EventSpec;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps the newest survey of the whole region, of one narrower event and of one narrower preview, so that a quote and the first round do not wait
 * for a scan. A stale survey is safe: the state machine checks eligibility again when it applies a round, and the devices
 * that it omits can join later. Thread-safe.
 */
final class SurveyCache {
    /** A survey's lifetime grows with its cost, so a small scope is in effect surveyed on every request. */
    private static final int CANDIDATES_PER_MILLISECOND_OF_LIFETIME = 40;

    private static final long MAXIMUM_LIFETIME_MILLIS = 15_000;

    /** A waiver discards the entry, since it can end the rest of many devices at once. */
    private record Entry(EventScope scope, long waivedCount, CandidateSurvey survey) {}

    private final RegionState state;
    private final OverlapIndex overlaps;
    private volatile @Nullable Entry regionEntry;
    private volatile @Nullable Entry scopedEntry;
    private volatile @Nullable Entry previewEntry;

    SurveyCache(RegionState state, OverlapIndex overlaps) {
        this.state = state;
        this.overlaps = overlaps;
    }

    CandidateSurvey getSurvey(DeviceReports reports, EventSpec spec) {
        return Stream.of(regionEntry, scopedEntry, previewEntry)
                .filter(Objects::nonNull)
                .filter(entry -> entry.scope().equals(spec.getScope()) && isCurrent(entry, reports.nowMillis()))
                .map(Entry::survey)
                .findFirst()
                .orElseGet(() -> refreshSurvey(reports, spec));
    }

    CandidateSurvey refreshSurvey(DeviceReports reports, EventSpec spec) {
        long holdoutKey = overlaps.getHoldoutKey();
        long waivedCount = overlaps.getWaivedCount();
        CandidateScan scan = CandidateScan.scanScope(state, overlaps, reports, spec, new RoaringBitmap());
        var entry = new Entry(
                spec.getScope(),
                waivedCount,
                CandidateSurvey.takeSurvey(state, reports, scan, holdoutKey, CandidateSurvey.ClassSize.ZERO));
        if (isWholeRegion(spec)) {
            regionEntry = entry;
        } else if (EventPriorities.isPreview(spec)) {
            previewEntry = entry;
        } else {
            scopedEntry = entry;
        }
        return entry.survey();
    }

    private boolean isCurrent(Entry entry, long nowMillis) {
        CandidateSurvey survey = entry.survey();
        long lifetimeMillis = Math.min(
                MAXIMUM_LIFETIME_MILLIS,
                survey.strata().getCandidates().getCardinality() / CANDIDATES_PER_MILLISECOND_OF_LIFETIME);
        return nowMillis - survey.design().getSurveyMillis() < lifetimeMillis
                && survey.design().getHoldout().getKey() == overlaps.getHoldoutKey()
                && entry.waivedCount() == overlaps.getWaivedCount();
    }

    private static boolean isWholeRegion(EventSpec spec) {
        return spec.getScope().equals(EventScope.getDefaultInstance());
    }
}
