package io.gridshed.center.openadr;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.gridshed.core.center.EventTable;
import io.gridshed.core.center.proto.CreateEvent;
import io.gridshed.core.center.proto.EventLink;
import io.gridshed.core.center.proto.EventRecord;
import io.gridshed.core.center.proto.OpenAdrObject;
import io.gridshed.core.center.proto.TargetStep;
import io.gridshed.core.center.proto.TimePeriods;
import io.gridshed.core.region.proto.TimePeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The periods in which an OpenADR event has had steps left, oldest first. The last has no end. A region's
 * {@code cancel-all} in one of them applies to every later dispatch event, and one between them to none.
 */
final class SeriesPeriods {
    /** A region that has cancelled is left out for good by the first dispatch event that reaches it. */
    private static final int MAX_PERIOD_COUNT = 8;

    private SeriesPeriods() {}

    static List<TimePeriod> listPeriods(OpenAdrObject base, EventLink.Builder link) {
        return link.getSeriesPeriodsCount() == 0
                ? List.of(createOpenPeriod(base.getCreatedMillis()))
                : link.getSeriesPeriodsList();
    }

    /**
     * Starts a period in {@code link} if {@code base} has ended. An event that an amendment has set to zero lasts until
     * the scheduled end of {@code lastEvent}, its last dispatch event.
     */
    static void recordRevision(
            OpenAdrObject base, EventLink.Builder link, Optional<EventRecord> lastEvent, long nowMillis) {
        long endMillis = base.getLink().getStepsList().stream()
                .mapToLong(TargetStep::getEndMillis)
                .reduce(lastEvent.map(EventTable::computeScheduledHardEndMillis).orElse(0L), Math::max);
        if (nowMillis < endMillis) {
            return;
        }
        List<TimePeriod> periods = new ArrayList<>(listPeriods(base, link));
        periods.add(periods.removeLast().toBuilder()
                .setEndMillis(Math.max(endMillis, Math.min(base.getModifiedMillis(), nowMillis)))
                .build());
        periods.add(createOpenPeriod(nowMillis));
        link.clearSeriesPeriods()
                .addAllSeriesPeriods(periods.subList(Math.max(0, periods.size() - MAX_PERIOD_COUNT), periods.size()));
    }

    /**
     * Gives each region that has been outside the scope its own periods, because its {@code cancel-all} of that time did
     * not concern the OpenADR event.
     *
     * @param earlierEvents oldest first
     */
    static void excludePeriodsOutsideScope(CreateEvent.Builder creation, List<EventRecord> earlierEvents) {
        EventRecord event = creation.getEvent();
        for (String region : creation.getCapacityWattsMap().keySet()) {
            RangeSet<Long> ranges = TreeRangeSet.create();
            event.getSeriesPeriodsList().stream()
                    .filter(period -> period.getStartMillis() < period.getEndMillis())
                    .forEach(period -> ranges.add(Range.openClosed(period.getStartMillis(), period.getEndMillis())));
            RangeSet<Long> allRanges = ImmutableRangeSet.copyOf(ranges);
            for (int index = 0; index < earlierEvents.size(); index++) {
                EventRecord earlier = earlierEvents.get(index);
                long startMillis = earlier.getReplacementMillis();
                long endMillis = Iterables.get(earlierEvents, index + 1, event).getReplacementMillis();
                boolean isPeriodKnown = (index == 0 || startMillis != 0) && startMillis < endMillis;
                if (isPeriodKnown
                        && !earlier.containsShares(region)
                        && !earlier.getLeftOutRegionsList().contains(region)) {
                    ranges.remove(Range.openClosed(startMillis, endMillis));
                }
            }
            if (!ranges.equals(allRanges)) {
                TimePeriods.Builder periods = TimePeriods.newBuilder();
                ranges.asDescendingSetOfRanges().stream()
                        .limit(MAX_PERIOD_COUNT)
                        .forEach(range -> periods.addPeriods(
                                0,
                                TimePeriod.newBuilder()
                                        .setStartMillis(range.lowerEndpoint())
                                        .setEndMillis(range.upperEndpoint())));
                creation.putSeriesPeriods(region, periods.build());
            }
        }
    }

    private static TimePeriod createOpenPeriod(long startMillis) {
        return TimePeriod.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(Long.MAX_VALUE)
                .build();
    }
}
