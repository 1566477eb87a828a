# The recovery from disk copies credited shed twice

**Found by** an independent test of the operator's procedures.

**Symptom.** An event was verified at 2,075 Wh for a true 1,303, while the emergency that had taken its devices after the copy kept its full
credit.

**Cause.** The restore took the backup's `started_at` for the time of the state, which was that of the earlier copy.

**Fix.** `backup create` asks the voters whether the cell has heard a device since their start, and records that start if it has not. The
restore then begins the gap at the last event entry before it, and cancels events as of then, also those that finished in isolation. An
option for the copy's time was rejected, since forgetting it pays twice.

**Cost.** A new route, and an optional field in `backup.json`. The backup of a live cell that no device has reached since a restart is
treated as a copy too, which shows as a `lost_period`.

**Test.** `SiteLossTest.endsTheEventOfADiskCopyAtTheCopyAlthoughItFinishedInIsolation`,
`BackupWriterTest.recordsSinceWhenNoDeviceHasReachedACell`.
