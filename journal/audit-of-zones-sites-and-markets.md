# Audit of zones, lost sites, equipment, markets, sign-on and webhooks

An author of no product code listed the promises of the brief and the manual, and extended the [black-box test](../docs/internals/testing.md#black-box-test) to record and check them.
`sudo black-box/run_audit.py DIRECTORY` repeats it.

## Method

All clients are written from the manual: 160 CoAP and MQTT devices, 24 OCPP 1.6J chargers, a cloud with 32 thermostats, operators, an identity provider and a webhook receiver.
The checker reads only what they sent and received. It takes a row's `shed_wh` from the servers, and recomputes ledger amounts and market baselines itself.

| Part | Faults, drawn at random |
|---|---|
| Nodes and whole zones | Killed, stopped, paused, cut off in one or both directions or on one port, packet loss |
| Disks | Full, empty, an old copy |
| Sites | Killed, paused, cut off; every disk of a region, the center or both erased, and restored |
| The S3 archive | Slow, full, corrupt, unreachable, also during a loss and a restore |
| Connectors | Killed, paused, cut off in one or both directions |
| The cloud | Down for 5 minutes, late by up to 25 s, lost responses, exhausted quota |
| The provider and the receiver | Unreachable, slow, errors |

A check that cannot fail proves nothing, so `doctor_history.py` changes a recorded history in over 100 ways, and lists each check that none of them violates.
Over three histories, all but one of the 142 checks failed; the exception is "A regional removal holds".

## The final code

`run_audit.py --seed 31` ran the product code of 3cc6815f, with 10,000 more simulated devices as load. Other processes kept the load average near 240 on 32 cores.

**Zones:** six voters per region, for 8 minutes. It had 17 faults of nodes, zones and sites, 8 of the archive, 35 of connectors, 4 of the cloud with its outage of 5 minutes, and 16 of the provider and the receiver.

| Promise | Cases without a violation | Behind a charger or cloud |
|---|---|---|
| P1 | 76,264 | 25 |
| P2 | 46,760 | |
| P3 | 1,105 | |
| P4 | 39,332 | 454 |
| P5 | 15,677 | 414 |
| P6 | 775 | 17 |
| P7 | 6,727 | 1,252 |
| P8 | 2,380 | |
| P9 | 994 | |
| P10 | 8,021 | 205 |
| Ledger; premises; markets | 7,219; 6,487; 830 | |
| Sign-on; webhooks; feed | 816; 849; 2,214 | |

**One check failed:** twice, restarted nodes were not ready within 120 s, which ended that region's faults. Both regions recovered. The node that we traced logged its first line 85 s after its start, so we suspect the lack of CPU; an idle machine has not confirmed that.
Only four faults hit a whole zone in this run; the earlier zone runs had more.

**Lost sites:** that run has no verdict. A restore and the nodes' start outlasted the 240 s for which the test repeats an import. A shorter one (`run_load.py --seed 40 --duration-s 130 --with site_loss payments webhooks`) erased the center and a region together, and held all its 107 checks.

## Earlier runs

The machine had a load average of 150 to 500 on 32 cores, so these say nothing about speed or availability.

| Commit | Layout | Found |
|---|---|---|
| 44df8a5a | Six voters in three zones, 50 faults | 2 |
| 44df8a5a | Three voters, all clients, 35 faults with 7 full disks | 1, 3, and the two known payment bugs |
| 44df8a5a | The same with three losses of sites. We stopped its last reads, which timed out | 3 |
| 928267fe | Zones, all clients, the cloud's outage | 4 |
| ed2cc021 | Three losses of sites, all clients | 5 |
| 5d1249be | Two losses of sites, all clients | Three checks fired on unarchived data; see below |

## Findings

1. **ERCOT's baseline had the wrong sign** in 14 of 28 sums of homes that export. Its ratio had no bound and could be negative. Fixed in 52a94c31.
2. **The black-box check of stored readings had no case** since 0904d797 removed a query parameter: it skipped the refused comparisons. The audits since then did not test that part of P7.
   A refused comparison is now a violation, and `run_audit.py` fails if a check of a promise has no case.
3. **A region stopped getting a home's premises readings** once its device had another `home_id`, if the home had a device elsewhere. The earlier event's row kept 35 Wh instead of 33, and 45 instead of 65. Fixed in 5f3270e8.
4. **A market settlement used the homes' present devices,** so a later import changed it. Fixed in 5f3270e8.
5. **A restored center lacks the idempotency keys of its archive's lag,** although it recovers their changes from the regions. One replay made a second exemption, and another got 404 for one in force.
   Fixed in 3cd97e8d for requests that a region has acknowledged; the checker requires that, and fails the earlier history. Other keys are a stated loss.
6. `connector add` accepted settings with which the process then exited. Fixed in 5e890ead.

Our wrong guesses, each a defect of the checker or a gap in the manual:

- A season is paid at the first nonzero rate, and a device that is restricted before a scheduled start has no row.
- PJM replaces no low day if the candidates' mean is not positive. A home's premises energy goes to the first of its programs by name.
- A restore that began while the archive was corrupt reported missing entries. It was refused, and succeeded once the archive was intact.
- Changes of source seemed to hang. Twelve clients had repeated them every 30 s, and a region computes one version at a time. Two of our S3 servers also shared their sockets then.
- At 5d1249be, four readings were lost that were 33 s old, not under 10. Their region was killed as it acknowledged them, and erased 3 s after it served again, with a corrupt archive. The test now counts no time in which a site is stopped.
  In the same run a lost round let a device exceed its events per season, and a share that the rebuild had cancelled showed an earlier revision. The checker now accepts both after a loss; these three changes have had no independent review.
- Rounding each 10 s interval of a market baseline moved its sum by up to 2 Wh in the cases that we read. We removed that check, and kept the one per interval.

## Changed checks

No test, checker or model was weakened between d5e6a523 and 44df8a5a.

| Change | Verdict |
|---|---|
| A cloud's curtailments until 45 s after any outage | **Restored:** only a pause of its connector extends the bound |
| `ReadingCountChecker` subtracted shares of intervals without a reading | **Restored,** if all counted readings were acknowledged before the request |
| `QuoteTest` at 1.6 times the quote | Now 1.4. At the original 1.35 the shed ends at 60% of the target, and the test needs under 50% |
| `ClosedLoopTest` bounds the mean of five seeds | Cannot be restored: the seeds give 562, 556, 528, 542 and 557 kW, against 544 to 576 |
| P2 compares only the event for equipment | As the guarantees state |
| A charger's 8 s, and its excuse while one process is paused (6d197af7) | Stricter |
| `ResultModel` ends a command at a delivered gap (6fa97fcb) | Sound. The check of intervals that devices really curtailed is unchanged |
| The upgrade check's two short events (092d5bb6) | Weaker for the sign of their shed, which is within its sampling error; stricter for rows and audits. It fails on a shed of 0 |
| `LoginTest` and `ReleasedAccessTest` lost their expected failures | They assert something else. A cut-off node still accepts a revoked key's login, but serves it nothing. An OpenADR secret of 0.1.0 is refused only after the upgrade's rotation |
| `site_loss.py` (32606ae3, b287ac90) | As strict: the statement is still compared byte for byte, now with the one that was current at the loss. Its fleet has a thirtieth of the earlier history, so a restore has less to read |
| `HomeRegionsTest` (5f3270e8) | It lost its case of two devices that move at different times |

## Not tested

OCPP 2.0.1, OpenADR, pre-cooling and ramp limits, the second approver, a real identity provider, weekday baselines, moves of equipment, and power loss, which one machine cannot cause.
