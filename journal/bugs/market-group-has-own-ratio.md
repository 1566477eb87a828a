# One missing reading multiplied a market settlement by 30

**Found by** an independent test of markets and payments.

**How it showed.** One of 20 chargers lacked a reading two days before the event. ERCOT's signed performance was 1,801,512 Wh for a true 59,760.

**Cause.** Since 1573193b that member was a group of its own, with its own same-day ratio: its charge divided by its standby load. That ratio has no bound.

**Fix.** All groups of a region that have the adjustment period share the ratio of their sum (`ResourceSums`). PJM's addends stay with each group, because they already sum to the resource's. A bound on the ratio would change ERCOT's rule, and no adjustment for small groups would need a threshold.

**Cost.** CAISO and ERCOT read the members' readings a third time. A region with one measured member still has that member's ratio, as in 44df8a5a.

**Test.** `MarketBaselineTest.takesTheAdjustmentRatioFromAllGroups`.
