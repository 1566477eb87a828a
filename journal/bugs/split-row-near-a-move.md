# An imported row of several intervals was split wrongly, or refused, near a move

**Found by** an independent test of the operator's tools, once each, on real processes.

| Trigger | Effect | Cause |
|---|---|---|
| A moved, offline device has one interval of the row, which was forwarded to its former region | The row's 12 Wh were split 4/4/4 instead of 0/6/6, and 22 Wh were credited instead of 18. The result row is flagged `conflicting_readings`. | `FileComparison` reads only the new region's store |
| The row spans the move | Each region refuses the file, and names the other. Nothing is stored; rows that are split at the move import. | `ReadingFileService` requires one owner for a whole row |

**No fix was built.** Both need the former region's values when the row is split, so an import would have to read another region, and wait for every outbox in between.
Accepting a row that spans a move without that read would turn a refusal into the wrong split of the first case. A local copy of each forwarded reading would
make corrections ambiguous, since two regions would hold the interval.

**Tests.** `ReadingForwardingTest.sharesTheRestOfARowOfWhichOneIntervalWasForwarded` and `importsARowThatSpansAMove` are expected to fail.

**Fixed since.** [Long rows stay whole](../long-rows.md), so none is split. One that spans a move is reported as `unowned`, and the rest of its file is stored. Both tests were [replaced](../ownership-periods.md#replaced-checks).
