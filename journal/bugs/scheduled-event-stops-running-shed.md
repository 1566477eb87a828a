# A scheduled event stopped a running event's shed

**Found by** independent tests of dispatch and of request histories, on real processes.

**Symptom.** An emergency was scheduled beside a running event of 90 devices. Up to 5 minutes before the emergency began, the running event fell to
10 devices or none. Appliances that stayed off counted for neither event, so status showed 39 to 61 MW while 102 to 108 MW was shed.
If the emergency was then cancelled, the devices rested for 12 hours.

**Cause.** A device holds one command. The emergency's first round replaced running curtailments by ones with a future `not_before`, and
`Eligibility` compared only priorities.

**Fix.** The planner selects as before, and then leaves out the devices that another event curtails before the scheduled begin. It subtracts
their shed from what it predicts, and a round at the begin takes them. From format version 4 on, the state machine drops such additions too,
which covers rounds that were planned concurrently. Under a program with a rest, a device whose curtailment ends before the begin is no supply.

The first version deferred additions only in rounds with an estimate. An independent test took the 3 idle homes of an emergency for 90 devices offline.
They were its whole treated arm, so the shed was unknown and the other 87 were never added. A round without an estimate now completes a deferred
selection, and counts every assigned device as curtailed (`TargetHoldTest.handsOverAlthoughTheIdleDevicesThatTheEmergencySelectedAreOffline`).

Two designs were rejected without being built:

- A command with two periods. It changes the device protocol, and released devices would not follow it.
- Treating the busy devices as ineligible. The scheduled event would then use up its holdout and the running event's spare devices, and report a
  false shortfall, although the busy devices are free for it at its begin.

**Cost.** The handover needs the cell at the begin. If the cell is down then, the busy devices stay with the running event until their leases end.
If that event ends at the same instant without a restore window, and the program has a rest, its devices rest instead of being taken over.

A related lead reproduced, and is unchanged: an event of priority 80 gets no device on a feeder that a lower priority has fully used. That feeder
has no control, so the event's shed could be neither held nor verified. It reports the shortfall, and the devices stay curtailed.

**Tests.** `TargetHoldTest.holdsARunningEventUntilAScheduledEmergencyBeginsAndThenHandsOver` and
`ProgramUsageTest.leavesACurtailedDeviceWithItsEventUntilTheScheduledOneBegins`.
