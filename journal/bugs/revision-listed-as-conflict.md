# A revised reading was listed as a conflict

**Found by** an independent test of a season's settlement, and again when its scripts were repeated.

**How it showed.** Revision 2 of a premises file replaced 10 values with 0 conflicts, and `results diff` gave every row the cause `readings_conflicted`.

**Cause.** A revision sets no flag. `RowChange` took every change of a row's inputs that kept their count for a conflict.

**Fix.** Such a change is a conflict only if the row has that flag and its metered energy is unchanged. Otherwise it is `readings_corrected`. A new cause would have been a new value in an enumeration of the released API.

**Cost.** None. A row has no record of which reading changed, so a revision outside the window is still listed as a conflict if the row has one too.

**Test.** `PremisesResultTest.namesARevisionAsACorrectionAndOnlyAConflictAsAConflict`.
