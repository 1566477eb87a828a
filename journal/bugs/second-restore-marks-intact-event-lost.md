# A second restore gives an intact event a lost period

**Found by** an independent test of the operator's tools.

**Symptom.** An event that ran within 15 minutes of a rebuild got a signed `lost_period` at the next restore.

**Cause.** Every event that the center knew at any rebuild counted as lost in every gap.

**Fix.** An event whose first revision follows a gap's end has lost nothing in it.

**Cost.** None.

**Tests.** `RestoredEventsTest.givesNoLostPeriodToAnEventThatFollowedTheGap`.
