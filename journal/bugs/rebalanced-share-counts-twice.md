# A rebalanced share exceeded the approval threshold

**Found by** a review of the threshold, and reproduced by its property test.

**How it showed.** A region answered the rebalancer, and was cut off before its lower share arrived. Another took that share over, and both shed it. 21 of 200 seeds exceeded the threshold.

**Cause.** A rebalance kept no record of the shares that it replaced, so the bound omitted them, and nothing delayed the increase.

**Fix.** The proposer logs the threshold. The entry then stores the replaced shares as an amend does, and [defers the increases](../approval-bound.md#a-scope-that-moves-shares) above the threshold.
If the region that loses a share has cancelled the event, the increases are discarded. They had stayed deferred for good, which turned the rebalancer off for that event.

**Cost.** Only with a threshold: a moved share counts in both regions for 12 minutes and the restore window, and above the threshold a move takes one more delivery.

**Tests.** `ApprovalThresholdPropertyTest.curtailsAtMostTheThresholdWhileSharesAreRebalanced`, of which 1,500 seeds pass, and `redistributesNoShareThatARegionCancelledBeforeItsDecrease`. `AmendGuardTest` covers the proposer.
