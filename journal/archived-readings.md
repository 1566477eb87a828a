# Old readings in the archive

## Problem

A result pinned its readings on every voter for good. With daily events that is every afternoon, so disks, refills and restores grew with age. Other readings were gone after 100 days.

## Invariant

**For each partition, the archive has the readings up to one logged index, and the store has the later ones.** A query reads both, in log order, and so gives the same answer for every cut.

1. The leader uploads its segments, reads them back, and proposes their keys with the partition's last change.
2. The entry has no effect if the partition has changed since. Otherwise each replica flushes its memtable, records the entry, and deletes its segments.
3. Objects are deleted only for an expiry that is archived itself. A restored cell thus needs none of them, and a superseded one deletes nothing.

## Options

These were decided by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How a proof reads | Chunks of 256 KiB, through a cache of 64 MiB | Whole segments: a proof needs one block of each of up to 90 partitions |
| A late correction | A further record for its partition | Downloading, merging and uploading the partition again |
| The key | One per file, in the log | The backup secret: it could not be retired for 7 years |
| The object's name | From its content | A random one: each failed upload would leave garbage |
| Which objects to delete | The directory of a partition that this log has expired | All that the log does not name: a cell that is rebuilt empty would erase its predecessor's evidence |

Replicas cut their segments at different indexes, and a compaction can merge archived with later readings before the deletion runs. So readers filter by each run's log index, and
the deletion only frees space.

## Checks

`PartitionArchiverTest` compares random cuts with a replica that archives nothing, across uploads, corrections and snapshots. The deterministic simulation has no segment store, and there is no Spin model.
`fault-tests/old_evidence.py` restarted three voters 101 days later. No segment stayed on them, and a proof was identical, also after a restore. A correction of 3 Wh changed the total by 3 Wh, and the export passed the audit.
The test first passed only on a busy machine, where slow entries caused the snapshot that flushes so few readings; it now requests one. That was 80 devices and a `file:` archive. The time of a large restatement from S3 is not measured.

Two cases of `ReadingsLogTest` now let 500 and 403 days pass, instead of 365 and 103.
