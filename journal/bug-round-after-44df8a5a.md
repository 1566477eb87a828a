# The bug round after 44df8a5a

CI passed at 44df8a5a, yet independent tests of it found bugs in every part. This round added no feature. [Known issues](../docs/known-issues.md) has what is left.

## Found, fixed and left open

Class A loses confirmed data, gives a wrong answer, command or payment, or is a serious hole. B crashes, hangs or breaks another promise. C is minor.

| Bugs | Class | Found | Fixed | Fixed in part | Open |
|---|---|---|---|---|---|
| Known at 44df8a5a, in groups by cause | A | 54 | 30 | 24 | 0 |
| | B | 21 | 6 | 12 | 3 |
| | C | 6 | 2 | 4 | 0 |
| | **All** | **81** | **38** | **40** | **3** |
| Found since, in entries | A | 106 | 70 | 36 | 0 |
| | B | 40 | 29 | 9 | 2 |
| | C | 13 | 11 | 1 | 1 |
| | **All** | **159** | **110** | **46** | **3** |

- **The three open groups** are waits of over 60 s after a restart or the loss of both of a device's nodes; a target that is not held after a large decrease, with dead meters or a weak vendor, or in late steps; and a test that loses its leader on a saturated machine.
- **The three open entries** are a [stale rollback that blocks an upgraded center](bugs/upgrade-keeps-stale-center-rollback.md), an [hourly revision that removes a correction](bugs/hourly-revision-removes-a-correction.md), and a [refused NEM12 line](bugs/nem12-value-equals-record-type.md).
- **In 20 of the 40 groups that are fixed in part, the rest is of class A.** They concern chargers and vendors' queues, opt-outs and rests on firmware that omits a field, limits on the return of load, hidden OpenADR targets, restores,
  credits and biased totals, ambiguous medical lists, revoked tokens, and cancels on saturated nodes.
- **Over half of the later finds, 90, were in this round's own changes:** regressions, or gaps in a new mechanism. Reconciliation after a restore, chargers without a composite schedule and medical lists each needed four or more fixes in turn.

### How we counted

- A **group** is one row of the list with which the round began. That list joined the bugs of one cause, so a group has from one to over ten, and it is not comparable with an entry.
  It left out speed, the accuracy of forecasts, intended behavior, and what lies outside the fault model.
- An **entry** is a file that was added to [bugs/](bugs/README.md) after 44df8a5a. Of 294, 135 describe a known group or continue an earlier entry, and count only there. One entry can have several symptoms.
  Finds without an entry are not counted: those that have only a row in the known issues, and those of the [audit](audit-of-zones-sites-and-markets.md) that d28e4255 fixed.
- **Fixed in part** means that some trigger remains, however narrow. It keeps the class of the whole, and includes limits that we believe no fix can remove.
- Each state is from reading the entries, the history and the known issues. Nothing was run again for this table; the [independent scripts](independent-scripts.md) have their own verdicts.
- **All classes are model-labelled,** as are the states, the match of entries to groups, and which finds were in new code. The later finds' classes have had no second reader.

## What the fixes cost

[Three alternating runs each](cost-of-fixes-after-44df8a5a.md), with 5M devices on one machine:

| Measure | 44df8a5a | With the fixes |
|---|---|---|
| Dispatch; cancel, p95 in s, at 51e6fcc9, without one disturbed run of each | 3.7 to 4.1; 2.8 to 3.3 | 4.1 to 4.4; 3.2 to 3.3 |
| Its first command, s | 0.50 to 0.59 | **0.71 to 0.75** |
| Live heap per device and node, bytes | 294 to 297 | 290 to 297 |
| Dispatch in a reconnect storm, p95 in s, at 9fc0a633 | 3.3 to 4.4 | **5.1 to 6.8** |
| Cancel in that storm, p95 in s | 3.1 to 3.6 | 3.2 to 3.3 |
| Until its backlog is durable, s | 44 to 49 | **57 to 59** |

No slowdown was isolated to one fix, and later commits were not compared. Most entries have a section on their own cost, which is seldom timed. The largest:

| Fix | Cost |
|---|---|
| [No curtailment after an acknowledged cancel](bugs/curtailment-sent-after-cancel.md) | A silent connector process delays the acknowledgement by 2.6 s, or 10.1 s for a vendor |
| An exemption waits for its equipment, [after a change of connector](bugs/exemption-acknowledged-before-equipment-release.md) or [a restore](bugs/restored-cell-trusts-normal-state.md) | It can stay `pending` for 15 minutes |
| [A region archives its own cancels and exemptions](bugs/lost-region-forgets-local-actions.md) | Their answers take up to 300 ms longer |
| [Comfort limits](bugs/vtn-omits-comfort-limits.md), [chargers' own limits](bugs/charger-without-schedule-exceeds-default.md) and [divided groups](bugs/divided-group-curtails-exempt-home.md) hold | Devices for which that cannot be ensured shed nothing |
| [A slow readings log does not raise its own load](bugs/variable-fsync-throttles-readings.md) | With half of the fsyncs slow, 2,000 backlogs drained in 62 s instead of 31, in one run each |
| [Readings fill no disk](bugs/readings-fill-every-disk.md) | 5% of each voter's disk, at most 4 GiB, stays free |
| [Old readings have a second copy](bugs/old-readings-lose-their-only-copy.md) | Backups grow by them, and `--verify` needs a restore's disk space |
| [No payment run is repeated after a restore](bugs/restore-without-witness-pays-twice.md) | The first approval can need `payment reconcile`, and each needs one reachable region |
| [A center on old disks acknowledges nothing](bugs/rolled-back-center-acknowledges-requests.md) | It creates no event, not even an emergency, until it is restored |
| [New versions of the logs](bugs/version-5-changed-in-place.md) | An upgrade goes one whole site at a time, and sites of the two releases are cut off from each other |
