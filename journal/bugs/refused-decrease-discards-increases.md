# A region's refusal of its decrease discarded the increases from other regions

**Found by** a review of [another fix](rebalancer-waits-for-unrelated-region.md), and reproduced by a unit test.

**How it showed.** At the approval threshold, west and south each gave 5 MW to north. West had cancelled the event, and refused. South applied its decrease, but north got none of it, so the shortfall was 15 MW instead of 10.

**Cause.** Once only refused decreases were left, every [deferred increase](../approval-bound.md#a-scope-that-moves-shares) was discarded, whichever decrease it came from.

**Fix.** The open shares first get their increases up to the fraction of the target that they had together before the refused revisions. The rest is discarded, so a cancelled share is still not redistributed.
The bound uses only open shares, because an amend of the target does not scale a closed one.

**Cost.** One more revision. While a further region's decrease is unconfirmed, the increases wait for it.

**Test.** `ApprovalThresholdPropertyTest.grantsTheIncreaseOfAConfirmedDecreaseIfAnotherIsRefused`.
