# A reconciliation takes back the pay for a lost event

**Found by** an independent test of the fix.

**Symptom.** A $5 event was billed and then lost by a restore, and another ran before the first payment run. With `--overpayments keep`, each home got $5 instead of $10.

**Cause.** `BillingDifference` compared sums per payee, so the later event counted as the explanation of the billed amount.

**Fix.** An event that starts after the restore explains no billed amount. The restore's time is that of the ledger's first run after the lost ones. A season's credit still explains one, because it is owed once.

**Cost.** The command lists the events.

**Test.** `BillingDifferenceTest.explainsNoBilledAmountByAnEventAfterTheRestore`.

**What remains.** Exports have no amount per event. An amount for an event before the restore that no lost run had paid can still hide an overpayment.
