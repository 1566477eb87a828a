package io.gridshed.simulator.fleet;

/**
 * The live true state of one event in a fleet.
 *
 * @param addedCount how many times a device has gone from not holding a curtailment of the event to holding one
 * @param curtailedCount the appliances that the event curtails now
 * @param shedWatts load without curtailment minus actual load, from each device's latest activity
 */
public record EventTruth(long addedCount, int curtailedCount, double shedWatts) {
    public static final EventTruth NONE = new EventTruth(0, 0, 0);

    public EventTruth addTruth(EventTruth other) {
        return new EventTruth(
                addedCount + other.addedCount, curtailedCount + other.curtailedCount, shedWatts + other.shedWatts);
    }
}
