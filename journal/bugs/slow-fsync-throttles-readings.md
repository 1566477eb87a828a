# A disk with slow fsyncs throttled readings to a few kB/s

**Found by** an independent test of overload, which delayed each fsync of three voters' readings logs. It was a regression of the [admission limit](../readings-backpressure.md), and in no release.

**How it showed.** No reading was lost. Each figure is one run on real processes.

| Load | Without the limit | With it | Fixed |
|---|---|---|---|
| 2,000 backlogs of 48 h, fsync +2 s | all in 18 s | 501 after 124 s | all in 14 s |
| The same, fsync +1.2 s | all in 18 s | 833 after 125 s | all in 8 s |
| 12,000 devices with 10 s readings, +2 s: acknowledged in 130 s | 169,076 | 61,029 | 139,711 |

**Causes.** `AdmissionLimit` took every commit over 3 s for congestion, also if fewer bytes would not have shortened it.
`UploadBatcher` deferred a repeated backlog chunk while the log was slow. The device then ignored the original's acknowledgement, and needed new credit.

**Fix.** A commit is overdue after three times the least latency of the last eight, within 3 to 15 s. A failed append counts as a latency of 0.
A repeated backlog chunk always shares the original's commit.

**What failed.** These are peak datagrams per second in `ReadingsStallTest` at 5% of the log's capacity, which allows 285.

| Variant | Peak |
|---|---|
| 3 s plus twice the least of 4 latencies; every repetition shares the commit | 622 |
| The same, but a repetition of current readings is still deferred | 425 |
| The same, and a failure resets the least latency | 338 |
| Three times the least of 4, 5 or 6 latencies | 342, 284, 289 |
| **Three times the least of 8** | 283 |

**Cost.** When a fast disk becomes slow, a node defers uploads until it has seen eight slow commits and its limit has grown again: about a minute in the third run, and none afterwards.
A fixed latency above 15 s still counts as congestion.

**Tests.** `ReadingsStallTest.drainsBacklogsWhileLatencyIsIndependentOfLoad` and `UploadTest.acknowledgesARepeatedBacklogChunkWhenASlowLogCommitsIt`.
