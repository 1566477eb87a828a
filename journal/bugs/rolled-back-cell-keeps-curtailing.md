# A cell that was known to run on old disks kept curtailing

**Found by** a review of the project's documented limits.

**Symptom.** It was found by reading, and reproduced on the state machines. Such a cell may lack exemptions.

**Cause.** The center only recorded the rollback.

**Fix.** From format version 4 on, recording it closes the region's share of every event, which the reconciler then cancels in the cell. New
events treat the region as cut off until it is rebuilt. A rollback that the center cannot detect is unchanged.

**Cost.** The region sheds nothing until its restore.

**Test.** `SiteLossTest.stopsCurtailingInACellThatRunsOnOldDisks`.
