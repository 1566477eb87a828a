# A restored log could be merged with the lost one

**Found by** a review of the restore procedure.

**Symptom.** If a host's old data was not moved away, the bundle was copied over it. The node started without an error on a directory that had both logs' files.

**Cause.** The start takes the snapshot with the highest index and every segment, whichever log wrote them.

**Fix.** The restore leaves a marker. At its first start, the node refuses a directory that has a segment or a second snapshot, and otherwise deletes the marker.

**Cost.** None.

**Test.** `RestoredDirectoryTest`.
