# A reconciliation did not list a corrected event that a lost run had booked first

**Found by** an independent test of the operator's tools.

**How it showed.** A lost run paid $8 for an event of the backup and $8 for a lost one. The first was then corrected to $11. With `--overpayments keep`, homes ended at $16 for a due $19, and none was listed.

**Cause.** The bounds took a first booking as billed at its present amount.

**Fix.** The amount cannot be fixed: a billed $16 is also $11 and a lost event of $5, with equal files. If the billed sum differs from what the run books, the bounds now allow any billed amount for its first bookings, and the payee is listed. That also covers a first result after the lost runs.

**Cost.** Each payee with a lost event and a first booking is listed, also without a correction. One whose sums happen to be equal is not.

**Tests.** `BillingDifferenceTest.listsAPayeeWhoseFirstBookingMayHaveBeenBilledAtAnotherAmount`. `listsEachPayeeWhoseAmountDependsOnWhetherACorrectionWasBilled` now expects its uncorrected payee too, whose files are those of this case.
