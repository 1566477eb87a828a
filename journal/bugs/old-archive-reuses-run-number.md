# A center from an old copy of its archive repeats a payment run

**Found by** a reading of the code.

**Symptom.** The next run had a lost run's number and amounts, and needed no reconciliation.

**Cause.** Only a later registry change showed a restore that the archive was incomplete. Payments never reached a region.

**Fix.** Once the start or approval of a run is archived, every cell gets a copy of its decision. A restore that finds such a copy without the decision treats the runs as lost.

**Cost.** Starting or approving a run waits up to 400 ms for the first cell.

**Tests.** `RestoredLedgerTest`, and `SiteLossTest.reusesNoPaymentRunNumberAfterARestoreFromAnOldCopyOfTheArchive`.

**What was rejected.** An item in the outbox would wait for the archive ahead of exemptions, and make the restore refuse. A reconciliation after every restore would break the released procedure for an ordinary loss.

[A later fix](restore-without-witness-pays-twice.md) covers a restore that no region survives, and an approval that reaches none.
