# An import after a month of events stopped a region for good

**Found by** a review of the design, and shown by an independent test of storage.

**Symptom.** After 80 events on 100,000 devices, an import of new feeder names left a region that ran out of a 2 GB heap at every start.

**Cause.** The import kept one object per changed device and event of the last 30 days, in the heap and in the snapshot.

**Fix.** An import stores one earlier record per change, on disk. The copies of format version 5, whether they come from its snapshot or from a replay of its import, go to `SavedRecords` on disk, so a stopped region starts.
See [the roster](../event-roster.md#format-version-5).

**What failed.** The first repair reserved the snapshot's field, so a snapshot of 44df8a5a with such a record could not be read.

**Measured,** once each on a loaded machine. The region that 44df8a5a had stopped started in 28 s, with 55 MB of live heap. With 2M devices, 80 events and an import that renamed every feeder, a region on a 3 GB heap had 682 MB live after the import, and 274 MB after a restart.

**Cost.** Earlier records are never deleted, and a result scans those of its pages.

**Test.** `Version5RosterTest.storesTheSameRecordsFromAnImportAndFromASnapshotAfterIt`, and the fixtures of 44df8a5a in `ReleasedHistoryTest` and `ReleasedDataTest`.
