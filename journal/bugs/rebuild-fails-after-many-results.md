# A region with 45,000 results cannot be rebuilt

**Found by** an independent test of the operator's tools.

**Symptom.** `region rebuild` failed with `exceeds MAX_ENTRY_BYTES`.

**Cause.** Its entry listed the version of every result.

**Fix.** It lists the 15,000 that were published last. The list tells a cell that it lacks an event's newest version, and a restored cell lacks only the last ones.

**Cost.** After a return to a backup that is over 15,000 versions old, the cell can restate an older event from the version that it has.

**Tests.** `ListedResultsTest`.
