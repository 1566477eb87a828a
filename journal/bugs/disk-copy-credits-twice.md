# The recovery from disk copies credited shed twice

**Found by** an independent test of the operator's procedures.

**Symptom.** An event was verified at 2,075 Wh for a true 1,303, while the emergency that had taken its devices after the copy kept its full
credit.

**Cause.** The restore took the backup's `started_at` for the time of the state, which was that of the earlier copy.

**Fix.** `backup create` asks the voters whether the cell has heard a device since their start, and records that start if it has not. The
restore then begins the gap at the last event entry before it, and cancels events as of then, also those that finished in isolation. An
option for the copy's time was rejected, since forgetting it pays twice.

**What failed.** The first fix judged by devices alone. An independent test backed up a live cell right after an outage of 50 s, and its restore
credited 760 Wh of a true 2,605. Each status call of the center now says when that node first reached the region, and a time before the cell's start
marks the cell as live. Any call of the center would not do, since copies of the center and a region may be started together.

A second independent test found three more gaps, each on real processes:

| Trigger | Effect | Fix |
|---|---|---|
| The backup began while the copy was still starting | No voter had answered the status call, which counted as a live cell: 2,079 Wh for a true 1,013 | The backup asks again after the snapshot, and fails the site without an answer |
| The copy was started twice | The first run's entries counted as the lost cell's: 2,090 Wh for a true 1,007 | A file in the node's directory keeps the first start until the cell is reached |
| A result was due in the copy | It signed a second version 1, and later requests had no effect | A cell that no device and no site has reached publishes nothing by itself |

**Cost.** A new route, an optional field in `backup.json`, and one in the status call. A live cell is still treated as a copy if no device has
reached it since a restart, and the center is cut off or has restarted too. That shows as a `lost_period`.

**Test.** `CenterContactTest`, `UnreachedPeriodTest`, `ResultVersionsTest.publishesNoVersionByItselfInAnIsolatedCell`,
`BackupWriterTest.asksACellAgainThatWasStillStartingBeforeItsSnapshot`, `SiteLossTest.endsTheEventOfADiskCopyAtTheCopyAlthoughItFinishedInIsolation`,
`BackupWriterTest.recordsSinceWhenNoDeviceHasReachedACell`.
