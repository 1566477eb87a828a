# A restore of the center dropped a revocation that a cell already had

**Found by** a review of the early copies of revocations against the restore.

**Symptom.** A cell had applied a revocation ahead of its backlog. After a restore of the center, the token worked again everywhere else.

**Cause.** The restore took revocations only from cells whose sequence was ahead of the backup, and an early copy leaves the sequence as it is.

**Fix.** It takes them from every cell, since a revocation is final.

**Cost.** None.

**Test.** `SiteLossTest.recoversARevocationOfWhichACellHasOnlyTheEarlyCopy`.
