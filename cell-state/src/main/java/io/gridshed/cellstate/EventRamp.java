package io.gridshed.cellstate;

import com.google.common.base.Suppliers;
import io.gridshed.proto.cell.EventPhase;
import io.gridshed.proto.plan.ReturnForecast;
import java.util.function.Supplier;

/** What one state of an event takes from the {@link RampBudget} of every other event, computed once. Thread-safe. */
final class EventRamp {
    final CellEvent event;
    final String eventId;
    final long presentReturnWatts;
    private final boolean isFinished;
    private final Supplier<Ramp> ramp;
    private final Supplier<Double> peakWatts;

    EventRamp(CellEvent event) {
        this.event = event;
        eventId = event.getEventId();
        presentReturnWatts = getPresentForecast(event).getPresentReturnWatts();
        isFinished = event.getPhase() == EventPhase.EVENT_PHASE_FINISHED;
        ramp = Suppliers.memoize(() -> Ramp.fromEvent(event));
        peakWatts = Suppliers.memoize(() -> getRamp().getPeakWatts());
    }

    static ReturnForecast getPresentForecast(CellEvent event) {
        return event.assignedDevices().isEmpty()
                ? ReturnForecast.getDefaultInstance()
                : event.controllerState().getReturnForecast();
    }

    Ramp getRamp() {
        return ramp.get();
    }

    double getPeakWatts() {
        return peakWatts.get();
    }

    /** Returns whether the event's ramp has a minute in common with {@code other}. */
    boolean overlaps(Ramp other) {
        return !(isFinished && event.wasFinishedBy(other.decay().startMillis() - Ramp.SPAN_MILLIS))
                && other.overlaps(getRamp());
    }
}
