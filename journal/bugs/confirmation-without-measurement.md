# A device that had returned was shown as curtailed in a ramp

**Found by** the deterministic simulation, in seed 44 of an intermediate commit.

**How it showed.** A device had rebooted, and then confirmed a cancel ramp without curtailing. `device show` said "curtailed, in a cancel ramp", confirmed.

**Cause.** The confirmation reached a node whose clock was not valid yet. That node recorded the confirmation but not the measurement, which needs a time. The reader took the earlier measurement for the present state.

**Fix.** Such a node records nothing of a status but an opt-out.

**Cost.** It repeats a release up to 8 times although the device has it, and the confirmation waits for a node with a valid clock.

**Test.** `FreshnessTest.recordsNoConfirmationWithoutItsMeasurementWhileClockIsInvalid`.

Seed 902135 of 3f2db61b has the same cause. A probe showed that the restarted node recorded the ramp's confirmation while its clock was invalid, 0.3 s before the violation.
The seed passes with this fix alone, which also changes its trajectory.
