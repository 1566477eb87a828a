# Review of the checks that changed after 44df8a5a

A wrong test may be replaced only by one as strict. This review covers 44df8a5a to afe9ece3, and the checks that were narrowed before. Its author wrote none of those changes.
It read every removed line of the Java tests, the checkers, `black-box/` and `fault-tests/`. Verdicts are by reading, unless they name a run. The [second review](#second-review-afe9ece3-to-610c195b) read the restored checks.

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

## Second review: afe9ece3 to 610c195b

Its author wrote none of these changes, nor the first review. It read every removed line of the tests, checkers and models in that range, and the older changes that the last table names. What it narrowed has had no second reader.

### Weakened, and restored

| Check | What it had lost | Now |
|---|---|---|
| `OverrunModel`, after seed 132 | The old model was wrong: a device that misses a displacing command continues the first event through the second one's ramp, as [seed 1957001](curtailment-periods.md#a-ramp-of-another-event) showed on real processes. But the new one also ignored a confirmation of the displacing command that was logged after the ramp | Only the confirmation of another event's ramp is no evidence, as in the manual |
| `ProgramUsagePropertyTest` | The sum rightly includes overruns, which are paid. But an overrun could then take an interval in which a window had curtailed the device | Such an interval goes to windows alone. A product that gives it to the overrun fails on that assertion |
| `ProtectiveImportTest` | Two refusals became exemptions, which protect more. The list with an ordinary row beside the ambiguous one was dropped, and a later fix made other rows evidence | That list is back, with two variants. The product protects the home in each |
| `ClosedLoopTest` in df6ec3a0 | No bound on a single seed. The five shares are 545 to 569 kW, with a standard deviation of 10, so the old lower bound of 544 was within the sampling error | Each seed must also be within 520 to 600 kW. The comparison with the measured capacity **still holds only for its seed:** seeds 2 and 3 are 4.1% and 4.7% below it, where 4% is allowed |

### Not restored

| Check | Verdict |
|---|---|
| `UnconfirmedCommandCreditTest` | Three tests became expected failures when their fix was undone, and two lost their premises case. The bug is listed. The changed amount, 3,200 cents for 600, is right: that device obeyed |
| `StandingDispatchTest` | Its partitions and restores went with the [dropped fix](standing-events.md#a-paused-event-that-is-reused), before its first commit. They fail on a listed bug. Only the restore has an expected failure; a region that is cut off at the creation has none |

### As strict, stricter, or following a changed rule

| Check | Verdict |
|---|---|
| `BillingDifferenceTest` | One more payee is listed as ambiguous. No amount changed, and an explained payee must still be absent |
| `ApprovalThresholdPropertyTest` | Stricter: it also moves shares, and does so during a deferred increase |
| `expected_payments.py` | d28e4255 moved it from `fault-tests/`; it was not deleted. The first nonzero season rate and the scaling of a premises split follow the manual, and cents are still compared exactly. The exception for `ineligible` came and went. The scaling reads a row's own commands, so it cannot find wrong ones |
| `final_state.py`, `result_checks.py`, `service_checks.py` | The first review's changes are stricter. d28e4255's exceptions after a lost site lie within the archive's lag, and its filter of listed devices drops only those that no check read |
| `cluster.py` | Code moved. It waits 300 s for the first start instead of 180, which is no promise |
| `ArmChecker`, `PeriodChecker`, `DeviceStatusChecker`, `ObservationChecker` | The same conditions, which now count their cases |
| `CheckReport`, `Simulation`, `EventModel`, `SimulatedApprover`, `RegionAutonomyChecker`, `EventAccuracyTest`, `ReadingsStallTest`, `StrayQuotesTest` | Stricter |
| `PremisesMetersTest`, `ReadingsCommandTest`, `ReadingFormatTest` | Each lost an expected failure, and no assertion |
| `LedgerFixture`, `EquipmentReleasesTest`, `KeptSeasonCreditsTest`, `SimulatedRegion`, `ScriptedRegion` | Only helpers changed. The old cases remain |
| `StepPlannerTest` | An endless schedule is now followed, so the same document is refused for its number of steps |
| `InjectedBugTest` | Six first seeds moved with the simulation's new draws. Each bug must still be found |
| `manual_procedures.py` | It waits for a new region before it sets a program, which needs that region |
| `RestoreSourceEndToEndTest`, `ReconciliationTest` | Confirmed. A plain exemption does not wait for the archive, and a held delivery is the state that the second test names |
| `ConsoleReviewTest`, `ConsoleStateTest` | No assertion was lost. The first now always meets the guard on the target, and its failure's cause remains inferred |

## The checkers' exceptions for connectors

Each was compared with [the guarantees](../docs/reference/guarantees.md#behind-a-connector). The simulation uses the history check, and has chargers and MQTT but no cloud. At 44df8a5a the black-box test had no connector.

| History check | At 44df8a5a | At 610c195b | Now |
|---|---|---|---|
| P1, cloud: an older state is accepted | For 35 s | The same | As the page |
| P2, equipment | Only the event is compared | The same | As the page |
| P4, charger: a curtailment is written after the acknowledgement | For 8 s, and its transit | Only its transit | As the page |
| P4, cloud: one is accepted after it | For 45 s after any outage | For 35 s, from the end of a pause that includes the acknowledgement | As the page |
| P4, P6: no release is due | While any process of a charger's or cloud's connector has a fault | While all have one, **even a single blocked link** | While none runs and reaches a ready voter of the majority |
| P4, P6, cloud: the release's 60 s | **Restart at each outage, and at a late curtailment** | The same | Count from the acknowledgement, and an outage only suspends them |
| P4, cloud: the vendor's delivery to the device | Not checked | The same | As the page |

| Black-box test | At 610c195b | Now |
|---|---|---|
| P4, P5: a command in transit | 0.5 s for a charger, and 5 s for a cloud | As the page |
| P7: a result lacks a reading of equipment | **Never failed a run** | Fails for a charger's acknowledged samples and a cloud's served intervals. One run held in 182 and 256 cases |
| P7 in `run_equipment.py` | **Omitted every device that was ever removed or at another connector** | Omits only a batch cloud's intervals in that time |
| P6, P7 in `run_equipment.py`: a lost region | What it acknowledged within the archive's lag | As the page |
| P4: the release | Checked only after the faults | The same. Only the history check has the 60 s of each cancel |

The bold exceptions were wider than the page. The page lost the 8 s of a charger and the 10 s of a cloud, and an import waits only for its own devices. It gained three conditions on how long an exemption stays `pending`, none of which permits a curtailment.

The narrower history check and `OverrunModel` passed seeds 1 to 135 of the simulation, and their new tests failed before the change. No scenario with a cloud was run with them.

**One check was wrong, and is now looser.** The black-box test took a cancel or amend for effective once any region had it. In one run an amend was `pending` for the chargers' cut-off region, which gave 3 false violations of P5. It now takes the time of that region.
That run had one node per site and 12 devices on two cores. It also reported 10 s without an answer to the few devices of one region, which we did not trace.

### Random faults with chargers and both kinds of cloud

No entry had recorded a run of `black-box/run_equipment.py`. Seed 1 at 610c195b, on two cores, had no violation, with the narrower exception above. It had both OCPP versions, a batch cloud and an OpenADR vendor, with 32 devices each.

| | Count |
|---|---|
| Events, each cancelled with or without a ramp | 4 |
| Moves; removals; changes of connector | 22; 6; 6 |
| Kills, pauses and cuts of nodes; of connectors | 4, 2 and 8; 3, 6 and 6 |
| Restores of a region | 1 |
| Acknowledged exemptions of devices that were ever curtailed: chargers, batch, OpenADR | 26, 15, 13 |
| Readings: chargers, batch, OpenADR | 1,141, 1,752, 1,184, of which 428 had been omitted |

That is one run. It shows that each acknowledged reading is stored with its value; that results count it once is checked only by `run_load.py --with equipment`, without OpenADR vendors and moves.
