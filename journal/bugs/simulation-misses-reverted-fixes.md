# The simulation did not find several fixes when they were reverted

**Found by** reverting fixes: [seven of the first 22](../simulated-operations.md#reverted-fixes), and then three more of bugs that independent tests had found on real processes.

| Patch | Why it was missed | Change | Found |
|---|---|---|---|
| `late-amend-revives-event` | No check knew that an ended event stays ended | The revisions of each event are checked. A cell is paused across an event's end while an extension is pending. | Seed 37 |
| `import-into-exempt-home` | The [model was blind](model-exceptions.md) to later homes of most devices, and a curtailment was rarely in transit | The model is fixed. Three devices are imported into an exempt home while their links delay a curtailment. | Seed 21 |
| `moved-device-gives-up-its-nodes` | P4 [excused a moved device](history-check-passes-late-release.md) while its former region was down | The check is fixed. A moved device loses its link for 125 s, and its former region loses power. | Seed 28, with the sequence in every seed and faults of at least 230 s |

The first two seeds are of commits just before and after 9eab7620, and pass without their patch. In the ordinary workload about one seed in six has the third
sequence; we did not search those. Earlier searches found `reenrollment-during-removal` at seed 1 and `medical-list-after-removal` at seed 1,021.

A later search in the ordinary workload, from seed 1, found `late-amend-revives-event` at seed 24, `reenrollment-during-removal` at 70, `import-into-exempt-home` at 106 and `moved-device-gives-up-its-nodes` at 164.
Each seed passes without its patch. 83 seeds did not find `medical-list-after-removal`.

The workload now removes half of the fresh medical lists at a region, and imports them again. On 091f13dc with that workload, searches from seed 1 found all five, each at a seed that passes without the patch:

| Patch | Seed | Violation |
|---|---|---|
| `medical-list-after-removal` | 1 | P6: a device lacks an acknowledged exemption |
| `late-amend-revives-event` | 17 | P5: an event is extended after its end |
| `reenrollment-during-removal` | 24 | The former region has no redirect |
| `import-into-exempt-home` | 64 | P6: a curtailment in an exempt home |
| `moved-device-gives-up-its-nodes` | 332 | P4: an online device gets no cancel for 60 s |

**What failed.** A power cut across the event's end found nothing in 91 seeds, with amends of random events. The timed import found nothing in 100 seeds before the model's
fix. Link outages of 45 s and 95 s found nothing in 4 and 5 occurrences: the reverted agent gives up its nodes only after more failures.

## The seven earlier patches

They have no timed sequence, and were not searched again. Instead, we applied each to 3f2db61b, and saw these ordinary tests fail.

| Patch | Failing tests |
|---|---|
| `closed-events-at-rebuild` | `EventReconciliationTest.keepsARegionalCancelAgainstAnAmendThatIsPendingAtARebuild`, and two more |
| `coverage-after-center-restore` | `RestrictionCoverageTest.recoversTheCoverageOfADeviceThatPassedThroughAnExemptHomeAfterTheBackup`, and one more |
| `removal-after-rebuild-and-restore` | `RestoreTest.recoversARemovalFromACellThatWasRebuiltAfterIt` |
| `stale-home-in-restored-cell` | `RestrictionCoverageTest.coversNoDeviceThroughTheHomeThatItHadInTheBackup` |
| `double-credit-after-rebuild` | `CommandTimesTest.startsWhenTheRegionReceivedAStartThatHadPassed` |
| `revoked-key-in-former-region` | `CenterRegistryTest.revokesAKeyInEveryFormerRegion`, and three more |
| `removed-device-readings` | `DepartedDeviceTest.storesTheReadingsThatBeganBeforeARemoval`. The patch's second hunk alone fails none of that class's tests: an upload is now truncated before that check |

The simulation finds the later patch `displaced-lease-in-device-status` at seed 28 of 3f2db61b, which passes without it.
