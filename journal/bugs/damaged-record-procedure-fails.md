# The procedure for a damaged record fails for a control log

**Found by** an independent test of the recovery tools.

**Symptom.** After the operator had deleted the damaged control records, the restore refused the readings log, and named no record.

**Cause.** Readings refer to control entries. Records that are deleted by hand also leave the restore unaware of the loss.

**Fix.** `archive restore --accept-data-loss` ends each log before its damage, and the readings before the lost control entries. It deletes nothing, skips result versions, and holds payments. Without the option, the error names the first record.

**Cost.** None.

**Tests.** `ArchiverTest.everyDamagedObjectLeavesAPrefixThatTheOperatorCanAccept`.
