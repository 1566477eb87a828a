package io.gridshed.core.dispatch;

import io.gridshed.core.observation.DeviceObservations;
import io.gridshed.core.observation.PowerMeasurement;
import io.gridshed.core.region.RegionState;
import io.gridshed.core.selection.Presence;
import io.gridshed.core.selection.PresenceSource;
import java.util.BitSet;
import java.util.Optional;
import org.roaringbitmap.BitSetUtil;

/** Finds presence by scanning {@code observations}, which must cover the whole region. */
public record ObservedPresence(RegionState state, DeviceObservations observations, DispatchSettings settings)
        implements PresenceSource {
    @Override
    public Optional<Presence> findPresence(long nowMillis) {
        var reports = new DeviceReports(
                state.getRegistry(),
                observations,
                nowMillis,
                settings.presenceTimeout().toMillis());
        var profiler = new PowerProfiler(state);
        var reporting = new BitSet();
        var disqualified = new BitSet();
        for (int deviceIndex = 0; deviceIndex < state.getRegistry().getDeviceCount(); deviceIndex++) {
            long measurement = reports.getMeasurement(deviceIndex);
            if (!reports.isQualified(deviceIndex)) {
                disqualified.set(deviceIndex);
            } else if (measurement != PowerMeasurement.UNKNOWN) {
                profiler.addDevice(deviceIndex, PowerMeasurement.getPowerWatts(measurement));
            }
            if (measurement != PowerMeasurement.UNKNOWN) {
                reporting.set(deviceIndex);
            }
        }
        return Optional.of(
                new Presence(BitSetUtil.bitmapOf(reporting), BitSetUtil.bitmapOf(disqualified), profiler.toProfile()));
    }
}
