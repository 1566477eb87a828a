# A reconciliation drops a correction that no lost run billed

**Found by** an independent test of recovery, after [the previous fix](reconcile-misreads-billed-amounts.md).

**Symptom.** With `--overpayments keep`:

1. A credit was corrected from $8 to $5 after the last lost run. Homes that were in no lost export stayed at $8, and those with a lost event ended at $16, not $13.
2. A lost run had renamed a season and paid $5 for a lost event. Homes ended at $30, not $35.
3. The last lost run had an earlier `--to` than the one before it. With the documented `--billed-to`, an event was paid twice.

**Cause.** In the first case, a billed sum of 0 less a booking of -$3 counted as an overpayment. `BillingDifferenceTest` had that case, and the previous fix moved its line to another event.
In the second, no present rate named the former season, so its reversal counted as unbilled. In the third, the option's definition was wrong.

**Fix.** A payee without a row in a lost export has no overpayment. A line that adjusts a season's earlier booking is never unbilled; for an event, its start still decides. `--billed-to` is the latest `--to` of any lost run.

**What remains.** A billed $8 and a correction of -$3 are either a lost event of $8 and an unbilled correction, or one of $11 and a billed correction. The files and the ledger are the same, and -$3 or $0 is due, so no rule is right for both.
An export also omits a payee whose lines sum to 0. The command therefore computes the payment's bounds over all subsets of the adjustments, and lists each payee whose bounds differ. First bookings [came later](reconcile-omits-corrected-first-booking.md).

**Cost.** The list also has payees whose amount is right, such as all with an upward correction that a lost run billed.

**Tests.** In `BillingDifferenceTest`: `subtractsEachPaymentOfALostRunOnce`, `comparesTheReversalOfARenamedSeasonWithTheBilledAmount` and `listsEachPayeeWhoseAmountDependsOnWhetherACorrectionWasBilled`. `deductsAnUnbilledCorrectionFromAPayeeWithALostEvent` is expected to fail.
