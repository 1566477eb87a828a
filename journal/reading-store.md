# The reading store: sorted segment files, not RocksDB

## Problem

One region must take 518M readings in 30 s in a storm, and a steady 30,000 uploads a second that hold one reading each.
The verifier reads four hours of 1.8M devices on up to eleven days. Any past log index must stay readable, and a
snapshot must not copy 45 days of data.

## Options

Earlier research, not repeated here, ruled out every store with a row per reading (0.8 to 7M readings/s). It left
RocksDB with a key per chunk, and files sealed once per day. We built the write and read paths of the first, and a
variant of the second, behind `ReadingStore`. Commit 431a9ab has the program. The segments in this table
still held single readings; see [below](#runs-instead-of-readings).

100,000 devices, no replication, three alternating runs on a heavily loaded shared machine. The first run includes JIT
compilation. Write CPU runs until a snapshot is complete. A read is one thread reading and checking four hours.

| Load | Store | Write CPU, ns/reading | Bytes/reading | Read, ns/reading |
|---|---|---|---|---|
| Storm, 288 readings per chunk | Segments | 64, 36, 27 | 0.43 | 66, 22, 27 |
| | RocksDB | 25, 23, 14 | 0.60 | 181, 35, 27 |
| Steady, 1 reading per chunk | Segments | 543, 411, 446 | 0.94 | 93, 54, 52 |
| | RocksDB | 5175, 6044, 5224 | 16.9 | 704, 809, 685 |

RocksDB wins the storm's writes, because it stores a chunk without decoding it. It loses the steady load, which is
nearly all of the data, by 10 times or more in CPU, size and read time. Rewriting its keys per device and day would fix
size and reads, but that is a compaction of our own on top of RocksDB's. We kept the segments. The comparison is kind to
both on size: RocksDB had not compacted to its bottom level, and our generator gives every device the same distance
between log indexes, which real traffic will not. We expect about 3 bytes per reading in production; that is an estimate.

## Why not seal once per day

The researched design keeps a day unsorted until it is sealed, so verifying today's event replays up to a day of log
(7 s), and late data needs a separate merge. Flushing every 32 MiB and merging by size gives one code path for current,
late and imported readings. Partitions are six hours, not a day, so that an event window decodes at most two of them.

It also replaced each reading's log index by the number of cuts before it, which compresses better. That needs every cut
to be registered in the log first. We keep exact indexes, so any index is a cut. If disk size matters later, this is the
first thing to change.

## End to end

`ReadingsBenchmark 900000` (removed in 0a64549): three replicas in one JVM with TLS and fsync, one run, machine load about 25 on 32 cores.

| Phase | Result |
|---|---|
| Storm, 518M readings | 16.9 s; 116 s of CPU for three replicas and the generator |
| Steady 30,000/s, right after the storm | Commit p50 7 ms, p99 71 ms |
| Read 86M readings | 542, 210, 260 ms |
| Empty disk, 266 MB store | Ready after 6.1 s |

The storm is far from the disk's limit (under 1 GB per replica in 17 s). We have not profiled it. The steady phase used
51 s of CPU in 10 s; merges left over from the storm probably explain most of that, but we did not separate them.

## Committing at once was the wrong default

The first sink appended whenever fewer than two entries were in flight. Gateways submit every 50 ms, so a nearly idle
cell committed dozens of entries a second, each with a proposal, two appends, two commit notices and three fsyncs. No
device needs its acknowledgement that soon: its timeout is 1.5 s. Small batches now wait for up to 200 ms.

30,000 uploads a second for 10 s in freshly started JVMs, three replicas, alternating runs on a loaded machine. The new
build also polls less in the leader's sender; we did not separate the two changes.

| Sink | Process CPU, s | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| At once | 17.6, 22.5, 21.7 | 25, 12, 16 | 98, 42, 56 |
| Every 200 ms | 7.6, 7.5, 7.1 | 116, 116, 137 | 223, 218, 269 |

The end-to-end figures above predate this change. The wait has since become [500 ms](storm-backlog.md#cpu).

## Runs instead of readings

A profile of the storm showed no single hot spot, but four calls and a dozen field writes per reading, on every replica and again in
every merge. The unit is now a run: the consecutive readings of one device, log entry, status and partition, decoded into an
`int[]` by one loop. Resent values are found per run, and only a run that overlaps an earlier one is compared value by value.

The next profile surprised us: most of a flush was Zstandard building entropy tables. A memtable holds 5% of the devices, so a block of 256
devices is under 1 kB, and each flush wrote 28,000 such frames. Blocks under 4 KiB are now stored nearly as they are, and a merge
compresses them. Merges also rewrote the storm's readings while it still ran; they now wait for 32 segments, not 8, or until the
partition is no longer written.

518M readings into three replicas in one JVM on 8 cores, three consecutive runs each:

| Store | Million readings/s | CPU per reading, all replicas |
|---|---|---|
| Runs (with a profiler attached) | 31, 37, 41 | 232, 192, 176 ns |
| Also small blocks uncompressed, later merges, compressed entries | 54, 64, 73 | 134, 113, 98 ns |

We did not separate the last three changes. Part of their gain is deferred work: the one merge after the storm is not in the second row.

**Single-reading uploads stay slow**, at about 1.7M a second. The flush follows each device's linked list of chunks, which costs two
cache misses per upload (about 0.6 µs), on one thread. Sorting the chunks first should halve that. We left it: 5M devices send at most
83,000 uploads a second, which is 0.15 cores for all flushes of all nodes.

## Memtables off the heap

While 1M devices uploaded ten days of history, each node grew to over 5 GB. Nothing leaked: an entry lives for seconds, so young collections
copied and promoted it, and the parallel collector grows the old generation before it collects it. With the entries in an arena that a
flush frees, the three nodes peaked at 9.9 GB instead of 15.9 or more, and spent 13-17 s each in collections instead of 30 (one run each).

## Other decisions

- **Impossible values are decided before the log.** The limit depends on the registry, which is in another log. If the
  state machine looked it up, replicas could disagree, and a later change of rated power would change a published
  result. The entry carries the limit, for the few devices that exceed theirs.
- **Unstorable chunks are refused, not dropped.** Acknowledging and discarding an off-grid chunk would turn a wrong
  `reading_interval_s` into silent loss of all data. The price is that such a device keeps retrying.
- **The store never syncs.** The Raft log is its write-ahead log, and the snapshot code syncs each new segment once.
  So there is no recovery code: a start deletes the working directory and links the snapshot's files back.
- **The drain rate counts busy time only.** Bytes per wall second would read low demand as a slow disk, and then grant
  too little credit for demand ever to rise.
- **Last-change indexes are per interval.** Per partition, live uploads would make a finished event look changed for
  up to six hours.
