package io.gridshed.settlement.results;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.gridshed.cellstate.CellEvent;
import io.gridshed.proto.cell.CurtailmentPeriod;
import io.gridshed.settlement.readings.ReadingBlock;
import io.gridshed.settlement.readings.ReadingMarkers;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.ReadingLoader;
import io.gridshed.settlement.verification.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds the intervals of one page in which a device obeyed an event of format version 4 or earlier, although its log has no period for
 * them. That version logged no confirmations, so only the status of a reading shows that a device had missed a command.
 */
final class ReportedCredit {
    private final CellEvent event;
    private final int windowCount;
    private final Supplier<Optional<ReadingBlock>> block;

    /** @param statusLoader returns blocks with applied indexes */
    ReportedCredit(CellEvent event, int windowCount, int firstIndex, ReadingLoader statusLoader) {
        this.event = event;
        this.windowCount = windowCount;
        block = Suppliers.memoize(() -> windowCount > 0 && hasAssumedConfirmations(event)
                ? Optional.ofNullable(statusLoader.loadReadings(
                        firstIndex, firstIndex + Verifier.PAGE_SIZE, new IntervalRange(0, windowCount)))
                : Optional.empty());
    }

    /** The migration ends a period and starts its lease at the release. A logged confirmation follows the lease's start. */
    private static boolean hasAssumedConfirmations(CellEvent event) {
        return Iterables.any(event.periods().closed(), cohort -> {
            CurtailmentPeriod period = cohort.period();
            return period.getSupersededIndex() != 0 && period.getMaxEndMillis() == period.getLeaseStartMillis();
        });
    }

    /** Returns false if {@link #listIntervals} is empty for every device. */
    boolean hasReadings() {
        return block.get().isPresent();
    }

    /**
     * @param shares the treated device's, by the log
     * @param unowned the intervals that belong to another region
     */
    List<IntervalRange> listIntervals(int deviceIndex, List<IntervalShare> shares, List<IntervalRange> unowned) {
        List<IntervalRange> intervals = new ArrayList<>();
        ReadingBlock readings = block.get().orElse(null);
        for (int offset = 0; readings != null && offset < windowCount; offset++) {
            var interval = new IntervalRange(offset, offset + 1);
            long appliedIndex = readings.getAppliedIndex(deviceIndex, offset);
            boolean isOwned = unowned.stream()
                    .allMatch(range -> range.countIntervalsWithin(interval.start(), interval.end()) == 0);
            if (readings.getCurtailedSeconds(deviceIndex, offset) > 0
                    && (isOwned
                            ? isCurtailmentOfEvent(deviceIndex, appliedIndex)
                            : ReadingMarkers.isForwardedToFormerOwner(appliedIndex)
                                    && IntervalShare.combineShares(shares, offset, offset + 1)
                                                    .computeFraction()
                                            == 1)) {
                intervals.add(interval);
            }
        }
        return intervals;
    }

    private boolean isCurtailmentOfEvent(int deviceIndex, long appliedIndex) {
        return Iterables.any(
                event.periods().getCohorts(),
                cohort -> cohort.period().getCommandIndex() == appliedIndex
                        && cohort.devices().contains(deviceIndex));
    }
}
