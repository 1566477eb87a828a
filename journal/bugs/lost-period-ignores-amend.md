# A restore hid the lost shed of an amended event

**Found by** an independent test of the operator's tools.

**Symptom.** An event's start was brought forward after the backup. Its result after the restore had 0 Wh for a true 841, and no
`lost_period`.

**Cause.** `LostResults` used the start and end in the backup.

**Fix.** From format version 4 on, the rebuild sends the center's start and end of each event, and the lost period spans both versions of
them.

**Cost.** The period may be longer than the one in which devices were curtailed.

**Test.** `SiteLossTest.namesTheLostPeriodOfAnEventWhoseStartWasBroughtForwardAfterTheBackup`.
