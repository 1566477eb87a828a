# Review of the checks that changed after 44df8a5a

A wrong test may be replaced only by one as strict. This review covers 44df8a5a to afe9ece3, and the checks that were narrowed before. Its author wrote none of those changes.
It read every removed line of the Java tests, the checkers, `black-box/` and `fault-tests/`. Verdicts are by reading, unless they name a run. The restored checks have had no second reader.

## Weakened, and restored

| Check | What it had lost | Now |
|---|---|---|
| `FieldControlTest`, the alarm `dead_meters` | It gained a change of leader, and fails without | **It hid [a bug](bugs/dead-meter-alarm-needs-new-leader.md)** |
| Black box: a commanded device has a row | It excused all 48 hot devices and any that ever opted out, unless they curtailed | Only an opt-out or exemption of that device around the event excuses it |
| Black box: the owner stores each reading | Any request to remove a device, even a refused one, excused all of its readings | Only intervals that end after an unrefused removal |
| Black box: final reads | A failed list of devices or payment runs became an empty one. Other failed reads, and a replay without an answer, were skipped already | Each is a violation or an error |
| Black box: a cancelled event does not start | The old check was wrong for a region that lacks a pending cancel, but the new one omitted such cancels altogether | Each region in which the cancel is in effect is checked: 52 cases in one run |
| Black box: a contested share of a market | It was bounded by 0 and 1 | An older event's curtailed seconds bound it, and it sums to at most 1 with the rows of events that curtailed the device: 257 cases. 675 of 1,468 shares still have no narrower bounds of their own |
| Black box and `ResultModel`: overruns | Both took a row's own shares for true | The model compares with the logged commands and confirmations, and the black-box test with the device's own statuses |
| The simulation's approval threshold | It omitted a share from the moment of its local cancel | The share counts during the cancel's ramp |
| `SimulatedApprover` | It rejected a request after any failed approval | It approves again after a cut or a raised total, and checks that only the requester is refused as such |
| `RegionAutonomyChecker` | It excused every occurrence after an outage at a gap's end, which the product no longer needs | The exception is gone |
| `EventAccuracyTest` | Readings that only the treated arm lacks, or that are missing at random, had no test | The interval must cover the truth in both. The deleted expected failure stays deleted: it required knowing a missing reading |

The first version of the sum of market shares failed in 4 of 283 cases. Two events' windows had one interval in common, in which neither curtailed the member, and both exports count it, as they count every member that no event selected.

## The old check was wrong, or the product changed

| Check | Verdict |
|---|---|
| Market shares: 10 s for a confirmation | Right. A period ends only when a round logs the confirmation, and the test's rounds are 3 s apart. Our run also holds with 0 s, so it excuses little |
| Market shares and periods of a result without a window | Right. An empty window is still compared with the requests, and another event's ramp or overrun is divided by other rules |
| `SurveyCacheTest`, a device that is restricted after the survey | The old test fails now, since the design keeps the device. It protected a control's pay, which `ResultParticipantsTest.omitsACandidateThatWasRestrictedAfterItsSurvey` asserts on the rows, for the same three restrictions |
| `ChargerQuirkTest`, a limit that is ignored after a pause | With the old input only its precondition fails: the limit is no longer ignored. The new input restores the precondition |
| `UncountedOptOutTest` | With the old input, a status that names no applied state does not end an opt-out. That is the [fix](bugs/late-report-ends-opt-out.md), and its cost is recorded |
| `EventStepsTest`, `ServerTest`, `StepPromisesTest`, `resume.pml`, `CancelDeliveryChecker` | They required the confirmation after a gap, which is gone. Each now requires the resume |
| `AmendmentTest`, `EventAmendmentTest`, `ApprovalTest`, `HomeMeasurementsTest`, `PremisesMetersTest`, `WeatherFileParserTest`, `MarketEndToEndTest` | Each follows a changed rule, and is as exact as before |
| `check-upgrade.sh` | Weaker for the sign of two events' shed, which last 30 s and have a sampling error above it. Stricter otherwise: audits, coverage, and a row for each device that curtailed. The failed conversion still runs for the releases that have one |
| `ConsoleStateTest` | "release" also matches a verdict after the last confirmation, which can come first. The proof's test replaces the real shares as it replaces the window, and keeps its assertions |
| `faults.py`: a node may exit on a full disk | Only the node whose disk the fault has filled, as the runbook says |
| `ResultModel` and `Simulation`: a lost version, and the wait for a lost cell's lease | Sound, and each is limited to the case of its seed |

## As strict, or stricter

| Check | Verdict |
|---|---|
| `cluster.py`, `harness.py`, `faults.py`, `workload.py` | Code moved to `server_cluster.py`. The faults keep their weights and durations |
| `schedule_model.py` | New. It was corrected twice after failing runs, and agrees with the manual's rules as we read them |
| `ArmChecker`, `RandomRevisionsTest`, `ConnectorOutages`, `VendorQueues`, `ReadingCountChecker` | Each lost an exception |
| `LedgerFixture`, `EquipmentReleasesTest`, `VtnAdapterTest` | Only helpers changed. The old cases remain |
| `ReconciliationTest`, `RestoreSourceEndToEndTest` | They hold a delivery, and wait for the record that they damage. No assertion changed |
| `ConsoleReviewTest` | No assertion was lost. The cause of its one failure is inferred from a screenshot |
| `ReadingsStallTest` | Its bounds never changed. `AdmissionLimit` was tuned until it passed, with 283 against 285; four other seeds give 1.58 to 1.64 times the idle rate, and two of them exceed the bound of 1.6. **So the pass is fitted to its seed,** within 3% |

## Checks that were narrowed before 44df8a5a

| Check | Verdict |
|---|---|
| A cloud's curtailments after an outage | Restored by d28e4255: only a paused process extends the bound |
| P2 for equipment compares only the event | Confirmed. An adapter turns one state into several calls, as the guarantees say |
| `ResultGaps` | Confirmed. It needs a requested gap that the region had, and that every treated row excludes. The manual settles no gap |
| `random_site_loss.py` | Confirmed by reading: an offline device begins a scheduled command by its own clock, and a window ends at the cancel of a rebuild |
| P5 in gaps; `VendorQueues` at an opt-out | Confirmed. Each has a test of both sides or of the device's rows, and a curtailment after an opt-out still violates P6 |
| `ClosedLoopTest`'s mean of five seeds | Weaker for one seed, and not restorable: the bound is narrower than the sampling error |
| A restored source of a move | `fault-tests/restored_source.py` runs it on real processes again. It held in 420 curtailed intervals, 65 of them of moved devices |
| A backup's forwarded readings; `cut-off-cancel` | `BackupWriterTest` has the first. The second required that a region does not resume |
| The client's reading of audit entries of 0.1.0; seed 1207043's replacement on the old code | Not restored, and not run |
| An exemption that ends between two reads; `not_released_count` | Fixed by d28e4255. The first omits only exemptions whose end lies within the reads |

## The check of overruns

With a product that rounds an overrun up instead of to the nearest interval, seed 1 fails. The model's first version was itself wrong at seed 33: a version that is published just after a cancel precedes the confirmations.
It now reads the log only up to the version's cut.

## Threads at a raised nice value

`SharedPagesTest` had lost its leader on a saturated machine. A separate JVM with four busy threads, on four cores at a load average of 150, reached 12 safepoints in at most 59 and 22 ms in two runs.
With those threads at a nice value of 15, as the result workers have, it took up to 2,017 and 453 ms. The control log's election timeout is 500 ms. So the suspected cause exists. We did not measure it in the product, and changed nothing.
