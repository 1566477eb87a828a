# `device show` contradicted the device

**Found by** independent tests of histories and of dispatch. Offline devices with 600 to 790 s of lease left were in "normal operation". In a cancel ramp `Until` was up to 436 s late, or 12 minutes early.
The action was always the default one, and a postponed command kept its old start.

**Cause.** `DeviceStatusReader` took a missing observation as proof that no curtailment was applied, tested for a ramp before it tested for a confirmation, and read the action and start from the event instead of the command.

**Fix.** Only a confirmation rules a lease out. Without one, `Until` is the latest expiry of any state that the device may hold, also after an earlier end. A confirmed ramp ends at the earliest of its time,
the lease and the program's limit. Starts and returns come from `CommandTimes`, as in results. The CLI and the console say "not confirmed" in every phase, and a former region says that the device has moved.

**Cost.** A device that was offline for a whole curtailment is shown as possibly curtailed until that lease would have ended. After a release the action is not named: the region no longer stores it, and the node's settings may have changed.

**Left.** A cancel's `hard_end` at the center is late by as much as the clock of the node that took it is ahead. That has been [fixed since](hard-end-from-center-clock.md).

**Tests.** The simulation's `DeviceStatusChecker`, and `DeviceStatusReaderTest`, from `reportsTheActionOfTheRoundThatSelectedTheDevice` on.
