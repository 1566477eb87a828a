# A pending cancel said that a region which had it still followed the schedule

**Found by** a review of the fixes.

**How it showed.** A region had applied a cancel, and waited for a silent connector process. The answer told the operator to cancel there too.

**Cause.** The center took every pending region for one that the cancel had not reached.

**Fix.** It asks each pending region that is not known to be cut off for its running events, which can add one call's timeout to a pending answer.

**Test.** `ReconciliationTest.saysOfAReachableRegionThatRunsNoCancelledEventThatItOnlyHasToConfirm`.
