# Readings filled all voters' disks, and a shorter retention freed nothing

## How it showed

An independent test of storage imported readings until three equal disks were full. All voters exited at the same entry, and with them the control log. The runbook's shorter `retention_days` did not help: they exited at each start.

## Cause

A voter took readings until its last byte. Old readings leave only through a leader, a commit and a later snapshot, all of which need space.

## Fix

A voter admits no readings while its disk has less than a reserve free, so the region keeps running. Meanwhile it writes a snapshot every 20 s, since the previous one holds links to the archived segments, and without readings no other would become due.

A ballast file that a node deletes when it is full was the alternative. The region would stop first, and take no cancel until an operator acts.

## Cost

Up to 5% of the disk, between 128 MiB and 4 GiB, holds no readings. A disk that is already full must still be enlarged.

## Test

`ReadingAdmissionTest.takesNoReadingsAndWritesSnapshotsWhileTheDiskIsLow`.

On real processes with 12 MiB above the reserve, imports were refused, no voter stopped, and 80 s after a restart with `retention_days: 3` the segments were gone and an import was acknowledged (one run).
