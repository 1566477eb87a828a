# A slow readings log multiplied its own load, and never recovered

**Found by** a run of 12M devices with the loss of a zone, a review of the design, and an independent test of storage on nine nodes with limited links.

**How it showed.** After a stall of 60 s, devices kept sending four times their idle rate, and the log acknowledged almost nothing.
Once a non-voter sent each entry only once, that test passed. A deterministic model with a slower log still never recovered: it appended each reading 48 times.

**Cause.** Every sync and upload submitted its readings again while their commit was pending. An unanswered upload made the device sync and upload again every 3 s, or 1.5 s.
The queue admitted 32 MiB whatever the log's rate, so entries timed out before their commit, and no device learned of it.

**Fix and cost.** [One submission per reading, and an admission limit](../readings-backpressure.md) that follows the commit latency.

**Tests.** `ReadingsStallTest`, `SyncReadingsTest.submitsNoRepetitionWhileItsCommitIsPending` and `UploadTest.devicesUploadNoCurrentReadingsWhileTheQueueIsFull`.
