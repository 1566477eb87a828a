package io.gridshed.core.results;

import static java.util.Objects.requireNonNull;

import io.gridshed.core.readings.ReadingBlock;
import io.gridshed.core.readings.ReadingFlags;
import io.gridshed.core.verification.DeviceReadings;
import io.gridshed.core.verification.EventFacts;
import io.gridshed.core.verification.InMemoryReadings;
import io.gridshed.core.verification.IntervalRange;
import io.gridshed.core.verification.Participant;
import io.gridshed.core.verification.ReadingLoader;
import io.gridshed.core.verification.ResultRow;
import io.gridshed.core.verification.VerificationParameters;
import io.gridshed.core.verification.Verifier;
import java.util.List;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * The summed load of a set of devices in an event's window, with the baseline of that sum. Selecting each device's own highest days
 * would bias the total upward.
 *
 * @param measuredDeviceCount the devices in the sum: those with a reading in every interval of the window, and history for a baseline
 * @param intervals from the window's start; a device count of 0 means that the sum has no baseline there
 */
public record SummedLoad(
        VerificationParameters parameters,
        int measuredDeviceCount,
        List<Integer> selectedDays,
        String adjustment,
        IntervalSeries intervals) {
    /** An earlier interval counts if this fraction of the devices has a reading. The others count as 0 Wh. */
    private static final double MIN_REPORTING_FRACTION = 0.9;

    /** @param floorsExports whether each device's negative readings count as 0 */
    public static SummedLoad computeLoad(
            VerificationParameters eventParameters,
            RoaringBitmap devices,
            ReadingLoader loader,
            boolean floorsExports) {
        VerificationParameters parameters = eventParameters.withEventFacts(EventFacts.NONE);
        var verifier = new Verifier(parameters);
        List<int[]> measuredPages = devices.stream()
                .mapToObj(SummedLoad::createParticipant)
                .collect(Collectors.groupingBy(device -> device.deviceIndex() / Verifier.PAGE_SIZE))
                .values()
                .stream()
                .map(page -> verifier.computeRows(page, loader, List.of()).rows().stream()
                        .filter(row -> row.countMeasuredIntervals(parameters) == parameters.countWindowIntervals())
                        .mapToInt(row -> row.participant().deviceIndex())
                        .toArray())
                .filter(page -> page.length > 0)
                .toList();
        int measuredCount = measuredPages.stream().mapToInt(page -> page.length).sum();
        InMemoryResult result = InMemoryResult.computeResult(
                parameters,
                List.of(createParticipant(0)),
                (first, end, range) -> new InMemoryReadings(
                                List.of(sumReadings(measuredPages, measuredCount, range, loader, floorsExports)))
                        .loadReadings(first, end, range));
        ResultRow row = result.rows().getFirst();
        return new SummedLoad(
                parameters,
                measuredCount,
                row.selectedDays(),
                row.adjustment(),
                requireNonNull(result.summary().summarizeIntervals()));
    }

    private static DeviceReadings sumReadings(
            List<int[]> pages, int deviceCount, IntervalRange range, ReadingLoader loader, boolean floorsExports) {
        long[] sumsWh = new long[range.countIntervals()];
        int[] readingCounts = new int[sumsWh.length];
        for (int[] page : pages) {
            ReadingBlock block = loader.loadReadings(page[0], page[page.length - 1] + 1, range);
            for (int deviceIndex : page) {
                for (int column = 0; block != null && column < sumsWh.length; column++) {
                    if (ReadingFlags.isUsable(block.getFlags(deviceIndex, column))) {
                        sumsWh[column] += Math.max(
                                floorsExports ? 0 : Integer.MIN_VALUE, block.getEnergyWattHours(deviceIndex, column));
                        readingCounts[column]++;
                    }
                }
            }
        }
        var sum = new DeviceReadings.Builder();
        for (int column = 0; column < sumsWh.length; column++) {
            if (readingCounts[column] >= Math.max(1, MIN_REPORTING_FRACTION * deviceCount)) {
                sum.acceptReading(range.start() + column, Math.toIntExact(sumsWh[column]), ReadingFlags.PRESENT);
            }
        }
        return sum.buildReadings(0);
    }

    private static Participant createParticipant(int deviceIndex) {
        return Participant.createUnregistered("", deviceIndex, "", 0, /* isTreated= */ true);
    }
}
