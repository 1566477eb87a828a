package io.gridshed.simulator.check;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the check of some devices has found, and what the checks of the whole run need to know of them.
 *
 * @param namedDeviceCount how often the operator's attempts name one of the devices
 * @param tallies one per {@link Promise}, in declaration order
 * @param commandedEventIds the events that any command names
 * @param shedWattHoursByVersion the sum of the devices' rows in each result version
 * @param hasExemptedSelection whether one of the devices was exempted while an event had selected it
 */
public record DeviceFindings(
        long namedDeviceCount,
        List<Tally> tallies,
        Set<String> commandedEventIds,
        Map<String, Double> shedWattHoursByVersion,
        boolean hasExemptedSelection) {
    /** The fields are those of {@link CheckReport.PromiseResult}. */
    public record Tally(long caseCount, long violationCount, long undecidedCount, List<String> samples) {
        Tally addTally(Tally other) {
            return new Tally(
                    caseCount + other.caseCount,
                    violationCount + other.violationCount,
                    undecidedCount + other.undecidedCount,
                    Stream.concat(samples.stream(), other.samples.stream())
                            .limit(PromiseChecker.MAX_SAMPLE_COUNT)
                            .toList());
        }
    }

    /** {@code other} concerns different devices. */
    public DeviceFindings addFindings(DeviceFindings other) {
        Map<String, Double> totals = new HashMap<>(shedWattHoursByVersion);
        other.shedWattHoursByVersion.forEach((version, wattHours) -> totals.merge(version, wattHours, Double::sum));
        return new DeviceFindings(
                namedDeviceCount + other.namedDeviceCount,
                Streams.zip(tallies.stream(), other.tallies.stream(), Tally::addTally)
                        .toList(),
                Set.copyOf(Sets.union(commandedEventIds, other.commandedEventIds)),
                totals,
                hasExemptedSelection || other.hasExemptedSelection);
    }
}
