# A repeated restore with data loss swaps two devices' readings

**Found by** an independent test of the fix.

**Symptom.** `archive restore --accept-data-loss` was killed between a region's two logs. After a second run, two devices had each other's readings.

**Cause.** The truncated control log's new generation has an index beyond the discarded entries. The second run therefore kept readings whose device indexes came from those entries.

**Fix.** If the control log is truncated, the readings log gets its new generation first. A repeated restore then finds the same damage in the control log.

**Cost.** None.

**Test.** `RestoreSourceEndToEndTest.truncatesTheControlLogOnlyAfterTheReadingsLog`.

**What was rejected.** Always writing the readings first: if only they were damaged, a repeated restore would see no loss, and would not skip the lost result versions.
