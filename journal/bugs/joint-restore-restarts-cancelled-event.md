# A restore of the center with a region restarted an event that the region had cancelled

**Found by** an independent test of the operator's procedures. It was a regression of [recovered shares](restore-misapplies-pending-event-change.md).

**Symptom.** Within a second of `region rebuild`, 10 of 30 devices were curtailed again for an event that was created after the backup, and whose cancel the region had acknowledged.

**Cause.** The restore closed the shares of a lost cell only if that cell could not dispatch. A backup can, so it counted as a surviving cell. The earlier test used an empty cell.

**Fix.** The restore is told which regions' states are backups, and closes their shares.

**Cost.** Such a region takes no part in events that were created after the backup, as the manual says.

**Test.** `RecoveryRecordsTest.startsNoRecoveredShareInARegionThatWasRestoredWithTheCenter`.
