# One paused or corrupt node stopped a region's backup

**Found by** independent tests of the operator's procedures and tools.

**Symptom.** `backup create` had not returned after 120 s when its node paused, and failed every time when the first voter had one flipped
bit. Two voters were healthy.

**Cause.** The timeout of one hour applied to a silent node too, and status 500 caused no failover.

**Fix.** `SnapshotDownloader` tries the voters in turn, after any failure of a node or of the transfer. While it waits, it probes the node
on a second connection, and moves on after two failed probes. A shorter timeout would have failed large snapshots. `backup restore --site
center` uses it too.

**Cost.** A paused node delays each log by about 25 s, by the settings.

**Test.** `BackupWriterTest.readsAnotherVoterIfOneFailsOrStopsAnswering`.
