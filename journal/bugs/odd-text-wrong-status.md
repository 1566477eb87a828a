# Odd text gets a wrong status

**Found by** an independent test of bad input.

| Symptom | Cause | Fix |
|---|---|---|
| A region answered 422 for a cancel or exemption that took effect, if its reason ended in half a surrogate pair | The log stores that as `?`, so the request differed from its own record | The two are compared in their encoded form |
| One opt-out that was too large for a log entry made other clients' opt-outs fail with 500 | Every failure of a batch also failed all waiting requests | Only the lack of a quorum does |
| A medical list with the end `+999999999-12-31` got 500 | The following day does not exist | Such an end counts as none, like every far-future one |

**Cost.** None measured.

**Tests.** `RegionControlTest`, `RequestBatcherTest` and `ProtectiveImportTest`.
