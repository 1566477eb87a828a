# The plan and its limits covered one occurrence

**Found by** an independent test of steps and load shaping. After a small occurrence, 60 devices returned in 4 s under a limit of 20 a minute. A short gap exceeded the limit too. Neither showed an excess.

**Cause.** Only the last end of the first plan had a return forecast, with the whole restore window. A running event planned nothing after a long gap.

**Fix.** Each end is planned with the window that its gap leaves. Within one plan, those are the first, the last and the worst by load and by energy, each also per window. The forecast keeps the loads of the next end, and the worst bound of all. A running event quotes its later plans as a new event, because its own pools lack the devices that it holds.

**Cost.** Up to five more simulations per plan with short gaps, and a scan of the scope every 2 minutes for an event with later plans.

**Left.** The round that answers a change omits the later plans, so that it waits for no scan. A paused event keeps its last forecast. Other events reserve no ramp for a later occurrence.

**Tests.** `EventPlanTest.plansTheReturnOfEveryOccurrence`, `plansAReturnWithinHalfOfItsGap` and `showsTheShortfallOfALaterOccurrenceInARunningEvent`.
