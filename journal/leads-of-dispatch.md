# Leads on the target and program limits

Suspicions from reviews and independent tests, and what became of each.

| Lead | Outcome |
|---|---|
| A share that the center lowers overrides the minimum on time | True by reading, and [intended](bugs/rebalancing-drains-region.md): the other regions add their part at once. The large-decrease defect that it could start is [fixed](bugs/large-decrease-curtails-again.md) |
| Rounds add devices until the last second | Fixed: `TargetHoldTest.addsNoDeviceInTheLastSecondsOfAnEvent` |
| A scheduled event inherits a limit that ends before it begins | Fixed: a scheduled round takes no curtailed device (`ProgramUsageTest.leavesACurtailedDeviceWithItsEventUntilTheScheduledOneBegins`) |
| A ramp longer than the lease lets a higher priority skip the rest | [Fixed](bugs/cancel-ramp-cut-by-lease.md): ramps end within the lease |
| A priority of 51 to 89 gets no device on a fully used feeder | Reproduced and [fixed](bugs/fully-used-feeder.md) |
| An amend that repeats the start needs `confirm` | [Fixed](bugs/amend-repeats-start.md) |
| A moved device keeps its feeder | [Refuted as a defect](leads-of-registry.md) |
| A lower target releases nothing while the shed is unknown | Fixed: `TargetHoldTest.releasesReachableDevicesForALowerTargetWhileTheShedIsUnknown` |
| A move followed by an OpenADR replacement restarts the duration limit | Fixed: `ProgramUsageTest.keepsTheDurationLimitAndTheChargeOfAMovedDeviceThroughAReplacement` |
| A moved device loses its count through a program with a later season start | Reproduced and fixed: `ProgramUsageTest.keepsTheCountOfAMovedDeviceThroughAProgramWithALaterSeasonStart` |
| A raised duration limit and a failover rotate devices early | Reproduced and [fixed](bugs/raised-limit-rotates-early.md) |
| A season start that reaches a cut-off region late erases counts | Refuted: `ProgramUsageTest.countsTheEventsSinceASeasonStartThatArrivesLate` passed without a change |
| A reset of region time keeps a season that the wrong time began | [Fixed](bugs/unconfirmed-time-starts-season.md) |
| After a region's restore, its share of a running event falls to 0 | Reproduced with the planner, and no missed target. A first round before any report has no capacity, so the other regions deliver the share at once. It returns when they are short: `TargetHoldTest.returnsShareToARegionWhoseFirstRoundPrecededItsReportsOnceAnotherRegionIsShort` |
| Two scheduled events count the same busy devices | Reproduced and [fixed](bugs/scheduled-events-share-capacity.md), as is the doubled capacity of a used feeder |
| An OpenADR successor's quote counts its predecessor's devices twice | Reproduced and [fixed](bugs/openadr-guard-counts-other-devices.md), but for an emergency that selects in the restore window, which is open |
| The cell is down at a handover | Refuted as a defect with the planner, not on real processes. Without a rest, the first round afterwards reaches the target. With one, the devices whose curtailment has ended must rest, and the shortfall is shown: `TargetHoldTest.takesWhatTheProgramAllowsAndShowsTheRestAsShortfallAfterAnOutageAtAHandover` |
| Rests of 12 to 22 s under a limit of 25 s | Reproduced and [fixed](bugs/rest-counts-from-missed-release.md), but for [a missed displacement](bugs/late-command-exceeds-limit.md), which was fixed later |
| An amend makes an emergency miss its handover | Reproduced and [fixed](bugs/handover-missed-after-amend.md) |
| The cost of the scans for busy devices and forecasts at 1M devices | Open, not measured |
| The test of a displaced device's rest covered only format version 3 | Restored: `UsageWaiverTest.keepsTheRestOfDeviceThatIsTakenAfterItsCurtailmentHasEnded` asserts the release time in version 4. That version refuses the displacement of the older test, which [stopped the running event's shed](../docs/internals/dispatch.md#overlapping-events) |
