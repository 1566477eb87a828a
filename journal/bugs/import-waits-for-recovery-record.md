# An unchanged import waited for a recovery record

**Found by** an independent test of the recovery records, on real processes.

**Symptom.** After any refusal during a region's outage, an import that changed nothing stalled for 18 s and ended `pending`, while `pending_change_count` was 0.

**Cause.** An import waited for every earlier outbox item of its regions, including recovery records, which have no effect there.

**Fix.** The imports of devices and of exemptions wait for, and count, only items that are changes.

**Cost.** A check of the backlog reads up to the first change instead of the first item. Not timed.

**Test.** `RecoveryRecordsTest.countsNoRecordAsAPendingChange`.
