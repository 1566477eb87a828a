package io.gridshed.connector.link;

import io.gridshed.cellstate.OptOutReports;
import io.gridshed.gateway.link.proto.CurrentState;
import io.gridshed.gateway.link.proto.LinkStatus;

/**
 * The resident's opt-out, as one attachment knows it. Each report carries its time to the cell, which keeps the latest. So a late
 * report ends no newer opt-out, whichever process had that one. Only the link's thread calls it.
 */
final class OptOutState {
    /** A vendor's clock may be this far ahead. */
    private static final long MAX_CLOCK_ERROR_MILLIS = 10_000;

    private boolean isOptedOut;

    /** 0 before the first report. */
    private int counter;

    private int committedCounter;

    /** Whether the adapter reports each change when it happens, so that its last report is also true now. */
    private boolean isCurrent;

    /** Whether the cell may have an opt-out that this state ends. Otherwise the cell would log each report that there is none. */
    private boolean mayEndOptOut;

    /** The latest counter that an opt-out can have which the cell stores without a time, or 0 before the first sync. */
    private int maxUntimedCounter;

    boolean isOptedOut() {
        return isOptedOut;
    }

    /** Returns whether the last answer of the cell lacked the opt-out. */
    boolean isUncommitted() {
        return isOptedOut && committedCounter != counter;
    }

    /** Returns whether the cell must get a new status. */
    boolean setCurrentState(boolean isNowOptedOut, long nowMillis) {
        if (isCurrent && isOptedOut == isNowOptedOut) {
            return false;
        }
        isCurrent = true;
        int nowCounter = OptOutReports.toTimedCounter(nowMillis, isNowOptedOut);
        return applyReport(isNowOptedOut, counter == 0 ? nowCounter : Math.max(nowCounter, counter + 1));
    }

    /** Returns whether the cell must get a new status. */
    boolean addReport(boolean isReportedOptedOut, long timeMillis) {
        int reportCounter = OptOutReports.toTimedCounter(timeMillis, isReportedOptedOut);
        return (counter == 0 || reportCounter > counter) && applyReport(isReportedOptedOut, reportCounter);
    }

    /** Returns whether the cell must get a new status. */
    boolean mergeCellState(CurrentState cell) {
        if (maxUntimedCounter == 0) {
            maxUntimedCounter = OptOutReports.toTimedCounter(cell.getRegionTimeMs() + MAX_CLOCK_ERROR_MILLIS, true);
        }
        boolean wasReported = isReported();
        int previousCounter = counter;
        boolean isTimed = OptOutReports.isTimed(cell.getOptOutCounter());
        int cellCounter = isTimed ? cell.getOptOutCounter() : maxUntimedCounter;
        mayEndOptOut = cell.getIsOptedOut();
        committedCounter = cell.getOptOutCounter();
        if (!isCurrent && (isTimed || cell.getIsOptedOut()) && (counter == 0 || cellCounter >= counter)) {
            // Another process has had a later report.
            isOptedOut = cell.getIsOptedOut();
            counter = cellCounter;
            return false;
        }
        if (isCurrent && isTimed && cell.getIsOptedOut() != isOptedOut && cellCounter >= counter) {
            counter = cellCounter + 1;
        }
        return isReported() && (!wasReported || counter != previousCounter);
    }

    void addToStatus(LinkStatus.Builder status) {
        if (isReported()) {
            status.setIsOptedOut(isOptedOut).setOptOutCounter(counter);
        }
    }

    private boolean applyReport(boolean isReportedOptedOut, int reportCounter) {
        mayEndOptOut |= isOptedOut;
        isOptedOut = isReportedOptedOut;
        counter = reportCounter;
        return isReported();
    }

    private boolean isReported() {
        return counter != 0 && (isOptedOut || mayEndOptOut);
    }
}
