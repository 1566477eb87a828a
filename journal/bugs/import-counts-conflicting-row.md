# An import reported a conflicting row as counted

**Found by** an independent test of results: an hourly row across 06:00 UTC, and a second row with another energy after that time, gave "2 counted".

**Cause.** `FileComparison` groups rows by the six-hour partition of their start, and the groups did not see each other's readings.

**Fix.** Readings that are added to a partition into which a row extends are passed to the other group. We rejected merging such groups, which in a time zone with a half-hour
offset would load a file's whole period at once.

**What remains.** The comparison precedes the append, so a row can still be reported as counted and lose to an upload that commits in between.

**Test.** `ReadingsCommandTest.reportsAConflictWithARowThatCrossesAPartitionBoundary`.
