# History lives in a record store, and a seal changes no answer

## Problem

Finished events never left the heap: 10 kB each in a small region and 5 kB at the center, and 10 MB for a four-hour event of 2M devices. Every event change copied the map of all events.
The center kept an index entry per request, wrote every decision and audit record into each snapshot, and read them all at each start. Each pass of the
result collector sent every event's version number to every region.

## Invariants

1. The heap and the time of a start depend on devices, unsealed events and active restrictions, not on age.
2. A seal changes where a record is stored, and no answer. So it needs no tombstone, no agreement between sites, and no rule for delayed messages.
3. A store has no durability of its own. Like the heap, it is the newest snapshot plus the replayed log, so SIGKILL and power loss need no new recovery code.

There is no new exchange between nodes, and so no Spin model. `SealedEventsTest` runs random histories on a region that seals at once and on one that never does, and requires equal answers.

## The store

Commit fc745189 has the program. A million requests each look up a random key, and write 64 random bytes under it and under a sequence. A second snapshot follows 1% more requests.
Three alternating runs with 64 MB of cache, on 6 shared cores of a machine at a load of about 150:

| Store | CPU per request, µs | Size, MB | Second snapshot, ms | Its new bytes in the archive, MB |
|---|---|---|---|---|
| **RocksDB 11.8** | 12.2, 13.0, 12.1 | 167 | 69, 39, 89 | 1.7 |
| H2 MVStore 2.3 | 22.3, 23.8, 27.3 | 765, 951, 690 | 726, 598, 799 | 118, 42, 122 |
| SQLite 3.54 | 15.8, 17.6, 18.4 | 191 | 224, 263, 371 | 193 |

The B-trees update one file in place, so each snapshot is a copy, and random keys touch most of the archive's chunks. No compaction fell into RocksDB's second interval; when one does,
the archive gets the rewritten files too. RocksDB costs a jar of 92 MB, and cannot run in the deterministic simulation, which has a map behind the same buffer and snapshot code.

A checkpoint must be at the snapshot's log index, but it flushes and syncs, which the apply thread must not wait for. Writes therefore collect in a buffer that is not flushed while a snapshot is pending.
The snapshot is the buffer at its capture, plus a checkpoint from the background. That needs no thread, and a small deployment never loads the native library.

## When to seal

The first plan was to seal an event at its final result, on the center's order, and to refuse later changes. But late readings restate a final result, so the scheduler has to work from
disk anyway. And the two days until the final result are unbounded in events. Since a seal is invisible, it can come as soon as no round or measurement reads the event, and a cut-off region seals by itself.
A delayed cancel or a reset of region time rewrites the stored event.

The center needs no entry for it: an event is on disk exactly while it is final. Only opt-outs need a message, since a region can hold one for an event that it never received.

A restriction expires by the checked time, and an index by end brings it back if that time moves back. Otherwise a wrong clock would have ended medical exemptions for good.

## Reading part of an event

A device's history, a season count and a move need a few devices of many events. Each event is therefore also stored by pages of 1,024 devices, with a summary that has
only the first device of each bitmap. The existing code runs on the event that these rebuild, so no rule is written twice.

The pages alone were a wrong guess. With 2,000 small events on 2,000 devices, every event is in every page, and a device's status took 1.53 times as long as after 20 events. With an index by device for events of up to 2,048
devices, it took 1.23 times as long.

| 2,000 finished events against 20, on real processes; one run at a load of 220 | Ratio |
|---|---|
| Live heap, center: 42.3 and 34.0 MB | 1.24 |
| Live heap, region: 55.3 and 40.2 MB | 1.38 |
| Preview, create, cancel, status, list | 0.81 to 1.02 |
| Device; list of unfinished events | 1.23; 1.26 |

Those heaps were measured within a minute or two of the last event. What they still held is not known: the benchmark below has no Raft log and no background tasks.

## Ten years

The target was 10% between 25,000 and 250,000 events, with 50M expired opt-outs. Those would take about 15 GB, which was not available, so `AgeBenchmark` ran with 10M.
For the same reason the two ages were measured one after the other and not alternately, at loads of about 170 and 115. Runs of one age differ by up to 50%, and the restores by more.

| Median of three runs | 25,000 events, 1M opt-outs | 250,000 events, 10M opt-outs | Ratio |
|---|---|---|---|
| Live heap, MB | 33.7 | 33.7 | 1.00 |
| Restore of the three snapshots, s (range) | 2.2 (1.2 to 7.1) | 1.9 (1.6 to 7.7) | 0.85 |
| Result of the newest event; of any event, ms | 11.5; 12.5 | 10.5; 12.5 | 0.91; 1.00 |
| Create; cancel, ms | 1.46; 1.08 | 1.64; 1.26 | 1.12; 1.16 |
| 40 opt-outs, ms | 3.5 | 4.8 | 1.39 |
| Lookup of any event at both sites, ms | 0.40 | 0.57 | 1.40 |
| List of events; unfinished ones; exemptions; audit records, ms | 0.39; 0.08; 0.21; 0.26 | 0.45; 0.10; 0.22; 0.33 | 1.02 to 1.26 |
| A device's history, of about 25 and 250 events, ms | 1.4 | 15.9 | 11.3 |

The heap was between 35.9 and 36.2 MB at every tenth of the generation. Heap and results meet the target, and the restore shows no growth within its noise. Most requests miss it, by 0.02 to 1.4 ms. The likely cause
is that random keys miss a cache of 64 MB more often in a deeper tree; no profile was taken. A device's history misses it because the response itself grows, and needs pages.

A later run at 44df8a5a, with 200 opt-outs per event, was stopped after 175,000 events, 35M opt-outs and 14 GB: on a machine at a load of 200 to 500, a tenth took 8 to 15 minutes.
The heap after each tenth was 57, 56, 36, 44, 52, 52 and 36 MB with the serial collector, so it shows no growth within that noise. It wrote no final snapshot, and so has no restart time or latency.

## Replaced tests

| Old | New |
|---|---|
| `EventLifecycleTest.boundsTheSnapshotThroughYearsOfWeeklyEvents`, expected to fail | `boundsTheStateInTheHeapThroughYearsOfWeeklyEvents`: it seals, leaves out the store, and allows 10% over the first year instead of 50% over the fifth |
| `RestrictionTest.freesOptOutOfAnEventThatFinishedAYearAgo`, expected to fail | The same with the center's message. `SealedStateTest` checks that the center sends it |
| `CenterEventsTest.detectsAChangedAuditRecordInASnapshot` | The same for a converted snapshot. A start no longer recomputes the chain; `RecordStorageTest` checks a corrupt block |
| `RecordMapTest`, `FilePageStoreTest` | Deleted with their classes |
