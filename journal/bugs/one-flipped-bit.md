# One flipped bit stopped another node, exhausted the heap, or blocked backups

## How it showed

Independent tests flipped one bit each. In `raft-meta.conf`, the next leader committed the corrupt membership, and a healthy node exited. In a closed
segment, the leader ran out of memory without naming the file. In a snapshot, every backup of the region failed, and the node stayed ready.

In a segment of readings on the leader, the region published no result; corrupt result files likewise went unreported.

## Cause

The membership file has no checksum. Ratis restarts a failed sender at once, and reports the error below our log level. An export reported a wrong
checksum only to its caller.

So did a read of readings or results, and only the leader publishes.

## Fix

Each start rewrites the membership file from the snapshot's manifest or the first log entry, which have checksums; Ratis finds later memberships in
the log. A segment that cannot be read for a follower, and a corrupt snapshot in an export, stop the node. The export answers 503, so that the client
tries another.

A corrupt block of readings or part of a result stops the node when it is read, and another voter publishes.

## Cost

The membership file beside a snapshot of 0.2.0 is unchecked until the next snapshot.

Nothing scans files that nobody reads, so their damage shows only at the next read, backup or start.

## Tests

`SnapshotTest`: `restoresCorruptMembershipFileFromSnapshot`, `leaderStopsWhenFollowerNeedsItsCorruptSegment`,
`stopsInsteadOfExportingItsCorruptSnapshot`.
`SegmentStoreTest.reportsCorruptBlockAsFatal` and `ResultStoreTest.reportsCorruptPartAsFatal`.
