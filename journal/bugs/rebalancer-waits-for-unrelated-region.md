# The rebalancer waited for a cut-off region that had no part in the move

**Found by** an independent test of recovery and approvals.

**How it showed.** South was cut off and left the scope, and a higher target was approved. East then lost capacity and confirmed its lower share, but north never got it: a shortfall of a third of the target until south healed. A region that was cut off just before its own decrease also stopped all rebalancing of that event.

**Cause.** [Deferred increases](../approval-bound.md#a-scope-that-moves-shares) waited for every unconfirmed decrease, also for one whose increase an approval had granted. The rebalancer skipped each event with a deferred increase.

**Fix.** A decrease counts only while an increase is deferred. The rebalancer reviews such events too, and each delivery grants the deferred increases, less what the unconfirmed regions may still hold. That amount comes from the replaced values that the event already stores.

**Cost.** One more revision for each partial grant. A region's refusal of its decrease [discarded all](refused-decrease-discards-increases.md) that was deferred at that time.

**Tests.** `ApprovalThresholdPropertyTest.rebalancesWithoutWaitingForADecreaseThatNoIncreaseDependsOn` and `rebalancesBetweenOtherRegionsWhileADecreaseIsUnconfirmed`. The property test now also moves shares while an increase is deferred, and 600 seeds pass.
