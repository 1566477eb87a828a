# An interrupted restore changes what the next one reads

**Found by** an independent test of the operator's procedures.

**Symptom.** The control archive lacked its last entry, and `archive restore --accept-data-loss` failed between a region's two logs. The repetition reported no loss, and two devices had each other's readings.
If the archive was repaired before the repetition, the readings stayed truncated, and their result versions were not skipped.

**Cause.** Each log's new generation counted by itself. No order of the two writes is right for every damage.

**Fix.** The readings log's record comes first, and names the control log's next generation. Until that exists, every reader skips the record. [Options](../histories-and-locations.md#options-for-replacing-two-logs)

**Cost.** One field in the archive's records.

**Test.** `InterruptedRestoreTest`: four states of the archive, a failure at each write, and a repetition with and without a repair.
