package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CellState;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.observation.EventAggregate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Keeps what one node needs between rounds to sample its partition of one event. Thread-safe. */
final class PartitionSampler {
    private final CellState state;
    private final OverlapIndex overlaps;
    private final DispatchSettings settings;
    private final ThermostatActivity thermostatActivity;
    private final long creationLogIndex;

    /** Covers the candidates among {@link #indexedDevices}. */
    private @Nullable EventIndex index;

    private RoaringBitmap indexedDevices;
    private int indexedChangeCount;

    PartitionSampler(CellState state, OverlapIndex overlaps, RoaringBitmap devices, DispatchSettings settings) {
        this.state = state;
        this.overlaps = overlaps;
        this.settings = settings;
        indexedDevices = devices;
        thermostatActivity = new ThermostatActivity(devices);
        creationLogIndex = state.getAppliedIndex();
    }

    synchronized EventAggregate sampleEvent(CellEvent event, RoaringBitmap devices, DeviceReports reports) {
        // A deposed leader, or a delayed request, may ask about an earlier state of the event.
        if (index == null
                || !index.matchesDesign(event.design())
                || !devices.equals(indexedDevices)
                || event.changes().size() < indexedChangeCount) {
            index = new EventIndex(event.design(), Strata.fromDesign(event.design(), devices));
        }
        indexedDevices = devices;
        indexedChangeCount = event.changes().size();
        index.indexChanges(event, state, settings);
        RoaringBitmap usedByOthers = overlaps.findOverlap(
                        event.getEventId(), index.getStrata(), index.getFinishedOverlap())
                .usedByOthers();
        usedByOthers.andNot(index.findLastReleased(event, state.getShadows(), usedByOthers));

        var aggregate = EventAggregate.newBuilder();
        new EventSampler(event, index, reports, creationLogIndex, settings).sampleStrata(usedByOthers, aggregate);
        thermostatActivity.addReports(
                findControlThermostats(event, index.getStrata(), usedByOthers), reports, settings, aggregate);
        return aggregate.build();
    }

    private static RoaringBitmap findControlThermostats(CellEvent event, Strata strata, RoaringBitmap usedByOthers) {
        RoaringBitmap controls = ThermostatActivity.findThermostats(strata);
        controls.andNot(event.selectedDevices());
        controls.andNot(usedByOthers);
        return controls;
    }
}
