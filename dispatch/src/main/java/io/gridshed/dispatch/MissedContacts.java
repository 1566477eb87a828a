package io.gridshed.dispatch;

import io.gridshed.cellstate.CellEvent;
import io.gridshed.cellstate.EventRound;
import io.gridshed.proto.dispatch.RoundMeasurement;
import java.util.List;

/**
 * Detects that many curtailed devices have stopped reporting, before any one of them is overdue: the share that was heard
 * recently falls below its usual range. See journal/silent-devices.md.
 *
 * @param expectedCount the curtailed devices that are not silent, and whose command is too old to have caused a recent contact
 * @param recentCount those of them that {@link DeviceReports#isHeardRecently}
 */
record MissedContacts(int expectedCount, int recentCount) {
    private static final int MINIMUM_EXPECTED_COUNT = 20;
    private static final double SIGNIFICANT_STANDARD_ERRORS = 3;
    /** Fewer rounds may miss a phase of keepalives that a command has synchronized. */
    private static final int MINIMUM_USUAL_ROUND_COUNT = 5;
    /** The usual range is that of this many presence timeouts, without the time in which a loss is not yet silence. */
    private static final int USUAL_TIMEOUT_COUNT = 3;
    /** For each missed contact, about as many lost devices are not yet due. */
    private static final double LOST_PER_MISSED_RATIO = 2;

    static MissedContacts fromSamples(List<StratumSample> samples) {
        return new MissedContacts(
                samples.stream().mapToInt(sample -> sample.expectedContactCount).sum(),
                samples.stream().mapToInt(sample -> sample.recentContactCount).sum());
    }

    /** Records what later rounds compare with. */
    void describeContacts(RoundMeasurement.Builder measurement) {
        if (expectedCount >= MINIMUM_EXPECTED_COUNT) {
            measurement.setRecentContactFraction((float) recentCount / expectedCount);
        }
    }

    /** Returns the share of the curtailed devices that may be lost although they are not silent yet, or 0 without evidence. */
    double estimateLostFraction(CellEvent event, long nowMillis, DispatchSettings settings) {
        long timeoutMillis = settings.presenceTimeout().toMillis();
        var usual = event.rounds().reversed().stream()
                .map(EventRound::measurement)
                .takeWhile(earlier -> nowMillis - earlier.getTimeMillis() <= USUAL_TIMEOUT_COUNT * timeoutMillis)
                .filter(earlier ->
                        earlier.hasRecentContactFraction() && nowMillis - earlier.getTimeMillis() >= timeoutMillis / 2)
                .mapToDouble(RoundMeasurement::getRecentContactFraction)
                .summaryStatistics();
        if (expectedCount < MINIMUM_EXPECTED_COUNT || usual.getCount() < MINIMUM_USUAL_ROUND_COUNT) {
            return 0;
        }
        double usualCount = usual.getMin() * expectedCount;
        double missedCount = usualCount - recentCount;
        double errorCount = Math.sqrt(1 + usualCount * (1 - usual.getMin()));
        // Synchronized keepalives make the share vary far more than chance does.
        double toleratedCount =
                SIGNIFICANT_STANDARD_ERRORS * errorCount + (usual.getMax() - usual.getMin()) / 2 * expectedCount;
        return missedCount > toleratedCount ? Math.min(1, LOST_PER_MISSED_RATIO * missedCount / usualCount) : 0;
    }
}
