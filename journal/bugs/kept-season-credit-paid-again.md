# A season credit that a reconciliation kept was paid again

**Found by** an independent test of recovery.

**How it showed.** A lost run had paid a home $26 for a lost event, of which $25 was the season's credit. After `payment reconcile --overpayments keep`, the home's next event paid the $25 again.

**Cause.** Only the command knew the kept amounts, so the ledger saw the next event as the season's first.

**Fix.** Before the approval, the command sends them to the center. A home's first event earns the season's credit, so an overpayment of at least that credit includes it if the ledger has none for the home. The run books it with an amount of 0, and later runs neither pay it nor take it back.

**Cost.** A route, and one item per season. If the command is interrupted between this step and the approval, the operator must start another run.

**What remains.** If the season or its rate changed between the backup's last event or run and `--billed-to`, the same export can mean either season. A billed $26 is then the old season's credit, and the new one is still due, or the new one's, and it is not. No rule is right for both, so nothing is booked, and the home may be paid twice.

**Tests.** `KeptSeasonCreditsTest` and `BillingDifferenceTest.writesOnlyTheOverpaymentsThatAreKept`.
