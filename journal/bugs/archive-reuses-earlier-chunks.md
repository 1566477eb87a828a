# A new generation depends on unchecked chunks, and a restart can lose the archive's end

**Found by** a reading of the code by an independent test of the recovery tools.

**Symptom.** A generation from a backup shared chunks with the objects that the operator may delete, and one from a fallback could share the damaged chunk. After a restart early in a long outage, no voter might know the archive's last entry, so that none archived again.

**Cause.** The restore's upload reused chunks by name. A replica remembered 50,000 positions, but replays up to 100,000 entries.

**Fix.** A restore reuses only chunks that it has read. The limit on positions starts once the replica has caught up.

**Cost.** A backup's restore uploads everything. Up to three times as many positions are in memory during an outage.

**Tests.** `ArchiverTest.generationFromABackupNeedsNoEarlierObject` and `findsTheArchivesEndAmongMoreReplayedEntriesThanARunningReplicaRemembers`.
