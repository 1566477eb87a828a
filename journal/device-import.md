# Importing 5M devices

## Problem

A refused file must change nothing, the target is 5M devices in 30 s, and a log entry holds at most 3 MB.

## Design

The center parses the upload as it arrives, checks every row, and writes batches of 10,000 devices to a temporary file.
Only then does it commit them, three in flight. Checking in the CLI was rejected because curl users need the same
guarantee. Staging in memory was rejected because the batches are about as large as the file.

The commit is not atomic. An atomic one would need staging entries on every replica and in every region, and would gain
little: each batch is valid by itself, and importing the file again completes the work, because unchanged rows are
skipped.

The directory holds whole records, not only the region of each device. That lets the center rebuild a cell, count
changes in a dry run, keep the values of columns that a file lacks, and resolve homes and feeders. It first had its own
columns and a snapshot with one message per device. It now uses the regions' `DeviceTable` and its columnar snapshot.

## Measurements

One run each on a shared 32-core machine with a load average between 32 and 70, so these are upper bounds. 15 processes;
a generated file of 377 MB with 5M devices, homes, substations, feeders and a program.

| Step | Time |
|---|---|
| Upload and check | 24 s |
| Commit at the center | 22 s |
| Remaining delivery to the regions | 20 s |
| Whole import | 67.5 s |
| Dry run of 5M other devices with curl, against the full directory | 24 s |
| Credentials of 5M devices (678 MB) with curl | 5.4 s |

The live heap of a center node was 461 MiB afterwards, about 97 bytes per device. **The 30 s target is not shown.**

A wrong turn: the first export of credentials took 38 s, which looked like a slow server. 34 s of it was CPU time of the
client, which the test script had started with `-XX:TieredStopAtLevel=1`, so TLS ran without the AES intrinsics. The
import above used that client too. That explains little of its upload time, since curl's dry run took as long.

In a profile of the dry run and the export together, about 40% of the samples were in hashing, probing and encoding
identifiers for `DeviceIdTable`, where each probe costs up to three cache misses. CSV tokenizing was about 7%.

The four regions together confirmed about 5 batches per second while the center was committing, and 20 afterwards.
Each batch waited for its confirmation entry, which queued behind import batches, and was built under the state's lock.

These changes came after the measurement, and their gains have not been measured:

- Confirmations are recorded for 8 batches at a time.
- Enrollment messages are built outside the lock.
- Staged batches are written with one system call instead of one per 4 KB.
- Identifiers of up to 21 characters are not encoded just to check their length.

Not tried yet: hash bits in the slots of `DeviceIdTable`, which would spare most misses in the check, at the center and in
the regions; and tokenizing on one thread while another checks.

## The check, on two threads

`gridshed device import` of a 5M-device file of 257 MB, from the command to its exit, with 15 processes on one 8-core virtual
machine. One run each.

| | Upload and check | Commit and delivery | Total |
|---|---|---|---|
| Before | 32 s | 35 s | 67 s |
| Batches serialized on a second thread; C2 for the string, hash and CSV code | 22 s | 35 s | 57 s |

The two changes went in together. Local nodes use C2 only for listed packages, and the check spent most of its time outside them.
Parsing each distinct number once came later; it had been 14% of the checking thread.

The second phase is bound by this machine's CPU: six nodes apply each device, and their snapshots and collections take as much
again. The center's apply thread needs 2.3 µs per device, so more cores could bring the phase to about 12 s.

We then tokenized on a third thread, one block of rows ahead, and kept six batches in flight instead of three. With one node per
site the import took 40.7, 40.5 and 40.4 s, against 41.4 s, so neither change was kept. The checking thread was as busy as before:
it now missed the cache on every string that another core had written. A faster check would have to give each thread whole lines
from start to finish.

## Files as people save them

64 generated variants of a small device file were checked with a dry run. 32 gave the same result. 18 were refused; the
four messages that were read named the line and value. 10 changed a value on purpose and were counted as changes. The
other four changed the case, normalization or punctuation of a name and were counted as updates, without a warning. Two
spellings of one feeder would silently leave devices out of an event, so a file with names that differ only in case or
Unicode form is now refused. The check does not compare against names that are already enrolled.

## Fewer snapshots, and prefetching

15 processes on one 8-core virtual machine, 5M devices, from the command to its exit.

| Build | Total | CPU time of all servers |
|---|---|---|
| 8730397 | 64.1 s, 56.5 s | 365 s, 329 s |
| No snapshot before 256 MiB instead of 64 | 55.9 s | 314 s |
| Also narrow columns, and a batch's hash slots loaded before its insertions | 62.6 s, 55.7 s | 369 s, 340 s |

Neither gain exceeds the noise, and the prefetch was removed from this path again. The check takes 17-22 s on one thread, with a flat profile: attributes 28%,
tokenizing 25% and duplicate identifiers 13% of the center's request threads. The rest is bound by the machine's CPU. A real gain needs a check that is split by lines
across threads and still reports the first defect.

## Toward 20 s on separate machines

With a center of three 4-core machines, four regions of five voters and about 500 Mbit/s (62 MB/s) per machine, 5M devices took 53-56 s, and 1.8M into
one region 40 s. Each batch of 8,000 paid, in series, for building its message, a round trip, five transfers, a commit and its apply. The pacer added status calls, each of which
recounts the region's devices.

The file is that of `peak-event`: 400 MB, with feeders in random order. CPU times are from a busy, shared 32-core virtual machine, on which one
build's apply took from 8 to 17 s. Rooflines are estimates.

| Stage | Roofline | Measured |
|---|---|---|
| Upload, overlapped with the check | 6.4 s of the link | About 8 s for both, on separate machines |
| Check | 1 µs per row: 1.3 s on 4 cores | 23-35 s of CPU with compilation and collection, 5-8 s of it on the request's thread |
| Center's replication and delivery | Three copies of 18 bytes per device: 4.4 s of the link | 90 MB of batches |
| Center's apply, one thread | Two overlapped cache misses and 15 stores, 0.3 µs: 1.5 s | 8-13 s of CPU |
| Largest region: replication; apply | 2.1 s of the link; 0.5 s | Not timed; 3 µs per device before the last two changes below |

Nothing may be committed before the last row is checked, so the two halves add up to a roofline of about 11 s.

| Change | Measured by | Before | After |
|---|---|---|---|
| The first three below (8e901dd1) | Whole import on separate machines, one run | 53-56 s | 33.6 s |
| Blocks of rows are parsed on three threads | Upload and check; different machines | 17-22 s | About 8 s |
| `PackedRecords`: changed values only, shared prefixes, a dictionary of labels | Bytes per device | About 60, computed | 18 |
| Six messages under way, each naming its predecessor; a lead per region | Not timed alone | | |
| Three appends in a region's log at a time, and five at the center | Not timed; it needs separate machines | | |
| Plain numbers and ASCII names skip the regular expression and the normalizer | CPU of the check, three runs side by side | 37.8-38.4 s | 32.1-35.0 s |
| The feeder index sorts its additions | CPU of the center's apply, the same runs | 13.5-14.7 s | 12.0-13.3 s |
| Hash slots are prefetched 64 records ahead | The same, in three further runs | 13.3-16.0 s | 8.2-12.6 s |

**The 20 s target is not shown.** In the 33.6 s run the commit went at 240,000 devices a second, or 33 ms per batch. That fits three batches in flight at the center
as well as one at a time in the largest region, so we widened both without finding out which was the limit.

- **Order.** A message names the sequence before it, and the state machine rejects one that is early. `SequenceGate` only keeps such rejections rare. Larger batches
  would have been simpler, but an emergency waits for the entries ahead of it. It can now find five batches ahead at the center and three in a region, of 13-25 ms each.
- **The first defect.** Threads check rows singly; the request's thread compares identifiers in the file's order and reports the lowest line. The only other state between rows
  is each column's decimal mark, and a block that started with outdated marks is parsed again. A test compares 300 random files, cut at random sizes, with one reader.
- **Prefetching a whole batch** (c1d579a7) gained nothing, as it had once before: 13.6-16.0 s against 13.2-15.1 s. Presumably 16,000 slots do not survive until their use.
- **Doubling an identifier table** held the center's lock. The last 3% of additions before it now share the work. The slowest batch fell only from 0.6-0.9 s to 0.2-0.75 s of CPU;
  the profile attributes about 0.5 s in all to zeroing new tables, whose pages are slow to fault in on this machine. It may cost about as much throughput as the feeder index gains.

### Credentials

Exporting 5M credentials with one bootstrap node (383 MB) took 7.4-9.6 s on the busy machine, with 2.8 s of CPU on the server and 11-13 s in the client. With five nodes a row
has about 136 bytes, which is 11 s of one machine's link. gzip at level 1 leaves 25 bytes, or 2 s, for about 1 µs per row (zlib on 500,000 generated rows). CSV exports now use it. It has not been timed on separate machines.

## Toward 750,000 devices a second

**The target is missed: 282,000 a second at 5M, and 266,000 at 50M.** The check and the commit run one after the other, so each would need 1.5M a second.

`benchmarks/center_scale.py DIRECTORY` without its restarts: 5M devices, three center nodes and four regions of one node, no AOT cache, on a 32-core AMD EPYC virtual machine.
The commits ran in turn. Times are from the command to its exit. The virtual CPUs waited 3-23 s for their host in a run of f5ea7f3c, and 29 s or more in one of 9082dfa6.

| Seconds | f5ea7f3c | 9082dfa6 |
|---|---|---|
| Import | 21.4, 19.3, 20.5 | 17.5, 17.7, 18.5 |
| Import of one further row | 6.6, 5.6, 6.5 | 2.9, 3.0, 3.0 |
| Credentials of the largest region; the loss is not traced | 6.6, 5.8, 5.7 | 7.2, 7.4, 7.2 |

| Change | Its own gain, one run each on a loaded machine |
|---|---|
| A batch is decoded into columns, and each is appended in one loop | The center's apply at 24M devices: 2.5 to 0.8 µs of CPU per device |
| A region's message is packed from the table, without records | 0.86 to 0.47 µs |
| Blocks of lines are tokenized in parallel. A cut within quotes makes the CSV library fail, and those lines join the next block, so no second tokenizer exists | Not timed alone. Tokenizing had been 58% of the request thread's samples |
| The check of spellings hashes each distinct name once, in parallel, instead of building every device's record | The second row above. It still scans the directory |

We expected these to halve the import. They gained 14% against f5ea7f3c, which still had a parallel splitter, and a whole run took 7% more CPU time. The final code was not profiled in a cluster.
The compilation in eight cold JVMs, and the window of three batches per region, are the next suspects.

### 50M devices

One run of `scenarios/national-event.yaml` at 9082dfa6 on that machine, with three center nodes, 2M connected devices, no history, and the 2,000 feeder events submitted within 50 s.
**A timeout of our own ended it 6 s before the center's power cut, so it has no restart, cancel, status latency or checked history.**

| Step | Result |
|---|---|
| Import of one file | 188 s, of which about 106 s were the commit. A center node started an election meanwhile, for a silent leader; the cause is not traced |
| Emergency | Acknowledged after 339 ms. 460,950 of 512,957 devices were counted as confirmed after 3.7 s |

With 30 nodes in a region on separate machines of 500 Mbit/s, an import at c5b6b9e5 ran at about 45,000 a second. The leader sends each batch 29 times.
