# Leads on readings and results

Suspicions of independent tests and of earlier fixes, and what became of each.

| Lead | Outcome |
|---|---|
| A second event on one day takes its adjustment from the first one's curtailment | [Fixed](bugs/adjustment-from-curtailed-intervals.md) |
| Or from its rebound | Reproduced and fixed: the rebound period is excluded too. `ResultMethodTest.takesNoAdjustmentFromTheReboundOfAnEarlierEvent` |
| That fix also excluded the rebound of an event that never began | Reproduced by an independent test (47 Wh paid for 57) and fixed: only devices that had begun count. `ResultParticipantsTest.leavesTheAdjustmentToADeviceOfAnEventThatWasCancelledBeforeItsStart` |
| The check of P7 rejects a moved device's forwarded reading, or a postponement's pause | Reproduced in built histories and fixed. A control's row now excludes an interval that its former region may hold. The check goes by the selection in the row's own region, and knows pauses. Two tests of `ResultPromisesTest` |
| `reduced_holdout` counts a divided stratum's used holdout in its outer part only | [Fixed](bugs/reduced-holdout-of-divided-stratum.md) |
| A baseline day needs every reading of the ramp-in, which after a postponement is the whole pause | The manual now says so, and the [pause is left out](bugs/long-event-result-exhausts-heap.md) |
| The audit allocates whole pages for sparse rows, and failed once with a heap of 512 MB | Fixed by the [slices of 16M readings](bugs/long-event-result-exhausts-heap.md). The audit's verifier and loader recomputed 26 devices spread over one page, with 47 days of 60 s readings, in a heap of 256 MB: all 9 methods, for events of 3 and 26 hours. We did not repeat it through the command. |
| An event that is longer than `retention_days` gets no result | Reproduced and fixed: deletion waits at its start. `ReadingsLogTest.keepsTheReadingsOfAnEventThatOutlastsTheRetentionPeriod` |
| A change of the rebound through pooled controls has no cause | [Fixed](bugs/change-without-cause.md) |
| A cancel with a ramp before the start makes an event day | Reproduced and fixed. `ResultParticipantsTest.makesNoEventDayOfAnEventThatIsCancelledWithARampBeforeItsStart` |
| One curtailed interval after such a cancel counted for no event | Not reproduced in the random payments. The fix above removes the suspected cause, the ramp of an event that never began. The earlier checker also took a ramp for no credit. |
| A reused idempotency key with another body | [Fixed](bugs/reused-key-of-result-requests.md) |
| A postponement that reaches a region after the old start | [Fixed](bugs/late-postponement-settles-pause.md) |
| `results request` succeeds although the center dropped the region's version, which did not continue its chain | Reproduced and fixed: the region is in `stale_regions`. `ResultVersionsTest.keepsTheListedVersionWhenARebuiltCellNumbersItsVersionsAgain` |
| An event's unsettled periods take an offline device from the next event after a displacement, a replacement or in a ramp-out | Refuted by `IntervalOwnership.selectAssignments`, where a window precedes both whatever ended the first event. `ResultParticipantsTest` has the cancel, the ramp and the end. |
| Offline devices stay in the next event's controls while they leave its treated arm | Refuted by the same rule: after the first event they stay in both arms, and during it they leave both |
| Applied indexes ignore the epoch | No interval is lost or doubled, by reading: both events compare the same number, and the given commands decide for a window. It can change which of two events a returned offline device counts for. |
| After a postponement by over an hour, devices that had begun stay controls of a concurrent event | [Fixed](bugs/postponed-event-spoils-controls.md) |
| An event of several days has few eligible baseline days | Not a wrong answer: its rows use the controls' mean and are flagged `no_profile`, or `insufficient_history` under day matching |
| A moved device's history stays in its former region | As above, and a documented limit |
| MQTT logins and observations under a revoked key on a lagging node | [Reproduced](bugs/revoked-key-on-lagging-node.md). The login is fixed while the node has a majority. The status is a known issue, with expected failures. |
| The console's proof of a moved device was never viewed | Refuted: in Chromium, on real processes, it showed the rows of both regions, matching hashes and the command line's total |
| Statements, lagging nodes and removals were only read | The [random payments](../docs/internals/testing.md#black-box-test) now cover them |
