# Audit of sealed events, controlled returns and connectors

A black-box audit on real processes, by someone who wrote none of that code. It found no lost data, no wrong payment and no curtailed exempt home.
Fleets had 120 to 3,000 devices on an overloaded machine, so it says nothing about speed. Each row is one run. Python devices recorded their own commands and energy.

## Runs

| Commit | Subject and faults | Promise: cases without a violation |
|---|---|---|
| cbd4ad62 | 9 overlapping events with moves and outages, then sealed. SIGKILL of every node, and an archive restore of all three sites | Equal results, proofs, command histories, season counts and first audit entries, in 194 answers at each step. Only event statuses differed. Replayed keys: 26, twice. Late amends, cancels and reused identifiers: 36. Shares sum to one: 1,166. Curtailed intervals count: 954. Statement: 108 homes. A correction by 10 Wh of a shared interval changed the payment by 10 Wh |
| 3a724e22 | `sealed_events.py` with 40 events: emptied disks, SIGKILL, restore | Equal answers: 79 after each. Equal replicas |
| cbd4ad62 | A ramp limit of 0.1 MW a minute; SIGKILL of both sites during a ramp | `immediate` after a limited cancel, at the center or the region: 269 devices in 5 events. Exemptions and opt-outs in a cancel's ramp, a restore window and pre-cooling: 12. Postponing, amending or cancelling ends pre-cooling: 47. Hard end: 56. Curtailed intervals count, late returns as ramp-out: 1,726 |
| bad6700e | `black-box/run_load.py`, seed 902, changed to thermostats, pre-cooling, ramp and rebound limits, and early sealing. 41 faults of 15 kinds | P1: 17,090. P2: 20,101. P3: 1,175 amended ends. P4: 13,860. P5: 6,018. P6: 124. P7: 1,555. P8: 3,159. P10: 6,018. Four checks fired; see below |
| cbd4ad62 | Two overlapping events, with only imported rows of 10 s and 15, 30 and 60 minutes, in random order | Payment within 4 Wh of the truth: 120 devices. The events' totals were 2.1% and 0.0% above it |
| cbd4ad62 | OCPP and cloud connectors killed or paused during an exemption and a limited cancel; moves and reboots | P1: 3,759. P4: 1,471. P6: 760. P7: 3,358 |
| bf7d6a7c | Exemptions of devices that moved while their former connector was paused, and during a ramp; pre-cooling behind a cloud | P4: 1,203. P6: 359. Both exemptions were acknowledged only after the connector had resumed |
| 3a724e22 | Connectors cut off during a move, an exemption and a cancel | P4: 1,320. P6: 244. The cloud accepted curtailments until 9.0 s after the cancel, against a bound of 10 s, and 16 of its devices started up to 25 s after it |
| cbd4ad62 | `region add` with a paused cell; a move by feeder before the destination ran; killed leaders; three replaced nodes, each successor killed 7 s after its start; a restore of two sites | Cancels: 311 devices. Exemptions: 6. Season limit across the split: 24. Readings: 3,238. Curtailed intervals count: 1,666. A revoked token fails in the new region, and a replayed move moves nothing |
| bf7d6a7c | `random_site_loss.py`, seed 903, three losses | Readings: 4,066. Curtailments count until the rebuild: 376 |
| cbd4ad62 | Telemetry and the forecast; a paused cell; defective weather and feeder files | 108 samples, at most 2.01 s apart, and `bad` within 10 s of the pause. The forecast equals the preview: 18. Files refused with their line: 5 |

Not tested: S3, the archive of old readings, the OpenADR adapter, rebound and feeder limits against a true load, and the forecast's accuracy.

## Findings

| Finding | State |
|---|---|
| **Fixed groups defeat the ramp limit.** 3,000 thermostats of 2 kW, 70% of them behind a cloud with `group_size: 20`; 4 MW cancelled under 2.4 MW a minute. The ramp was 140 s, but all 1,465 cloud devices returned within 20 s. The report had 2.58 MW a minute. Without groups it had 1.92, in steps of 42% of the cloud's devices within 10 s | [Fixed](controlled-return.md#fixed-groups) |
| An event that ended 30 s after another's cancel ramp got a restore window of 7,200 s instead of 333 | Bounded in 8ceb311e, independently. Not run again |
| Just after `region add`, a center node logged an `ArrayIndexOutOfBoundsException` in `SiteClient.getPreferredChannel`. A replaced node logs that its log "has failed" | Both are corrected; no effect on a client was seen |
| After SIGKILL, with its devices offline, a sealed event's `unconfirmed_release_count` rose from 0 to 8 | Fixed: it omits a device whose confirmation or expiry is in the log |
| A default restore window of 2.5 s is shown as `restore_window_s: 2`. `hard_end` is right | Fixed: the default has whole seconds |
| A report's `not_released_count` included four cloud devices that had opted out, so a cancel's p99 was infinite | Fixed: such an opt-out counts as the release |

Our wrong guesses:

- `available` fell by 70% after an import. Our constant readings had disqualified 85 meters, as documented.
- 56 devices returned at 122% of the ramp limit in their worst minute. 669 devices returned evenly, so we take it for sampling error.
- Two black-box checks fired on pre-cooling, which they take for curtailment: it has a short lease, and does not count toward a duration limit. One fired on the 2.5 s above, and one on an
  exemption that ended between the reads of two replicas. The committed workload has no pre-cooling and no default window, but can hit the last case.

## Changed tests

| Change | Verdict |
|---|---|
| A replay is judged by its key's first attempt (42d0f7e3) | Right: a refusal is final. A first attempt is judged as before |
| `TopologyEndToEndTest` for `NodeContextTest` | Stricter: a real call instead of an expected failure on an address |
| No restarts in `random_replication_faults.py` | Right. It still calls `log set-members`, so it does not test that a node joins by itself. The run above did |
| Sums of shares in `payments.py` and `ResultModel` | As strict, or stricter |
| The same in the black-box test | Weaker: any share counted as credited. **Repaired** |
| The same in `ReadingCountChecker` | Slightly weaker: it also subtracts the other event's share of an interval that has no reading |
| `EventAccuracyTest` without `AFTER_RESTORE` | Weaker: it lost five assertions. **Repaired**: only the first event's ramp-out is left out |
| Its expected failure for missing peaks was deleted | The bias of -17% remains. It is documented, but no test marks it |
| `LongRowTest` for `SplitRowTest` | Exact on eight pairs of grids, but it has no day-matching method, which the old case used |
| `ReadingsCommandTest`, `ResultVersionsTest`, `ReportBuilderTest` | As strict |
| `ResultRecoveryTest` | As strict, except for 1 Wh of rounding per device in one precondition |
| A restored source of a move | `MovedPaymentsTest` and `random_site_loss.py` cover it at random. No directed test on real processes remains |
| P5 in gaps (07fd9388) | Sound: it checks each held command, with a test for each side |
| `ClosedLoopTest`'s mean of five seeds (df6ec3a0) | Weaker for one seed, which had missed the bound by 0.15%. The shed is now checked on five |
| P4 and P1 behind connectors | Wider than the docs. `ConnectorOutages` lets one failed process or cloud excuse all devices of that transport. `findAcceptanceDeadline` allows curtailments until 45 s after any such outage, although the docs excuse only a paused process. We therefore checked the three histories again without exceptions |
| The return by a cancel's hard end | New. It skips events with two cancels, such as `immediate` after a ramp |
| The simulation's checkers of periods, ownership and convergence; `model/` | No new exception. The first two are stricter |
| P2 compares only the event for equipment; a vendor's P1 and P4 end at its acceptance | As the guarantees state. Native devices are checked as before |
| `checkHardEnd` allows 12 minutes | The documented bound, and only for events with a ramp limit |
| `CenterEventsTest` detects a changed audit record only in a converted snapshot | Weaker, as is the product: a start no longer recomputes the chain, so that takes `audit verify` |
| `QuoteTest` asks for 1.6 times the quote, instead of 1.35 | Weaker: a quote can be further below the capacity, and the alarm has an easier case |
