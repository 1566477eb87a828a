# A reused idempotency key ran another result request, import or correction

**Found by** an independent test of results, from reading. An existing test even required the second correction to apply.

**Cause.** `AuditService.recordRequest` appended the hash of the arguments to the key, so another body was another key.

**Fix.** These requests use the key itself, and get status 422 like all others. Keys of 0.2.0 are still recognized. A file's arguments no longer include its readings by region, because a move between
two attempts would have made the same file another request. They now include its time zone, date format and region.

An independent test of the clients also found that a repeated correction reported its rows as counted after a later one had replaced them. They are now `repeated`, and the command prints its key.

**Tests.** `ReadingsCommandTest.auditsARepeatedCorrectionOnceAndRefusesAnotherFileUnderItsKey` and `correctionReplacesWhatImportCannotAndIsAudited`; `ReplicaVersionLogTest.refusesAnotherChangeUnderTheSameKey`.
