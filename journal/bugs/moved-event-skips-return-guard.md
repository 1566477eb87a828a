# An amend to another region skipped the confirmation of return limits

**Found by** a review of the fixes.

**How it showed.** An event of one region was moved or widened to another, where its return exceeded a limit. It needed no `confirm`.

**Cause.** The test for a wider scope ignored the named regions.

**Fix.** Every new scope passes the guard unless the proposer has found it narrower, as for the approval threshold. Such an amend waits for the regions' plans.

**Test.** `AmendGuardTest.guardsTheReturnOfAnEventThatMovesOrWidensToAnotherRegion`.
