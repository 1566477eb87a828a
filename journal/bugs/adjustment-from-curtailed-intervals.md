# A second event on one day took its adjustment from the first one's curtailment

**Found by** an independent test of results, as a lead from reading. We reproduced it with `pjm_4_of_5` and an earlier event in one of the three adjustment hours: 600 Wh for a true 900, with no flag.

**Cause.** The same-day adjustment used every reading of its period. Only the measured intervals could belong to another event.

**Fix.** In method version 3, a row's `excluded_intervals` also list those of the adjustment period in which another event that selected the device ran. The row is then `unadjusted`,
as for a missing reading. We rejected moving the period before the first event, since the tariffs' descriptions that we follow do not say how.

**What remains.** The earlier event's rebound was [excluded later](../leads-of-results.md). The fallback of `control_group` does not exclude unmeasured intervals.

**Test.** `ResultMethodTest.takesNoAdjustmentFromTheCurtailedHoursOfAnEarlierEvent`.
