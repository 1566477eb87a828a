# A backup lacked readings that were forwarded while it ran

**Found by** an independent test of the operator's tools.

**Symptom.** South forwarded acknowledged readings after north's snapshot and before its own. The restored result had 0 Wh for a true 184.

**Cause.** Regions are read one after another, and a region deletes a batch once its destination has it.

**Fix.** The backup compares each outbox's oldest batches before and after it reads the regions, and reads them again if a batch from before
its start has left. Later batches do not count, so steady forwarding causes no repetition. No fixed order of regions works when two forward
to each other.

**Cost.** Up to five passes, after which the backup fails.

**Test.** `BackupWriterTest.readsTheRegionsAgainIfOneForwardedEarlierReadingsMeanwhile`.
