# Readings were still throttled if only some fsyncs were slow

**Found by** an independent test of the core, which delayed half of the voters' fsyncs by 4 s. It was a regression of the [admission limit](../readings-backpressure.md) that [the earlier fix](slow-fsync-throttles-readings.md) had left, and in no release.

**How it showed.** Of 2,000 backlogs of 48 h, 1,705 had drained after 134 s. 44df8a5a drained all in 31 s. Each figure is one run on a loaded machine.

**Cause.** The least of eight latencies stood for the disk's. One fast commit reset the threshold to 3 s, and each slow one then halved the limit and deferred uploads.

**Fix.** `AdmissionLimit` asks whether fewer bytes would have shortened a commit. If a later commit's throughput would have carried eight nodes' queues in less time, the latency counts as fixed, and the threshold follows it.
A fast commit is now evidence that the slow ones were not congestion. The same run drains all in 62 s.

**What failed.** These are peak datagram rates over the idle rate in `ReadingsStallTest`, by the log's remaining capacity. The test allows 1.6. Every variant but the first drains the backlogs.

| A latency is fixed if a later commit has | 5% | 10% | 20% |
|---|---|---|---|
| (the earlier rule) | 1.59 | 1.88 | 1.44 |
| Half the latency and twice the throughput | 1.97 | | |
| The same, unless one of the last eight appends failed | 1.59 | 3.30 | 2.50 |
| The same, with ten times the throughput | 1.59 | 2.57 | 3.12 |
| The same, with the throughput for 8, 16 or 32 times this node's queue | | 2.59, 1.93, 1.80 | 1.80, 1.80, 3.30 |
| **The throughput for 8 times this node's queue, of at least 4 KiB** | 1.59 | 1.88 | 1.44 |

The wrong guess was that a node's own bytes measure the queue. A node that has backed off holds almost nothing, and waits for the others' entries.
At 10% the rate exceeds the test's bound under either rule.

**Cost.** The first slow commit still looks like a stall. The uploads that it defers, 537 in that run, wait for their keepalives, which probably explains the distance to 44df8a5a.
After a slow and then a fast commit, a real stall is noticed after up to 15 s instead of 3, for the next eight commits.

**Tests.** `ReadingsStallTest.drainsBacklogsWhileOnlySomeFsyncsAreSlow`, and the case of 20% in `returnsToTheIdleRateWithinAMinute`.
