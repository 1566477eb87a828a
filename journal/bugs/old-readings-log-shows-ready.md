# A region on old disks shows `ready`, or keeps selecting devices

**Found by** an independent test of the recovery tools.

**Symptom.** If the disks lacked only readings, the region stayed `ready` while nothing was archived. A cut-off cell that knew of its rollback still ran rounds.

**Cause.** Only the control log's conflict was reported, and only the center acted on it.

**Fix.** A conflict of either log is one of the cell, and stops its rounds.

**Cost.** An event in such a cell adds no device. The devices that it already has keep their commands until it is cancelled or ends.

**Tests.** `ArchivedChangesTest.reportsAConflictOfTheReadingsLog` and `RoundSchedulerTest.cellOnOldDisksSelectsNoDevice`.
