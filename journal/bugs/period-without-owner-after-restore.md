# A restored center left a period in which no region owned a device's readings

**Found by** the deterministic simulation: 7 of 6,000 seeds at 091f13dc, such as 1002153.

**How it showed.** A device left a region, by a removal or a move. That cell was lost and replaced, and then the center was restored. The device's next ownership began at the restore.
Its acknowledged readings between the release and the restore were stored, but belonged to no region, so no result could use them.

**Cause.** The replaced cell knew when its ownership had ended, but had no transfer record. `CenterRecovery` then made one with the present time.

**Fix.** That record has the latest end of an ownership in any cell. If a cell is lost or awaits its rebuild, it keeps the present time: that cell may have owned, and paid for, the period.

**Cost.** None. The recovery runs before the new log starts, so no entry replays differently.

**Test.** `SiteLossTest.leavesNoPeriodWithoutAnOwnerAfterARebuildAndARestoreOfTheCenter`. All seven seeds pass with the fix.
