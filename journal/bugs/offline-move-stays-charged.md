# A device that was offline during its move stayed charged

**Found by** a review of the fix for [unstarted devices](unstarted-devices-are-charged.md).

**Symptom.** A device was selected for a scheduled event, moved while offline, and reached its new region before the begin. It never began, but had one more
event in its season, and a rest.

**Cause.** Only the source region could waive a charge.

**Fix.** The transfer record has the earliest begin of such a charge. The destination waives it when the device confirms its adoption before then, or passes
it on with a further move. A region to which the device returns takes the record's word for its own earlier charge, so that none is refunded twice or lost.

**Cost.** The destination keeps one record per such device and event. A device that it selects within the second before the waiver stays charged.

**Test.** `UsageWaiverTest.waivesMovedDeviceThatConfirmsInItsNewRegionBeforeTheBegin`. In `ProgramUsagePropertyTest`, half of the moved devices confirm only at their destination.
