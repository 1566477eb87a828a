# A delayed report outranked one that was taken under a later command

**Found by** the deterministic simulation, at seed 900833 of 3f2db61b.

**How it showed.** A node resumed from a pause, and showed a device in its cancel ramp as confirmed and in normal operation, 11 s before its return.

**Cause.** A measurement is dated at its receipt. The node dated a queued report from before the curtailment at 54.9 s. A digest then brought the report of 52.8 s, taken under the ramp.
The node kept the first, which had the later time, and paired it with the sequence index of the second. Rounds read the same field.

**Fix.** The measurement under the later state is kept, in either order of arrival. The time decides only within one state.

**What failed.** We first assumed that the confirmation had carried no report, and let the status ignore reports from before the release. The seed still failed, because the stored index was wrong. We dropped that change.

**Cost.** None measured.

**Test.** `DeviceObservationsTest.replacesAMeasurementThatWasReceivedLaterUnderAnEarlierState` failed without the fix.
