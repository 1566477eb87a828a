# A restore of the center applied a pending event change in part, or not at all

**Found by** an independent test of the recovery records, on real processes.

**Symptom.** Each change was `pending` for a region that was down when the center was lost.
- An OpenADR amendment of the priority became a cancel. All devices were released, and the repeated PUT got 409 "cancelled by an operator".
- A decrease from 115 to 29 kW was `acknowledged` for both regions, while their shares were 58 and 14 kW.
- An earlier end that had passed by the time of the restore was dropped. Devices stayed curtailed until the original end.

**Cause.** The restore turned an event's recovery record back into a request. It repeated a cancel without the replacement of the same log entry,
skipped a record whose revision another region already had, and validated an amend against the time of the restore.

**Fix.** `EventRecordMerger` takes the record as committed state: its values, and each share that its region has not answered. The region decides on
delivery whether a revision comes too late, as after a restart. A replacement is recovered if the first event of its chain exists. The share of a region
that was lost with the center is closed afterwards, so it cannot undo a cancel there. If the record had reached no cell, `CenterRecovery` scales a stale open share to the newest target.

**Rejected.** Dropping the cancel together with its replacement: a reachable region may have applied that cancel already.

**Cost.** An event's record has up to 16 replaced identifiers more. Not timed.

**Test.** `RecoveryRecordsTest`: `deliversBothPartsOfAPendingOpenAdrReplacement`, `deliversTheShareOfAnAmendThatOnlyAnotherRegionHasApplied`,
`deliversTheWeightedSharesOfAPendingAmend`, `deliversAPendingEarlierEndThatHasPassed` and `deliversAPendingPostponementAfterTheEarlierStart`.
