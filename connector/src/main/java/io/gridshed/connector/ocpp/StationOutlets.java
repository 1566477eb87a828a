package io.gridshed.connector.ocpp;

import org.jspecify.annotations.Nullable;

/** How many outlets a charger has, and which of them a report is about. */
final class StationOutlets {
    private boolean isCountKnown;
    private boolean hasSeveralOutlets;
    private @Nullable String firstOutletTransactionId;

    /** Returns whether the charger has been asked, or has named a second outlet. */
    boolean isCountKnown() {
        return isCountKnown || hasSeveralOutlets;
    }

    /** Only the first outlet is metered. */
    boolean hasSeveralOutlets() {
        return hasSeveralOutlets;
    }

    void recordQueryResult(boolean hasSecondOutlet) {
        isCountKnown = true;
        hasSeveralOutlets |= hasSecondOutlet;
    }

    /** Returns the outlet of {@code report}, or {@link ChargerReport#UNNAMED_OUTLET} if it can be any of several. */
    int resolveOutlet(ChargerReport report) {
        hasSeveralOutlets |= report.outletNumber() > 1;
        String transactionId = report.transactionId();
        if (report.outletNumber() != ChargerReport.UNNAMED_OUTLET) {
            if (report.outletNumber() == 1 && transactionId != null) {
                firstOutletTransactionId = transactionId;
            }
            return report.outletNumber();
        }
        return !hasSeveralOutlets || (transactionId != null && transactionId.equals(firstOutletTransactionId))
                ? 1
                : ChargerReport.UNNAMED_OUTLET;
    }
}
