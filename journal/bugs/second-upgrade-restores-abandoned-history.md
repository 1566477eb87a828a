# A second upgrade is taken for old disks

**Found by** an independent test of the recovery tools.

**Symptom.** After an upgrade, a return to a release without an archive, and a second upgrade, healthy sites showed `center_rolled_back`. The prescribed restore returned to the abandoned history, and exempt homes were curtailed.

**Cause.** That release's restore starts no generation, so both histories had generation 0.

**Fix.** Every such release sets the restored log's term to the time in seconds. A log whose term is later than the archive's last record is thus a later history, and continues with a snapshot under a new origin. Records carry their term, so a node's slow clock cannot repeat that.

**Cost.** A field in `ArchiveHead`, which earlier readers ignore. Until the first snapshot of the second upgrade, the archive still has the abandoned history.

**Tests.** `ArchiverTest.continuesTheHistoryThatAReleaseWithoutArchiveRestoredLater` and `detectsOldDisksOfAHistoryThatSuchAReleaseRestoredEarlier`.

**What failed.** The first version took the time of the restore from the center's epochs and the cell's log gaps. The readings log has neither, and a time reset adds a gap too.
