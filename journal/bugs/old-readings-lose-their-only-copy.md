# The only copy of old readings is lost

**Found by** an independent test of the recovery tools, and a review of the design.

**Symptom.** The documented change of location omitted `premises-partitions`, and `--verify` exited with 0. A leader whose mount had failed uploaded into the empty directory, and every voter deleted its copy. Backups lacked old readings.

**Cause.** Nothing listed these objects, and any writable directory counted as the archive.

**Fix.** `OldReadings` derives the list from the readings log. `--verify`, backups, `backup restore` and `archive adopt` use it. Readings move only to a location with the site's marker, which a leader writes once in its log's life. See [the design](../histories-and-locations.md).

**Cost.** A backup grows by the old readings. `--verify` needs the disk space of a restore. Each upload is read back twice. The readings log has a new entry, and the manifest a new field.

**Tests.** `PartitionArchiverTest.movesNoReadingToAnEmptyLocationThatTakesThePlaceOfTheArchive` and `marksTheLocationOfAnEarlierReleaseOnlyIfItHasTheFiles`, and `fault-tests/old_readings_copies.py`.

**What failed.** Checking the upload with `verifySegments` filled the cache, so that the leader's next read hid a damaged object. Two existing tests found that.
