# A restored center forgot the deferred part of a share

**Found by** an independent check of clients' records. It was a regression of [partial grants](rebalancer-waits-for-unrelated-region.md).

**How it showed.** An event's scope was narrowed to one of three regions while another was cut off and the archive was read-only. The remaining region got 20 of 30 devices. After a restore of the center it stayed at 20, with nothing pending.

**Cause.** The restore took a share from the cell that had a newer revision, but a cell holds only the granted part. The rebalancer and amends keep the sum of the shares, so the loss lasted.
A lost rebalance that had reached one of its two regions changed the sum too, in either direction.

**Fix.** A restore keeps the sum of the shares. It first defers the rest of a deferred share again, as far as the sum lacks it. The regions without the newest revision then take any other difference in proportion, and the rebalancer corrects their split.

**Cost.** None in normal operation. The second step is skipped if a share is closed or a lost amend changed the regions in scope, since either can explain a difference. A lost rebalance can then still change the sum.

**Tests.** `RecoveredSharesTest`.
