# Audit of the redesigns

Real server processes ran under random requests and faults, and the record of what operators and 160 CoAP and MQTT devices sent and received was checked
afterwards. One heavily loaded machine ran everything. Only run 1 used `black-box/`. The others used a variant that is not in this repository, in which 65% of the events have steps of 0.

## Runs

| Run | Commit | Voters per region | Load | Faults |
|---|---|---|---|---|
| 1 | a857c13c | 6 in 3 zones | 240 s | 26 kills, pauses, partitions in one or both directions, empty and old disks; 11 of a whole zone |
| 2 | aa500f45 | 3 | 220 s | 32 of the same kinds and packet loss, without zones |
| 3 | aa500f45 | 1 | 250 s | Restores from the archive: the center, the center with a region, each region |
| 4 | f5ea7f3c to ba972fff | 3 | 260 s | An upgrade under load, site by site |
| 5 | ba972fff | 3 | 240 s | A restore of each site |
| 6 | ba972fff | 3 | 200 s | Random faults, with archive outages of 40 s |
| 7 | 14164ea0 | 3 | 170 s | Random faults |
| 8 | 14164ea0 | 1 | 170 s | Restores of a region, and of the center with it |

Eighteen directed scenarios combined gaps, moves of offline devices, displacement, changes of scope, program limits, archive outages and restores, and imported protective marks.
Without a lost region, each event's payment was within 16 Wh of its true shed. No cancelled event resumed, and no exempt home was curtailed.

## Cases without a violation, runs 2 to 8

| Promise | Cases |
|---|---|
| P1: no older reply | 98,432 |
| P2: one command per number | 107,223 |
| P3: an amended end holds | 1,433 |
| P4: no curtailment after a cancel | 42,825 |
| P5: expiry within the hard end | 18,879 |
| P6: no curtailment of a restricted device | 826 |
| P7: an interval counts once | 6,537 |
| P7: an unmoved device's acknowledged readings are stored | 813 |
| P8: one hash per version | 5,336 |
| P9: leases are renewed | 1,483 |
| P10: a refused event commands no device | 9 |
| Only the owner curtails | 20,154 |
| No curtailment spans `effective_at` | 266 |
| Devices return in the first half of a gap | 1,909 |
| A curtailed interval in its window is credited | 1,963 |
| Duration limit per occurrence | 594 |
| Occurrences per season | 298 |

Not tested: the plan's accuracy, RPC authorization, S3, saved mappings, OpenADR, `start_by`, a cut of over 15 minutes before an occurrence, an interrupted refill and scale. Relays and the HTTP client had no directed test.

## Findings

None was fixed at 14164ea0; the first four [are now](restored-events.md). The causes come from reading the code.

| Finding | Trigger | Measured | Probable cause |
|---|---|---|---|
| **Shed under archived leases is unpaid** | Lose a region during an event, with a current archive, and restore it | 560 of 1,277 Wh paid after 42 s. Offline devices curtail beyond `lost_period` | `detachFromCell` cancels at the last logged time |
| **`lost_period` can be absent** | Make the archive unavailable, let a scheduled or paused event run to its end, and restore the region. Also seen with a current archive, after the loss of the center and the region | 192 of 696, 144 of 286 and 378 of 1,063 Wh paid, without notice | `RestoredEvents` records no planned period of a finished event, and `findLostPeriod` needs one |
| A replay gets 422 instead of 404 | Repeat a refused regional exemption after a restore | 25 keys | Its fingerprint depends on the cell's identifier |
| A device's command list lacks a release | A restore | 71 of 927 pairs of commands | Not traced |
| Status 500 during the upgrade | An old center calls an upgraded region for results or corrections | 7 requests | It does not handle `UNIMPLEMENTED` |
| A rest of 4 s instead of 30 s | Run 8: a higher priority curtailed a device for 0.2 s | 1 of 17 rests in that run | The offline device rebooted, which ended its first curtailment, and then received the displacement. It ignores `start_by` |

Three reports were defects of the tests. `black-box/command_checks.py` reports the replay of a final 404 as an unknown event. `black-box/device.py` keeps curtailing after a release
of another event, against the protocol. In run 6, a paused node exited on SIGHUP in the second in which the shell that had started it ended.

## Review of the changed tests

The review read the changes to the checkers, the reference models, the Spin model and the Python fault tests. Of the 160 test methods that were removed or renamed by aa500f45, it compared all names and read a part.
It found no limit or seed that was changed to hide a failure. No existing scenario changed. The checks of ownership, of losses in a restore, of credit and of program usage are stricter. These are weaker:

| Test | Change |
|---|---|
| `EarlierResponsesTest` | The assertion on audit entries of 0.1.0 is gone, and its commit gives no reason |
| `DivergedReplicaTest`, `Version1ReplayTest` | Their cases for old formats are gone. A diverged cell of 0.2.0 now needs an intermediate upgrade |
| `BackupWriterTest` | A backup may lack forwarded readings |
| `PollingTest` | A cut-off region may resume a deleted event for 15 minutes |
| `SiteLossTest`, `SiteRecovery` | No site returns to an old backup. The test of `lost_period` for an event that finished in an isolated copy is gone, and resembles the second finding |
| `SimulationTest` | Seed 1207043 is gone. Its directed replacement was not run on the old code |
| `ProgramUsagePropertyTest` | Its devices obey `start_by`, so it does not cover earlier firmware |
| `DeviceFileParserTest`, `ProtectiveMarksTest` | Over 20 protective inputs are no longer listed. A running center ignored none of the 24 that were tried |
| `CsvReaderTest` | Some files that were accepted now need a mapping or a row count |

The new P5 check of gaps was narrowed after two seeds failed. That is correct, because an offline device cannot learn of a later gap.
