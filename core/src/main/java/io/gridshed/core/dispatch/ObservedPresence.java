package io.gridshed.core.dispatch;

import io.gridshed.core.format.Bitmaps;
import io.gridshed.core.observation.RegionObservations;
import io.gridshed.core.observation.proto.PresenceChanges;
import io.gridshed.core.observation.proto.PresenceQuery;
import io.gridshed.core.selection.Presence;
import io.gridshed.core.selection.PresenceSource;
import java.util.Optional;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Finds presence as the committed one plus the changes that each node sees in its partition. Not thread-safe. */
public final class ObservedPresence implements PresenceSource {
    private final RegionObservations observations;
    private final long timeoutMillis;

    /** Since when present devices have been uncovered. */
    private long uncoveredSinceMillis = Long.MAX_VALUE;

    public ObservedPresence(RegionObservations observations, DispatchSettings settings) {
        this.observations = observations;
        timeoutMillis = settings.presenceTimeout().toMillis();
    }

    @Override
    public Optional<Presence> findPresence(long nowMillis) {
        Presence committed = observations.state().getCandidateTable().presence();
        RoaringBitmap reporting = committed.reportingDevices().clone();
        var profiler = new PowerProfiler(observations.state());
        int uncoveredCount = 0;
        var query =
                PresenceQuery.newBuilder().setShouldRemoveUncovered(uncoveredSinceMillis < nowMillis - timeoutMillis);
        for (PresenceChanges changes : observations.findPresenceChanges(query.build(), nowMillis)) {
            reporting.or(Bitmaps.decodeBitmap(changes.getAddedDevices()));
            reporting.andNot(Bitmaps.decodeBitmap(changes.getRemovedDevices()));
            profiler.addProfile(changes.getPower());
            uncoveredCount += changes.getUncoveredCount();
        }
        uncoveredSinceMillis = uncoveredCount == 0 ? Long.MAX_VALUE : Math.min(uncoveredSinceMillis, nowMillis);
        RoaringBitmap disqualified = observations
                .local()
                .findDisqualifiedDevices()
                .map(BitSetUtil::bitmapOf)
                .orElse(committed.disqualifiedDevices());
        return Optional.of(new Presence(reporting, disqualified, profiler.toProfile()));
    }
}
