package io.gridshed.dispatch;

import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.EventPriorities;
import io.gridshed.cellstate.selection.CandidateTable;
import io.gridshed.proto.cell.EventScope;
import io.gridshed.proto.cell.EventSpec;
import java.util.Objects;
import java.util.Optional;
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

    /** The limit for the region's survey, which is repeated sooner unless the candidate table has hardly changed. */
    private static final long EXTENDED_LIFETIME_MILLIS = 65_000;

    private static final double NEGLIGIBLE_PRESENCE_CHANGE = 0.002;
    private static final double NEGLIGIBLE_POWER_CHANGE = 0.01;

    /** The region's survey is repeated this long before it would expire. */
    private static final long REFRESH_LEAD_MILLIS = 5000;

    /** A survey is discarded once the region's presence or controllable power has changed by this share. */
    private static final double MAXIMUM_CHANGE = 0.1;

    /** A change of this many commands is a burst, whose pushes a background survey would delay on every node. */
    private static final int MINIMUM_BURST_DEVICE_COUNT = 20_000;

    private static final long BURST_DURATION_MILLIS = 4000;

    /**
     * Removed periods discard the entry, since a confirmed cancel can make many devices eligible at once. A negligible number does not:
     * after a large cancel, offline devices keep confirming for minutes.
     */
    private record Entry(EventScope scope, long unstartedCount, CandidateTable table, CandidateSurvey survey) {}

    private final CellState state;
    private final OverlapIndex overlaps;
    /** A quote, a round and the periodic refresh share one survey of the region, instead of competing for the cores. */
    private final Object regionSurveyLock = new Object();

    private volatile @Nullable Entry regionEntry;
    private volatile @Nullable Entry scopedEntry;
    private volatile @Nullable Entry previewEntry;

    SurveyCache(CellState state, OverlapIndex overlaps) {
        this.state = state;
        this.overlaps = overlaps;
    }

    CandidateSurvey getSurvey(EventSpec spec, long nowMillis) {
        return findSurvey(spec, nowMillis).orElseGet(() -> {
            if (!isWholeRegion(spec)) {
                return refreshSurvey(spec, nowMillis);
            }
            synchronized (regionSurveyLock) {
                return findSurvey(spec, nowMillis).orElseGet(() -> refreshSurvey(spec, nowMillis));
            }
        });
    }

    private Optional<CandidateSurvey> findSurvey(EventSpec spec, long nowMillis) {
        return Stream.of(regionEntry, scopedEntry, previewEntry)
                .filter(Objects::nonNull)
                .filter(entry -> entry.scope().equals(spec.getScope())
                        && isValid(entry, nowMillis, getLifetimeMillis(entry, isWholeRegion(spec))))
                .map(Entry::survey)
                .findFirst();
    }

    /** Returns the survey of the whole region, and first repeats it if it is outdated or would soon expire, unless a burst is under way. */
    CandidateSurvey refreshRegionSurvey(long nowMillis) {
        synchronized (regionSurveyLock) {
            return refreshRegionSurveyIfDue(nowMillis);
        }
    }

    private CandidateSurvey refreshRegionSurveyIfDue(long nowMillis) {
        Entry entry = regionEntry;
        if (entry != null
                && nowMillis - entry.survey().design().getSurveyMillis() < EXTENDED_LIFETIME_MILLIS
                && isInBurst(nowMillis)) {
            return entry.survey();
        }
        return entry != null
                        && isValid(
                                entry,
                                nowMillis,
                                Math.max(MAXIMUM_LIFETIME_MILLIS, getLifetimeMillis(entry, isUnchanged(entry)))
                                        - REFRESH_LEAD_MILLIS)
                ? entry.survey()
                : refreshSurvey(EventSpec.getDefaultInstance(), nowMillis);
    }

    private CandidateSurvey refreshSurvey(EventSpec spec, long nowMillis) {
        CandidateTable table = state.getCandidateTable();
        long holdoutKey = overlaps.getHoldoutKey();
        long unstartedCount = overlaps.getUnstartedCount();
        CandidateScan scan = CandidateScan.scanScope(state, overlaps, spec, new RoaringBitmap(), nowMillis);
        var entry =
                new Entry(spec.getScope(), unstartedCount, table, CandidateSurvey.takeSurvey(state, scan, holdoutKey));
        if (isWholeRegion(spec)) {
            regionEntry = entry;
        } else if (EventPriorities.isPreview(spec)) {
            previewEntry = entry;
        } else {
            scopedEntry = entry;
        }
        return entry.survey();
    }

    private boolean isInBurst(long nowMillis) {
        return state.getEvents().stream()
                .flatMap(event -> event.changes().reversed().stream()
                        .takeWhile(change -> nowMillis - change.timeMillis() < BURST_DURATION_MILLIS))
                .anyMatch(change -> change.addedDevices().getCardinality()
                                + change.releasedDevices().getCardinality()
                        >= MINIMUM_BURST_DEVICE_COUNT);
    }

    private boolean isUnchanged(Entry entry) {
        CandidateTable table = state.getCandidateTable();
        return table.cellBlocks().equals(entry.table().cellBlocks())
                && table.sets().equals(entry.table().sets())
                && getPresenceChange(entry) <= NEGLIGIBLE_PRESENCE_CHANGE
                && !hasPowerChanged(entry, NEGLIGIBLE_POWER_CHANGE);
    }

    private boolean hasPowerChanged(Entry entry, double fraction) {
        return new PowerRatios(state.getCandidateTable().presence().power())
                .differsFrom(new PowerRatios(entry.table().presence().power()), fraction);
    }

    private static long getLifetimeMillis(Entry entry, boolean isExtended) {
        return Math.min(
                isExtended ? EXTENDED_LIFETIME_MILLIS : MAXIMUM_LIFETIME_MILLIS,
                entry.survey().strata().getCandidates().getCardinality() / CANDIDATES_PER_MILLISECOND_OF_LIFETIME);
    }

    /** Returns the share of the region's devices that has begun or ceased to report since {@code entry}. */
    private double getPresenceChange(Entry entry) {
        return (double) RoaringBitmap.xorCardinality(
                        entry.table().presence().reportingDevices(),
                        state.getCandidateTable().presence().reportingDevices())
                / Math.max(1, state.getRegistry().getDeviceCount());
    }

    private boolean isValid(Entry entry, long nowMillis, long lifetimeMillis) {
        CandidateSurvey survey = entry.survey();
        return nowMillis - survey.design().getSurveyMillis() < lifetimeMillis
                && survey.design().getHoldout().getKey() == overlaps.getHoldoutKey()
                && Math.abs(overlaps.getUnstartedCount() - entry.unstartedCount())
                        <= NEGLIGIBLE_PRESENCE_CHANGE
                                * survey.strata().getCandidates().getCardinality()
                && getPresenceChange(entry) <= MAXIMUM_CHANGE
                && !hasPowerChanged(entry, MAXIMUM_CHANGE);
    }

    private static boolean isWholeRegion(EventSpec spec) {
        return spec.getScope().equals(EventScope.getDefaultInstance());
    }
}
