# An event that a restore had lost stayed "no result yet"

**Found by** an independent test of the operator's tools.

**Symptom.** An event ran after the backup, and its region was lost before the first result. The region stayed in `missing_regions`, and each statement promised a later adjustment.

**Cause.** The rebuilt cell did not have the event, and the center took that for a delivery that was still to come.

**Fix.** The rebuild leaves a tombstone of each such event. Its result credits nothing and has a `lost_period`, which a statement lists as `commands_lost`.

**Cost.** The region shows the event as cancelled, and the period is the planned one even if the event was cancelled early.

**Test.** `SiteLossTest.namesTheLostPeriodOfAnEventThatRanAfterTheBackupAndHasNoResult`.
