package io.gridshed.settlement.verification;

import java.util.List;

/**
 * The parameters of a day-matching baseline.
 *
 * @param adjustmentPeriods the adjustment window; empty if {@code adjustment} is {@link Adjustment.None}
 */
record DayMatchingRule(
        int lookBackDays,
        Selection weekdaySelection,
        Selection weekendSelection,
        Screening screening,
        Adjustment adjustment,
        List<Period> adjustmentPeriods) {

    /**
     * Keeps the {@code keptCount} highest of the {@code latestCount} latest eligible days.
     *
     * @param weightsInTenths the weights of the kept days from the most recent; empty for equal weights
     */
    record Selection(int latestCount, int keptCount, int minimumCount, List<Integer> weightsInTenths) {
        Selection(int latestCount, int keptCount, int minimumCount) {
            this(latestCount, keptCount, minimumCount, List.of());
        }
    }

    /** A market's additional rules for which days qualify. */
    enum Screening {
        NONE,
        /** Adds the highest event days when below the minimum. */
        CAISO,
        /** Separates Saturdays, replaces low days, and adds the highest event days when below the minimum. */
        PJM,
        /** Separates Saturdays. On weekdays, excludes days before events and low days. */
        NYISO,
        /** Requires complete days, and drops the highest and lowest by daily energy. */
        ERCOT
    }

    sealed interface Adjustment {
        record None() implements Adjustment {}

        record Additive() implements Adjustment {}

        record UnboundedRatio() implements Adjustment {}

        record BoundedRatio(int minimumPercent, int maximumPercent) implements Adjustment {}
    }

    /** Whole hours, counted back from the event's start if negative and on from its end if positive. */
    record Period(int startHour, int endHour) {}

    /** Returns the rule of {@code method}. For {@code control_group} that is the rule of its profile. */
    static DayMatchingRule getRule(BaselineMethod method) {
        return switch (method) {
            case CONTROL_GROUP, AVERAGE_10, DIRECT_METERING ->
                new DayMatchingRule(
                        45,
                        new Selection(10, 10, 5),
                        new Selection(4, 4, 4),
                        Screening.NONE,
                        new Adjustment.None(),
                        List.of());
            case CAISO_10_IN_10 ->
                new DayMatchingRule(
                        45,
                        new Selection(10, 10, 5),
                        new Selection(4, 4, 4),
                        Screening.CAISO,
                        new Adjustment.BoundedRatio(80, 120),
                        List.of(new Period(-4, -1)));
            case CAISO_5_IN_10 ->
                new DayMatchingRule(
                        45,
                        new Selection(10, 5, 5),
                        new Selection(5, 3, 3, List.of(5, 3, 2)),
                        Screening.NONE,
                        new Adjustment.BoundedRatio(71, 140),
                        List.of(new Period(-4, -2), new Period(2, 4)));
            case PJM_4_OF_5 ->
                new DayMatchingRule(
                        45,
                        new Selection(5, 4, 4),
                        new Selection(3, 2, 2),
                        Screening.PJM,
                        new Adjustment.Additive(),
                        List.of(new Period(-4, -1)));
            case NYISO_5_OF_10 -> createNyisoRule(new Adjustment.BoundedRatio(80, 120), List.of(new Period(-4, -2)));
            case NYISO_5_OF_10_UNADJUSTED -> createNyisoRule(new Adjustment.None(), List.of());
            case ERCOT_8_OF_10 ->
                new DayMatchingRule(
                        45,
                        new Selection(10, 8, 8),
                        new Selection(10, 8, 8),
                        Screening.ERCOT,
                        new Adjustment.UnboundedRatio(),
                        List.of(new Period(-3, -1)));
        };
    }

    private static DayMatchingRule createNyisoRule(Adjustment adjustment, List<Period> periods) {
        return new DayMatchingRule(
                30, new Selection(10, 5, 5), new Selection(3, 2, 2), Screening.NYISO, adjustment, periods);
    }
}
