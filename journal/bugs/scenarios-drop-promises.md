# Scenarios dropped promises, and limits were loosened after failures

**Found by** an independent review of the documents and their history.

| Finding | Now |
|---|---|
| `control-path` no longer claimed P4; `long-cut-off` not P10; `racing-faults`, `stale-nodes` and `random-faults` neither P9 nor P10 | All claim them, so a run without a case fails. `random-faults` ends with a partition and a refused event, because its drawn faults need not cut off a region. |
| `request_results` ignored `retry_until_s`, which was then removed from `stale-nodes` | The runner repeats the request, and the key is back |
| Two socket tests were skipped unless the Linux sockets were the default, so also if a defect selected the fallback | They run on Linux, and assert the provider |
| A device gets 80 s instead of 40 s to open a session with a third node | Unchanged. It is a [specified change](../retry-collapse.md#the-price), and the test also asserts that there is no session at 40 s. |
| The opt-outs in a test of rebalancing rose from 55% to 65%, and another test changed its measure | Both cases have run since 533065ed, with tighter limits. The limit of 3% on the shed still holds only for some seeds. |
| Property tests have fixed seeds, and two tests are skipped without IPv6 | Unchanged |

**Test.** `ScenarioFilesTest.claimsEveryPromiseThatTheGuaranteesListForAScenario`, which was an expected failure.

**Runs** with the stricter checkers, on four shared cores, all without a violation: `moved-while-offline`; `stale-nodes` with 4,000 devices, which had 8 cases of P9 and 2 of P10;
`random-faults` with 3,000 devices in two regions.

Later runs of 3f2db61b, on a heavily loaded machine:

| Scenario | Size | Result |
|---|---|---|
| `control-path` | 1,000 devices, one region of three voters | No violation, and every claim tested |
| `long-cut-off` | 600 devices | No violation. P10 had its case, but P6 had none, so the run exited with 1: all 12 exempted devices confirmed before the acknowledgement, and were sent nothing later. Its own size of 20,000 was not run |
| `racing-faults` | | Not run: its 15 nodes need more processors than were free |
