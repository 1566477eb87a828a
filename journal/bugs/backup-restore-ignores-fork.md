# After an earlier restore, `backup restore` discarded the backup's changes

**Found by** an independent test of the operator's tools.

**Symptom.** A backup from an outage of the archive had an exemption. The operator first ran `archive restore`, saw that it was missing, and then ran `backup restore`. That said that the archive had everything, and exempt devices were curtailed.
In a second form, the archive ended with an unused return to a backup. The command compared the history before that record, and then replayed the record.

**Cause.** `ArchiveOrder` took a higher index and a later time for descent. A restore reuses the indexes above what it retains.

**Fix.** Invariant: an archive has a snapshot's changes only if its history has the snapshot's restores, and each later restore retained the snapshot's last entry.
Each restore appends a `RestorePoint` to its source's list. The list is in every head and in every replica's snapshot, so it reaches backups and new locations, and needs no clock.
The comparison looks past a final record only if that is of the same backup, and a replay of such a record names the loss.

**Rejected.** Searching the archive for the restore's record, which garbage collection deletes. `retained_prefixes` exist only in control logs, and do not say whether a backup precedes them.

**What remains.** A restore by 44df8a5a records no point. Neither does a site that runs on old disks, so its backup is still ordered by index and time.

**Cost.** One new field in the head and in `archive-position`, of about 20 bytes per restore.

**Tests.** `ArchiverTest.ordersARestoredArchiveByTheEntriesThatTheRestoreRetained` and `ordersASnapshotThatFollowsARestoreWithinItsOwnHistory`; `RestoreSourceEndToEndTest.refusesAnArchiveThatAnEarlierRestoreContinuedWithoutTheBackupsChanges` and `comparesABackupWithTheEarlierReturnThatEndsTheArchive`.
