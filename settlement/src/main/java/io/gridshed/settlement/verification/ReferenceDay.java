package io.gridshed.settlement.verification;

/**
 * The intervals of one day that a rule reads. A <em>position</em> numbers the event day's measured intervals (see
 * {@link Positions}) and then its adjustment intervals.
 *
 * @param slot identifies {@code loadedIntervals} among all days of one {@link Verifier}
 * @param columns for each position, the column of {@code loadedIntervals} with the same local clock time, or -1
 * @param wholeDay the columns from midnight to midnight, if the rule needs them
 */
record ReferenceDay(int slot, int daysAgo, IntervalRange loadedIntervals, int[] columns, IntervalRange wholeDay) {}
