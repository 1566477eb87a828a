# Rests, start counts and capacities were wrong after a second change

**Found by** an independent test of dispatch, on real processes.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After a second cancel shortened a ramp, an emergency took 17 devices after as little as 8 s of a 45 s rest | The new ramp keeps the first one's start, so a device's time in it can precede the second cancel | The rest counts from when that cancel was applied, unless the device had returned before | `OfflineUsageTest.countsTheRestFromTheCancelThatShortensARamp` |
| An emergency got 66 of 80 devices while a lower priority kept 24 | A device that its event had released and added again counted as resting | A curtailed device is not resting | `TargetHoldTest.takesDevicesThatALowerPriorityHasReleasedAndAddedAgainUnderAProgramWithARest` |
| After a start was brought forward, devices were started four times | A release before the original start reset the count | It must also precede the amended start | `TargetHoldTest.countsAStartThatEndedBeforeTheOriginalStartOfAnAdvancedEvent` |
| Offline devices that an import put into a program rested 9 s of 45 s | The release saw the old program, which had no rest | The new program counts too | `OfflineUsageTest.countsTheRestOfADeviceThatAnImportReleasesIntoItsProgramFromTheConfirmation` |
| An event that was postponed by a day showed a shortfall of 37 of 42 devices | Only an event without a selection used the forecast | A postponed one uses it too | `TargetHoldTest.showsNoShortfallFromTodaysEventForAnEventThatWasPostponedAfterItsSelection` |

**Cost.** One forecast in each round of a postponed event, not timed. Entries before format version 4 replay as they did.

## Further findings

The same test found these. The [plan over the whole event](../event-plan.md) has since fixed both (`TargetHoldTest.holdsThePreviewedCapacityOfAnEventAsLongAsTheDurationLimit` and the test after it).

| How it showed | Cause | Why the small change is not enough, by reading |
|---|---|---|
| An event as long as the duration limit previewed 50 devices, and a target of 45 fell to 5 before its end | `CapacityQuotes` samples the middle of the last 5 minutes, before the final rotation | Sampling the end gives a short event a capacity of 0, so the guard refuses it. It needs shorter periods |
| An emergency previewed 90, and fell to 45 of 81 | `DurationLimits` gives a displaced device its whole limit | The forecast's model assumes that a device's limit counts from its own start |
| With the limit inside the restore window, 31 of 45 devices returned within 2 s | Their rotation falls after the end, when no round runs | Rotating them before the end takes shed from the event. The commands' expiry must be spread |
