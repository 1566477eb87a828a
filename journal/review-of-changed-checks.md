# Review of the checks that changed since 0.2.0

A test that is wrong may be replaced only by one as strict, and no checker may gain an exception that excuses a failure. This review covers f594c82f to 3f2db61b.
Its author wrote none of those changes.

## Promises

| Change in `guarantees.md` | Verdict |
|---|---|
| P4: contact can take minutes on a lossy link | No fix is possible for arbitrary loss, and 0.2.0 listed the limit in its README. But the text said "most packets", and [the measurement](bugs/no-cancel-on-lossy-link.md) had 25%. It now gives the measured link and time. |
| P4: the acknowledgement can wait 2.1 s | A cost of [a fix](bugs/slow-barriers-stop-curtailments.md). The same cost was missing from P6, and is now there. |
| P5: exemptions outlast an unconfirmed time | Stronger. It only prolongs a protection. |
| P6: as long as a site that has the restriction survives | Not weaker in effect. `backup.md` and "After a lost site" said so before, and no copy is left to recover. The promise now also covers imports into an exempt home. |
| P7: `evidence_retention_days` | Not weaker. The setting existed, and is off by default. |
| P10: an emergency may include a busy region by its status | Not weaker. `api.md` said so before, and the region has still just answered. Refusals now also survive a restore. |
| After a lost site: a restored cell cancels its share of unfinished events | Copied from `backup.md` of 0.2.0. It is outside the fault model, and a choice: the cell could ask the center instead. One loss of P4 and one of past events are gone from the table. |

## Models and checkers

| Class | Verdict |
|---|---|
| `FinalStateRecorder` | **Weakened, and restored.** The owner check trusted the product's marker for a former region. It now ignores the marker if the device's own reading has a status and no curtailed second. With a region that marks every reading within a lease, seed 2 fails. |
| `FinalStateRecorder` in af47cecc | It also accepts the new region for the interval of a move, if that region selected the device within it. That is the [changed rule](bugs/interval-of-move-unpaid.md), computed anew from the rounds. It does not check that the former region has ceded the interval; `ResultModel` checks that a curtailed interval counts exactly once. |
| `EventModel` | Stricter. The lost periods are gone, a cancel excuses only an earlier end, and a cancel at the center covers replacements. |
| `ExemptionModel` | Stricter for all earlier requests. For the new medical lists it checks that coverage is present, but not that a removal ends it, because a list's imports can create several exemptions. |
| `ReadingModel` | Stricter. Only readings that were acknowledged up to 40 s after a rebuild may be lost; that is the longest delay of a link. |
| `ResultModel` | Stricter. The rule for lost versions limits a check that is new. It restates "the center's version stays the newest" of `backup.md`, and applies only if the replacement does not list the version. |
| `IntervalClaims` | Stricter than "any device of two events may lack all readings". **One loss, restored:** a treated row without any round could start late. The exclusion of a postponement's pause is new, and documented. |
| `ReadingCountChecker` | Stricter. Only for a history of 0.2.0, a late device's upper limit is now the whole window. |
| `FaultTimeline`, `RunFacts` | Stricter. We found no period that is an outage now and was none before. |
| `CancelDeliveryChecker`, `ExemptionChecker` | Stricter. **One loss, restored:** a release that was not yet due counted as a case, so a claimed promise could pass untested. |
| `ResultVersionChecker` | Stricter. |

## Tests

| Test | Verdict |
|---|---|
| `ControlGroupTest` | **Weakened, and it hid [a bug](bugs/sum-shrinks-missing-error.md).** The limit on a sum of regions is exact again. |
| `FieldControlTest` | **Four inputs had been dropped,** and run again; see below. |
| `FreshnessTest` | Sound. It commits the long window itself, and `ControlLogTest` shows that late barriers cause that entry. An exemption's wait was untested: `ControlLogTest.acknowledgesExemptionOnlyAfterLongSendWindow`. |
| `CommitAnnouncementTest` | As strict. Only a leader with followers has senders to wake. |
| `ResultParticipantsTest` | **One input had been dropped:** a single upload of 30 minutes without a status. It runs again, and is credited to minute 16, not 17. The device was silent from minute 0, so no lease reaches either. |
| `TestCenter` | No assertion changed. A failover drops the stopped node's gauge, as a new process does. |
| `ReadingForwardingTest` | Stricter. The assumed size of an outbox became an upload at its threshold, a bound on its size, a restart and a delivery. |
| `WrongClockEndToEndTest` | Stricter. It had required a bug, and now asserts both the survival and the end of the exemption. |
| `SoleVoterReplacementTest` | It ignored every halt of both nodes. It now asserts that the successor asks for none. |
| `RecoveryRecordsTest` | As strict. A replacement gives the uneven shares that a removed field gave. |

With their original assertions, the four inputs of `FieldControlTest` show these costs of [the fix for dead meters](bugs/dead-meters-without-history.md). None is a wrong answer.

| Input, without history | Now |
|---|---|
| Half of the meters dead from the start | No alarm `dead_meters`, since those thermostats are not selected |
| All meters dead from the start | The limit on the shed holds. The alarm is `off_target` instead of `no_reported_load` |
| A change of leader | The same round, but for `unobserved_watts`, which differs by 0.6% |
| The live interval on the `field` fleet | It covers the truth. After 8 minutes its margin is 36% of the shed, against under 15% with history |

## Changes from 3f2db61b to b4e6291a

Another reader, who wrote none of them, checked these. Verdicts are by reading, unless they name a run.

| Check | Verdict |
|---|---|
| `route_limits.py` | **Its hardest input had been dropped:** a load on new connections from the cancels' own address. `--handshake-burst` runs it again, and fails: 5.65 s for a cancel on a new connection, on one route and loaded cores. That is a known issue. The default run is stricter otherwise, with the same limit of 5 s. Routes that answer 400, 404 or 409 do not load their handlers. |
| `ReconciliationTest`, the slow cancel | Sound. It waits 60 s instead of 5 s, which was no limit of the product, and now requires the first request to be acknowledged. With the delivery's old timeout, it fails. |
| `SnapshotTest` | As strict. It only waits until the snapshot that it corrupts is the current one. |
| `FieldControlTest` | Stricter than 3f2db61b, all of whose inputs remain. **The four restored inputs are weaker than in 0.2.0:** they assert the costs in the table above, such as a margin below 40%. Only status views read `unobserved_watts`, so its tolerance hides no decision. |
| `ResultParticipantsTest` | Stricter. The former expected failure keeps its assertion, and takes its record from a real source. The restored upload asserts every credited minute. |
| `ReadingForwardingTest` | Stricter. It had required that a correction without effect is accepted, and now requires the refusal. |
| `FinalStateRecorder` | The check of the marker is stricter. The takeover is looser than the rule, since it also accepts a claimed interval. `ResultModel` requires that reading in the source's result, and `forwardsTheIntervalOfAMoveInWhichBothRegionsCurtail` tests it. |
| `ProgramLimitTest`, `TimeResetTest` | The assertions are unchanged, but **both had lost their input without a confirmation.** It runs again in a test each, with the lease that now precedes such a rest. |
| `ProgramUsagePropertyTest` | The first property keeps its seed, draws and checks. The second only adds. It checks no charges, and the two cases that it omits are expected failures of `OfflineUsageTest`. |
| `CatchUpTest` | The test of an unknown device is as strict for the changed answer. `deniesNoDeviceDuringARebuild` also passed without any answer, and now requires 5.03. Both fail if the node answers 4.04. |

The same reader then [changed `ReadingModel` and `FinalStateRecorder`](bugs/simulation-rejects-legal-readings.md). Those two changes have had no second reader.

## Injected bugs on real processes

We compiled the same bugs into f594c82f and into 3f2db61b, and ran one scenario on each: 500 devices, one voter per site, three events, a cancel, an exemption and an amend.

| Bug | Violations by the check of f594c82f | Now |
|---|---:|---:|
| A curtailed agent ignores every release | P4 0, P6 0 | P4 20, P6 7 |
| After an amend, expiries are 20 s late | P5 0 | P5 107, after [a fix of the runner](bugs/history-lacks-requested-end.md); 0 before it |
| Controls exclude their first three intervals | P7 50, all in treated rows that lost their baseline | P7 1,166, with the controls' rows |
| A region's first version is 1,000,001 | P8 0 | P8 2 |
| Rounds ignore the substation | Scope 0 | Scope 67 |
| Rounds need a new revision; a cut-off region has three of five voters | Not run | P9 1, in an earlier run on starved processors |
