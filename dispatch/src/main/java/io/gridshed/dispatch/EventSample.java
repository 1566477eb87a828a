package io.gridshed.dispatch;

import static com.google.common.base.Preconditions.checkState;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.selection.Strata;
import io.gridshed.proto.dispatch.DispatchAlarm;
import io.gridshed.proto.observation.EventAggregate;
import io.gridshed.proto.observation.ThermostatCounts;
import java.util.List;
import java.util.stream.Stream;

/**
 * The reports of all partitions for one round of an event.
 *
 * @param strata one sample per stratum; it is empty for a stratum that this round appends
 */
record EventSample(List<StratumSample> strata, boolean hasDeadMeters) {
    /** Delivery is stalled if this share of the devices with a late command has reported since it. */
    private static final double STALLED_REPORTING_FRACTION = 0.05;

    /** @throws IllegalStateException if the partitions do not add up to the event's candidates */
    static EventSample combinePartitions(
            CellEvent event, Strata strata, List<EventAggregate> partitions, DispatchSettings settings) {
        List<StratumSample> samples = Stream.generate(() -> new StratumSample(settings))
                .limit(strata.getStratumCount())
                .toList();
        for (int i = 0; i < event.design().getStrataCount(); i++) {
            for (EventAggregate partition : partitions) {
                samples.get(i).addAggregate(partition.getStrata(i));
            }
            int expectedCount = strata.getMembers(i).getCardinality();
            checkState(
                    samples.get(i).memberCount == expectedCount,
                    "The partitions have member_count=%s instead of %s in stratum_index=%s of event_id=%s",
                    samples.get(i).memberCount,
                    expectedCount,
                    i,
                    event.getEventId());
        }
        keepOverdueCommandsIfStalled(samples);
        List<ThermostatCounts> thermostats = partitions.stream()
                .filter(EventAggregate::hasThermostats)
                .map(EventAggregate::getThermostats)
                .toList();
        boolean wasDetected = event.rounds()
                .getLast()
                .measurement()
                .getAlarmsList()
                .contains(DispatchAlarm.DISPATCH_ALARM_DEAD_METERS);
        // The previous result holds until most nodes have observed for long enough.
        return new EventSample(
                samples,
                2 * thermostats.size() > partitions.size()
                        ? ThermostatActivity.hasDeadMeters(thermostats)
                        : wasDetected);
    }

    /**
     * A device reports only once per keepalive interval, so its silence alone does not show that its command is lost.
     * If those that do report have no command either, the gateways are behind, and replacements would join the queue.
     */
    private static void keepOverdueCommandsIfStalled(List<StratumSample> samples) {
        int delayedCount =
                samples.stream().mapToInt(sample -> sample.delayedCount).sum();
        int overdueCount = samples.stream()
                .mapToInt(sample -> sample.overdueDevices.getCardinality())
                .sum();
        if (delayedCount >= STALLED_REPORTING_FRACTION * (delayedCount + overdueCount)) {
            for (StratumSample sample : samples) {
                sample.pendingAdditionCount += sample.overdueDevices.getCardinality();
                sample.overdueDevices.clear();
            }
        }
    }
}
