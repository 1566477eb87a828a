# An accepted loss of old readings fails every later backup

**Found by** an independent test of the fix.

**Symptom.** After `archive adopt --accept-data-loss`, `backup create`, `backup verify` and `archive status --verify` exited with 1 until the partition expired.

**Cause.** Nothing recorded which files the operator had given up.

**Fix.** The command writes an object with the suffix `.lost` beside each unreadable file. Backups and verifications only warn of such a file. A repair or the partition's expiry deletes the object.

**Cost.** One new kind of object in the archive. The acceptance holds for one location, and the command reads the old readings twice if some are lost.

**Test.** `OldReadingsArchiveTest`.
