# A restore of the center reverted the amends of past events

**Found by** the deterministic simulation.

**Symptom.** After a cell was rebuilt and the center restored from an earlier backup, an ended event had the backup's end. An event from
after the backup was unknown, so its identifier and version numbers could be used again.

**Cause.** A rebuild delivered only unfinished events.

**Fix.** From format version 4 on, the rebuild gives the cell the last revision of the region's 2,000 newest past events, and the recovery
merges them like the cell's own. Refusals and idempotency keys from after the backup exist at no other site, and are still lost.

**Cost.** Those revisions are in the cell's snapshot.

**Test.** `SiteLossTest.recoversTheEventsThatWereOverAtARebuild`.
