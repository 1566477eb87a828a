# Shadow table: one shared immutable record per decision

## Problem

A round or cancel changes up to 1.4M desired states in one region, on the apply thread, inside the reach time. Gateway
threads read states at the same moment, and a read that mixes two states would give one sequence number two contents.
Snapshots must not stall the apply thread.

## Options

We timed only the stores of each layout, for 500,000 random devices of 1.8M (median and maximum of 11 repetitions, G1, on
a busy shared machine).

| Layout | Write | Copy for a snapshot | Bytes per device (computed) | Consistent read |
|---|---|---|---|---|
| Seven primitive columns with a sequence lock | 8.6 ms, 9.4 | 11.1 ms, 62.5 | 44 | Retry loop over seven cache lines |
| One record per device | 7.9 ms, 75.1 | as the next row | about 64 | One reference |
| One reference per device to a record that a whole decision shares | 4.6 ms, 5.1 | 1.1 ms, 6.5 | 4 | One reference |

We began by assuming primitive columns. But the devices of one round differ only in values that can be derived: the lease
and restore offsets are a hash of event and device, and the action follows from the type. We chose the shared record.
The write times are closer than we expected; memory and the snapshot copy decided it.

The price is that the derivation is part of the log's meaning. A new hash or lease constant would change the content of
sequence numbers already issued, so it needs a new field. `DeviceOffsets` and `ShadowView` say so.

## The two columns that are not in the record

Type and comfort limit stay in the registry, since interning by comfort limit would give thousands of records per round.
An update could then change a curtailment without a new index. So an update releases the device first and changes the
columns afterwards, and a reader reads the shadow, the columns and the shadow again.

Our first test of this ran a reader against a writer thread. When we removed the second read, that test still passed: the
reader's window is nanoseconds, and the writer's is microseconds. A second test now performs the update inside the read.
Three other mutations were caught at once: no revision check, no exemption check, and tombstones missing from a restore.

`ShadowStore` also throws if one entry writes a device twice. That is why only a time advance does due work. Running it
before every entry would let one index both renew and release a device.

## Nothing is sent at an event's end

The obvious design commits a ramp at the end, which pushes to every device and depends on a live cell. Instead each
device's restore time is part of `expires_at` from the start. A 20-minute restore window is longer than a lease, so
renewals continue through it. A program's duration limit is in `expires_at` for the same reason.

## Whole state machine

One JVM, 4 processors, busy shared machine. Warm figures, with the JVM's first in parentheses.

| | 1.8M devices, 500,000 added | 5M devices, 1.39M added |
|---|---|---|
| Round entry, without the design | 230 kB | 631 kB |
| Apply a round | 25 ms (146) | 64 ms (187) |
| Apply a cancel | 11 ms (26) | 27 ms (42) |
| Heap per device | 108 B | 107 B |

A round costs five times its stores: the rest is eligibility, grouping by duration limit and season counts, each a pass
over the added devices. The first round in a JVM is six times slower than a warm one, which matters more for the first
event after a start than anything in the warm path. Neither is optimized yet.

## Identifier table

Enrollment and restore were slower than we guessed, about 3 µs and 1.6 µs per device. We suspected cache misses: each
collision compared bytes through two dependent loads, and growth alternated hashing with a random store. We put 5 hash
bits in each slot's unused top, and split growth into two loops. The two changes were measured together, alternately
with the old code, at 1.8M devices and a load average of 25 to 50:

| | Before | After |
|---|---|---|
| Enroll | 5.3, 4.4, 6.1 s | 2.8, 4.0, 3.5 s |
| Restore (third in each JVM) | 2.8, 3.4, 3.6 s | 1.7, 2.1, 2.2 s |

Before the change, 5M devices took 14.9 s to enroll and 9 to 10 s to restore. Storing the slot array in the snapshot would
remove most of the restore, at the cost of fixing the hash in the format. We have not tried it.

## Cost of each operation, at c091634

Measured by calling `RegionStateMachine.applyEntry` in one JVM (JDK 25, G1, 3 GB heap, 4 processors) on a busy 32-core
AMD EPYC virtual machine. Parsing is included; replication is not. Ranges are over seven runs.

| Operation, 1.8M devices | Time |
|---|---|
| Round that adds 500,000 devices | 25-46 ms; 140-210 ms as the JVM's first round |
| Cancel of 500,000 | 10-18 ms; 22-36 ms as the first |
| Renewal of 500,000 | 6-11 ms |
| Reading one desired state | 46-230 ns |
| Enrolling all devices | 2.8-4.0 s (three runs) |
| Snapshot: capture on the apply thread | 1-3 ms; 22-52 ms as the first |
| Snapshot: write 97 MB, restore | 0.7-2.0 s, 1.7-2.9 s (three runs) |

The state takes 108 bytes of heap per device, with 15-byte device identifiers and 13-byte home identifiers. Each event's
assignment history stays in memory and in snapshots after the event finishes.

## Size of the state that stays, at c091634

| State | Heap | Snapshot |
|---|---|---|
| A finished event, in a region | 9.4 MB | 6-11 MB |
| A request's audit record and decision, at the center | 1.1 kB | 0.7 kB |

The event is four hours long, with 1,441 rounds, in a region of 1.8M devices. Its first round takes 24% of them, and each
later one adds about 450 and releases about 450. The size falls with the region's size and the event's length. The request is a refusal
with 300 bytes of arguments; the audit log cuts arguments at 2,000 characters. Both were measured on JDK 25 by applying
synthetic entries to the state machines.

A program typically allows some tens of events a year. At 40, finished events take 0.4 GB per year on a node of the largest region, and 100 requests a day take 40 MB at the center.
That did not justify moving either to disk. A utility with an event every day needs 3.4 GB per year, and then it would.

## Narrow columns

Most of the 13 columns hold a flag or a small index in four bytes. A page is now a `byte[]`, `char[]` or `int[]`, and widens when a value needs it. A table of 5M devices
with types, ratings, homes, substations and feeders fell from 74 to 62 bytes of live heap per device. The type test has a price: a scan of four columns rose from 33-52 ms to
36-79 ms. Fixed widths per field would avoid it, but would limit the number of feeders and the counters.
