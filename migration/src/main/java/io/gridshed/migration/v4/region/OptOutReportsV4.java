package io.gridshed.migration.v4.region;

/** The order of the opt-out states that one device reports. */
public final class OptOutReportsV4 {
    private OptOutReportsV4() {}

    /** The higher counter wins. For a device that does not count, and so always reports 0, the later report does. */
    static boolean isNewer(int counter, boolean isOptedOut, int committedCounter, boolean isCommittedOptedOut) {
        return Integer.compareUnsigned(counter, committedCounter) > 0
                || (counter == 0 && committedCounter == 0 && isOptedOut != isCommittedOptedOut);
    }
}
