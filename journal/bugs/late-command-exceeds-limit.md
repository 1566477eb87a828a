# A command that arrived late could break a rest or a season's count

**Found by** the property test of program usage, once devices could be offline: in 12 of 150 runs. The nine that were traced were of two kinds.

| Kind | What happens | What still holds |
|---|---|---|
| A missed displacement | A higher priority takes an offline device. Its old curtailment ends, and it begins the new one when it returns, after a break shorter than its rest | The first event's duration limit. The device sheds less than if it had been online |
| A begin across a season start | The event counts in the season of its command, and the offline device first begins in the next | The event counts once, in the earlier season. It needs a season start during the event |

**Cause.** The log has the time of a command, not that at which a device applied it. A device stays a candidate for a minute after its last report.

**Considered.** Releasing a displaced device that has not confirmed 10 s before its old curtailment ends. At a handover that leaves 10 s for all confirmations. A slow
push to a large fleet would then send online devices into their rest in an emergency, which is worse than the bug. A gateway cannot withhold the command instead, since
it does not know whether the device has applied it through another node. The second kind needs the time of each device's first confirmation in the log. Neither was built.

**Test.** `OfflineUsageTest.curtailsNoDeviceAfterABreakInWhichItMissedItsDisplacement` and `countsAnEventInTheSeasonInWhichAnOfflineDeviceBegins`, both expected to fail.
The property test with outages leaves out these two triggers.

On real processes, one of two runs with random events and outages showed the first kind. A device missed its displacement between two scheduled events, began
the first by its own clock, and the second 21 s later, under a rest of 25 s.

A third kind needs a rest that is shorter than a cancel's ramp, or than the restore window after an amend. An event can take a device from there once the rest has passed since its time in the newest revision,
which an offline device has missed (`OfflineUsageTest.takesNoDeviceFromARampThatItMayHaveMissed`, expected to fail). Counting from the latest end of any revision was tried and undone:
in an independent test, an emergency then got 0 of 23 online devices that had rested.

**Fixed since.** [Curtailment periods and `start_by`](../curtailment-periods.md) ended all three kinds, and the three tests pass. [Firmware that ignores `start_by`](../curtailment-periods.md#firmware-without-start_by) can still cut its rest short.
