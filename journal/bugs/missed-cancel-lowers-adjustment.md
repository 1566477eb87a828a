# A device that missed a cancel was underpaid in the next event

**Found by** an independent test of payments. Devices missed the cancel of a scheduled event, and curtailed for their lease. Three hours later, `nyiso_5_of_10` paid them 53-54 Wh for 57-58, with no flag.

**Cause.** The [exclusion from the adjustment](adjustment-from-curtailed-intervals.md) followed the commands as they were given, by which these devices had never begun.

**Fix.** A treated device's row also excludes each unmeasured interval of the adjustment period whose reading reports curtailed seconds, and is then `unadjusted`. Taking every unconfirmed release for a curtailment
would cover devices without a status, but would also take the adjustment from those that confirm too late for a waiver.

**Cost.** A method with an adjustment reads that period once more. The default method has none.

**What remains.** Readings without a status cannot show such a curtailment. Its rebound is not excluded, and its day stays a baseline day.

**Test.** `ResultParticipantsTest.removesTheAdjustmentOfADeviceThatReportsACurtailmentAfterAMissedCancel`, and the expected failure `removesTheAdjustmentOfADeviceWithoutStatusThatMissedACancel`.
