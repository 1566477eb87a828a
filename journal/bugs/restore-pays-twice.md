# A restore books approved payments again

**Found by** a review of the documents, and a reading of the code by an independent test of the recovery tools.

**Symptom.** After a return to a backup, the next run had the number and the `payment_id`s of a lost one, and booked its amounts again.

**Cause.** The ledger is the only record of approvals, and run numbers continued from it.

**Fix.** Such a restore adds an empty run whose number is the time in seconds. The next approval must state what billing has received. `payment reconcile` subtracts the lost runs' exports per account, home and program, and the server then refuses that run's own export.

**Cost.** One more step after a backup's restore, also if no run was lost. The command holds one amount per payee in memory. Two fields in `RunRecord`, and one in `PaymentRequest`.

**Tests.** `RestoreSourceEndToEndTest.trustsNoEmptyLocationAndRepeatsAnInterruptedRestore`, and `BillingDifferenceTest`.

**What failed.** Booking the exports in the ledger was rejected. They have no amount per event, so the next run would take back the pay for every lost event unasked. A restore from an old copy of the center's archive is still not recognized, unless a region has a later registry change.
