# An approver started more than the dialog showed

**Found by** an independent test of the console.

**How it showed.** Of two requests of 0.7 MW, the second still showed a total of 0.7 MW after the first was approved, and 1.4 MW ran. A held amend replaced a later reduction. The dialog said "Whole fleet" for a program, and cut lists of feeders.

**Cause.** The total was stored once, and an approval applied the request without any check.

**Fix.** The list computes the total from the present events. An approval carries the total that was shown, by default that of the request, and the state machine refuses a higher one; the dialog then shows the new one. An amend of the event withdraws
its held amends. Comparing revisions was rejected, because the rebalancer raises them too. The dialog names every filter, the present target, the hard end and the expiry.

The capacity and the homes came with [the dialog's preview](console-reviews-differ-from-events.md).

**Cost.** A program that approves must pass `total_mw` if the total has risen. A held request stores its proposed event.

**Tests.** `ApprovalTest.refusesAnApprovalOfAHigherTotalThanWasShown` and `withdrawsAnAmendOfAnEventThatHasChanged`.
