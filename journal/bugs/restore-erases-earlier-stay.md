# A restore erased the shed of a device that had left and returned

**Found by** an independent test of the corrections to results.

**Symptom.** Devices moved away and back after a backup. After the restore, an event from before the backup was restated from 264 to 88 Wh.

**Cause.** `RestoreApplier.restoreAdoption` moved the start of the backup's open period of ownership to the last move, and a result
excludes the intervals in which the region did not own the device.

**Fix.** For a device that the backup has, that period ends at the backup's time, and a new one begins at the move. The gap records
the backup's number of devices, which tells them from those that the rebuild enrolls.

**Cost.** None. The time between the backup and the device's departure still counts as another region's.

**Test.** `SiteLossTest.keepsTheOwnershipThatABackupProvesForADeviceThatLeftAndReturned`.
