# `backup restore` takes any archive for newer, and any empty directory for a lost one

**Found by** an independent test of the recovery tools.

**Symptom.** After an outage of the archive, the restore dropped the backup's exemptions, and exempt homes were curtailed. A failed restore could not be repeated. With the archive not mounted, it returned to the backup, and the nodes' garbage collection then deleted the newer state.

**Cause.** The choice was whether any log had a record.

**Fix.** `ArchiveOrder` compares each log by the positions in the backup's snapshot and by time; see [the design](../histories-and-locations.md). A generation from a backup has its own writer name, which a repetition looks past and `archive restore` refuses while it is incomplete. A node that finds an earlier history starts a new origin, before which nothing is deleted.

**Cost.** A restore into an empty location needs `--ignore-archive`. Each backup file is read once more.

**Tests.** `RestoreSourceEndToEndTest`, and `ArchiverTest.ordersTheArchiveAndASnapshot` and `generationThatWasStartedElsewhereDeletesNoEarlierObject`.
