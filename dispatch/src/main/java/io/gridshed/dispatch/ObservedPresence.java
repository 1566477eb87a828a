package io.gridshed.dispatch;

import io.gridshed.cellstate.selection.Presence;
import io.gridshed.cellstate.selection.PresenceSource;
import io.gridshed.dispatch.observation.CellObservations;
import io.gridshed.proto.observation.PresenceChanges;
import io.gridshed.proto.observation.PresenceQuery;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.format.Bitmaps;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** Finds presence as the committed one plus the changes that each node sees in its partition. Not thread-safe. */
public final class ObservedPresence implements PresenceSource {
    /** Most of a smaller number of thermostats may be idle by chance. */
    private static final int MINIMUM_THERMOSTAT_COUNT = 200;

    private final CellObservations observations;
    private final long timeoutMillis;

    /** Since when present devices have been uncovered. */
    private long uncoveredSinceMillis = Long.MAX_VALUE;

    public ObservedPresence(CellObservations observations, DispatchSettings settings) {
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
        List<PresenceChanges> partitions = observations.findPresenceChanges(query.build(), nowMillis);
        for (PresenceChanges changes : partitions) {
            reporting.or(Bitmaps.decodeBitmap(changes.getAddedDevices()));
            reporting.andNot(Bitmaps.decodeBitmap(changes.getRemovedDevices()));
            profiler.addProfile(changes.getPower());
            uncoveredCount += changes.getUncoveredCount();
        }
        uncoveredSinceMillis = uncoveredCount == 0 ? Long.MAX_VALUE : Math.min(uncoveredSinceMillis, nowMillis);
        RoaringBitmap surveyed = observations
                .local()
                .findDisqualifiedDevices()
                .map(BitSetUtil::bitmapOf)
                .orElse(committed.disqualifiedDevices());
        RoaringBitmap disqualified = RoaringBitmap.or(surveyed, findUnverifiedThermostats(committed, partitions));
        return Optional.of(new Presence(reporting, disqualified, profiler.toProfile()));
    }

    /**
     * Returns the thermostats without history that were idle while most were, at their connection or between events, and have not run since. Such a one
     * sheds nothing, or has a dead meter that hides its shed, so leaving it out is right in both cases.
     */
    private RoaringBitmap findUnverifiedThermostats(Presence committed, List<PresenceChanges> partitions) {
        int thermostatCount = partitions.stream()
                .mapToInt(PresenceChanges::getThermostatCount)
                .sum();
        int idleCount = partitions.stream()
                .mapToInt(PresenceChanges::getIdleThermostatCount)
                .sum();
        boolean areMostIdle = thermostatCount >= MINIMUM_THERMOSTAT_COUNT && 2 * idleCount > thermostatCount;
        RoaringBitmap unverified = committed.disqualifiedDevices().clone();
        for (PresenceChanges changes : partitions) {
            if (areMostIdle) {
                unverified.or(Bitmaps.decodeBitmap(changes.getIdleDevices()));
            }
            unverified.andNot(Bitmaps.decodeBitmap(changes.getStartedDevices()));
        }
        unverified.andNot(observations.local().getDevicesWithHistory());
        return Bitmaps.filterBitmap(
                unverified,
                deviceIndex -> observations.state().getRegistry().getDeviceType(deviceIndex) == DeviceType.THERMOSTAT);
    }
}
