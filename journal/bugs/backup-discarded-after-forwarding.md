# A long forwarding backlog discarded the whole backup

**Found by** a review of the backup's earlier fix.

**Symptom.** If a region forwarded earlier readings during each of five passes, `backup create` wrote no `backup.json`, so not even the center could be restored from it.

**Cause.** The last pass threw before the manifest was written.

**Fix.** The manifest is written first. The command still exits with 1, and says which readings the backup may lack.

**Cost.** None.

**Test.** `BackupWriterTest.keepsTheBackupIfEarlierReadingsAreForwardedDuringEveryPass`.
