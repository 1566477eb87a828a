# What a result version stores

## Problem

A version must stay checkable after log compaction and after raw readings expire, must never be partly visible, and must be
published within 20 s for 1.2M treated devices. Under `control_group` every control is an input too: 4.2M devices, with 72
intervals on 11 days each, make 3.3 billion readings.

## Options

| Option | Cost per version | Verdict |
|---|---|---|
| Copy each row's readings into the log | About 3.3 GB at one byte per reading, replicated three times (estimated, not built) | Rejected. One late control reading changes every row of its stratum, so each restatement would pay it again. |
| Store only one root per page, and recompute leaves on demand | About 16 bytes per row (estimated) | Rejected. Rows alone could not be authenticated, and a diff could not tell whose readings changed. |
| Rows with a hash of their readings; the readings stay in the store, pinned against retention | 48 bytes per row, measured, of which 32 are the hash | Chosen |

The price is retention. An attempt pins all 45 days of comparable hours, not just the 10 days that most devices use, because a
device with gaps reads further back. Pins are never released.

The pin is the attempt's first log entry, and availability is checked after it has applied. In the other order, retention could
delete a day between the computation and the manifest. Days that had already expired shorten `look_back_days`, which is in the
manifest, so the version is still a pure function of what it states.

## Other decisions

- **Manifests are JSON text, signed as bytes.** Protobuf has no canonical encoding, and an outsider would need our schema. With
  text, `sha256sum` and `openssl` suffice. A Merkle leaf is the row's CSV fields for the same reason.
- **One open attempt, in memory.** Appending parts to a file would change a file that a snapshot has hard-linked. The parts become
  an immutable file when the manifest applies, which stalls the readings log's apply thread for one sequential write (72 MB for
  1.5M devices; not timed).
- **Compute everything, then append.** Overlapping the two would save time, but a recomputation that changes nothing would then
  still write all its rows.
- **Two passes over the controls.** The standard error needs each control's residual, which needs the factors from all controls.
  Keeping the profiles between the passes would take about 600 MB in the largest region.
- **`row_hash` and `pages.csv` in an export.** Recomputation locates a changed figure, but not a changed home identifier, which
  nothing recomputes. These two let the audit name the line.

## Measured

`VerifierBenchmark` with 200,000 devices on 4 threads, on a shared machine with a load average of 100-300: 15.3, 8.2 and 7.5 s of
CPU in three consecutive runs, with the same root each time. Extrapolated, 4.2M devices take about 160 s of CPU, and a region of
1.5M about 5 s on 12 threads. Neither has been run, and there has been no profiling. The store decodes whole 6-hour partitions, so a
window that straddles two reads about twice what it uses.

## Ten days of history on real processes

At 5M devices a result took 18 s with one hour of history, so ten days looked out of reach. The likely cause was not the readings. On a machine
that 15 nodes share, a node sees 6 processors, the verifier took half, and the library code of a row (strings, hashes) was excluded from
the optimizing compiler. The verifier now has a thread per processor at a nice value of 15, which protects commands better than idle cores did.

All on one 8-core virtual machine, one run each unless a range is given:

| Change | Measured by | Before | After |
|---|---|---|---|
| The store [decodes runs](reading-store.md#runs-instead-of-readings) | `VerifierBenchmark 450000 8`, CPU of the second and third run; same root | 23.4-24.6 s | 13.5-13.8 s |
| C2 also compiles strings and hashes, as the device import needed | Latency at 600,000 devices with an hour of history | 4.0 s | 3.1 s |
| Rows read and hash their readings in runs | Latency of `result-history` at 1,050,000 devices; the second event was longer, and memtables had left the heap | 12.2 s | 10.9 s |

Creating a Zstandard context per block was 7% of the profile; a read now shares one. We did not time that, or the thread count, alone. What remains is flat: about 12 µs
for a row's text, hashes and registry lookups, and about 20 µs for its readings, which the controls' two passes decode twice.

The first of those two runs had a 50 s event. Its total was 6.4% above the truth, and its 95% interval (1,300 to 1,466 kWh) missed the true
1,288 kWh. With 180 s the error was -0.5%. A shed of a few Wh per device is small against a 300 s reading, and [100 seeds later showed](short-event-bias.md#the-50-s-event-is-consistent-with-noise) that noise suffices.

The same scenario with 400,000 devices, three replicas and the simulator on 4 cores loaded its history in 220 s. The disk peaked at 3.9 GB, and held
0.7 GB after the merges. A node took 1.8 GB of memory. The result took 6.6 s, and was 3.3% low with a standard error of 2.8%.

## Toward 10 s for 1.4M devices

| Stage, for 1.4M rows and a short event | Roofline (estimated) | Measured on a busy, shared machine |
|---|---|---|
| Decompress and decode about 9 days of whole partitions, in two passes | 1,300 to 2,600 varints at 1 ns: 1.3-2.6 µs per row | 7 µs per row on a real node; 14 with incompressible readings |
| Profiles and baselines | 1 µs | About 9 µs |
| SHA-256 of 1.5 KB of inputs, the leaf and one tree node; the row's text | 1.5 µs | About 6 µs |
| Whole computation | 5 µs, or 7 s of CPU | About 25 µs, or 35 s of CPU (`result-history` at 200,000 devices, extrapolated) |
| Sending 66 MB to four followers at 500 Mbit/s | 4.3 s | Not measured |

The transfer came after the computation. **Pages are now committed while later ones are computed**, which replaces "compute everything, then append" above: `PartWriter` holds pages back only until one differs from the
previous version's, so a recomputation that changes nothing still writes nothing. The leader also drops its copy of each page once it is committed, and dense pages no longer fill the 56 MB cache, which held 1% of them.

The computation's profile is flat, and two attempts on it failed. In `VerifierBenchmark 300000 4 2`, side by side and twice, they took warm runs from 12.6-14.6 s of CPU to 13.1-14.4 s, and first runs from 23.0-25.6 s to 20.9-22.1 s, with the same root:

- Skipping the readings of a run outside the query (9f730457) only moved time from decoding to skipping, since each value is a difference. It was removed.
- Encoding a row without streams lowered that code's share of the profile from 11% to 7%, and stays.

**The target is not shown**: no run at full size followed. The figures suggest about 6 s on 8 cores and 10-11 s on 4. Two larger steps were not built: spilling the first pass's profiles to disk, for an estimated 20%, and
dividing the pages among the voters, which needs a registry that is readable as of a cut.

## Typed entries

Both logs carried results as `bytes`, behind an extension interface at the center and a wrapper of the whole log in a region. A message field has the same wire format, so the fields kept their numbers and changed their type.
No stored byte or format version changed.
