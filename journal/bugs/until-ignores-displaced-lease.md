# `device show` gave a shorter event's end to a device that never received it

**Found by** an independent test under load. An offline device was taken over by an emergency, and was shown with an `Until` 9 s ahead. It held the first event's lease for 596 to 831 s longer.

**Cause.** `DeviceStatusReader` took an unexpired desired curtailment as it was, and considered earlier leases only without one. An unconfirmed amend to an end that was still ahead had the same fault.

**Fix.** While a curtailment is unconfirmed, the lease of a replaced state is shown if it ends later, with the phase `release_unconfirmed`. The present state is left out of that bound, which knows no program limit.

**Cost.** An online device is shown so too, between such a command and its confirmation.

**Tests.** `DeviceStatusReaderTest.reportsTheEarlierLeaseUntilTheDeviceConfirmsAShorterEvent` and `reportsTheLeaseOfADeviceThatMissedAnEarlierEndWhichIsStillAhead`. The simulation's `DeviceStatusChecker` found the bug in
2 of the first 10 seeds, and `simulator/reverts/displaced-lease-in-device-status.patch` brings it back. That was the checker's first form; with the patch, on a later commit, the final one found nothing in 57 seeds.

**What failed.** The checker first compared a confirmed curtailment with the appliance, within 3 s and then within 10 s. Both gave false alarms: a device begins late and ends early by the width of its bounds on region time,
and one reply that took 23 s made it end 12 s early. It now compares with the applied state, without a tolerance. An end that was shown is still compared with the appliance.

**A regression of this fix.** An independent test extended an event while a device with a duration limit of 120 s was offline. It was shown as `release_unconfirmed`, with an `Until` 506 to 639 s
after the limit, because the bound on replaced states knew no limit. The present state's limit now bounds the earlier states of the same assignment, unless an unconfirmed revision advanced the begin,
which lowers the limit. A released or displaced assignment keeps the bound of its lease. `DeviceStatusReaderTest.reportsTheProgramLimitOfADeviceThatMissedAnAmendedEnd` failed before the fix, and
`coversTheEarlierProgramLimitOfADeviceThatMissedAnAdvancedStart` guards the exception.

**An earlier begin.** The same test found that an offline device which had missed a postponement was curtailed, and shown as `scheduled`: a replaced state counted only if it ended later.
An unconfirmed scheduled curtailment now has the phase `release_unconfirmed` while a replaced state may be running. `Until` stays the later end, because the device may have applied either state.
`reportsThatADeviceWhichMissedAPostponementMayBeCurtailedFromTheOriginalStart` failed before the fix.
