package io.gridshed.dispatch;

import com.google.common.collect.Iterables;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.CommandTimes;
import io.gridshed.cellstate.EventRound;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.Optional;

/** Decides whether a measured shed still describes the present. The API and the metrics show no other. */
public final class Measurements {
    private static final int LIFETIME_ROUND_COUNT = 3;
    /** It outlasts an election, so that a short round interval does not make every delay visible. */
    private static final long MINIMUM_LIFETIME_MILLIS = 15_000;

    private Measurements() {}

    /** Returns the newest measurement of {@code event}, unless its shed is unknown or out of date. */
    public static Optional<RoundMeasurement> findCurrent(CellEvent event, long nowMillis) {
        if (event.rounds().isEmpty()
                || (event.controllerState().getReboundMeasurementsCount() == 0 && isLastRoundSuperseded(event))) {
            return Optional.empty();
        }
        // A measurement lies in the future after region time was reset.
        return Optional.of(getNewest(event))
                .filter(measurement -> measurement.hasShedWatts()
                        && nowMillis < measurement.getExpiryMillis()
                        && nowMillis > measurement.getTimeMillis() - MINIMUM_LIFETIME_MILLIS);
    }

    /** Returns whether a device may have begun a command of {@code event}. Until then, its shed is 0 without a measurement. */
    static boolean hasAffectedLoad(CellEvent event, long nowMillis) {
        return Iterables.any(event.periods().getCohorts(), cohort -> cohort.getStartMillis() <= nowMillis);
    }

    /** {@code event} must have had a round. */
    static RoundMeasurement getNewest(CellEvent event) {
        return Iterables.getLast(
                event.controllerState().getReboundMeasurementsList(),
                event.rounds().getLast().measurement());
    }

    static long computeExpiryMillis(long nowMillis, DispatchSettings settings) {
        return nowMillis
                + Math.max(
                        MINIMUM_LIFETIME_MILLIS,
                        LIFETIME_ROUND_COUNT * settings.roundInterval().toMillis());
    }

    /**
     * Returns the expiry of a round's measurement. If most devices have a command whose effect it does not show, as in a first
     * round, it expires as soon as those commands can take effect.
     *
     * @param unshownCount the devices that the round adds or releases, and those with a command in flight
     * @param deviceCount the devices that are assigned before or after the round
     * @param idleUntilMillis until when the event cannot affect the load, or 0
     */
    static long computeExpiryMillis(
            int unshownCount, int deviceCount, long idleUntilMillis, long nowMillis, DispatchSettings settings) {
        return Math.max(
                idleUntilMillis, 2L * unshownCount > deviceCount ? 0 : computeExpiryMillis(nowMillis, settings));
    }

    /** An exemption or a cancel can release most devices between two measurements, and an amend can begin them early. */
    private static boolean isLastRoundSuperseded(CellEvent event) {
        EventRound round = event.rounds().getLast();
        return 2L * event.assignedDevices().getCardinality() < round.assignedCount()
                || CommandTimes.getPlannedBeginMillis(event) < round.change().notBeforeMillis();
    }
}
