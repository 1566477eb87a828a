# A second restore of the center dropped undelivered exemptions

**Found by** an independent test of the operator's tools, from an earlier test's untried lead.

The newest backup held a medical list that was pending for north. The center was restored from an older backup, and then from the newest. It listed the 20
exemptions with no pending region, north had none, and the next event curtailed 7 of those devices.

**Cause.** The recovery discards the outbox of a cell whose sequence is above the backup's, as already applied. A restore draws its sequences from the clock, so
after the first restore every cell is above every backup.

**Fix.** A sequence cannot tell the two cases apart. So the recovery sends the discarded exemptions, removals and token revocations again, which a cell that
has them ignores. An exemption goes out as the center holds it after the merge, and not at all if a cell has removed it. Other discarded changes stay
discarded: the center takes devices and programs from the cell, so the two agree.

**Test.** `RestoreTest.deliversThePendingChangesOfABackupAfterTheRestoreOfAnOlderOne`.
