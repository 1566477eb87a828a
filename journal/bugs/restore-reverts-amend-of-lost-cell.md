# A restore of the center took back an amend that a lost cell had applied

**Found by** an independent test of the operator's procedures.

**Symptom.** A region was restored, and later the center from the same backup. An acknowledged amend's target and end returned to the backup's, and its replay was `refused`. No device was affected.

**Cause.** The center noted which revisions the lost cell may have applied before it had merged the recovery records. The restored cell then declined the recovered amend.

**Fix.** It notes them after the merge too, for each cell that was rebuilt since the backup or lost with the center.

**Cost.** An amend that the lost cell would have refused counts as accepted, as [documented](../../docs/reference/guarantees.md#after-a-lost-site).

**Test.** `RecoveryRecordsTest.keepsAnAmendThatOnlyALostCellHadApplied`.
